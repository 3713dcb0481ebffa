"""A guest's files: its overlay, what it leaves, and what a power loss takes."""

import json
import os
import shutil
import subprocess

import pytest

from support.harness import PROGRAMS, ROOT


def one_guest(simclock, program, *arguments, **settings):
    shutil.copy(PROGRAMS / program, simclock.folder)
    return {"duration": "60s", "guests": {"a": {"run": [f"./{program}", *arguments], **settings}}}


@pytest.mark.parametrize("seed", ["1", "2", "3"])
def test_random_file_calls_give_what_linux_gives(simclock, tmp_path_factory, seed):
    words = [PROGRAMS / "file_operations.py", seed, "10000"]
    native = subprocess.run(words, cwd=tmp_path_factory.mktemp("native"), capture_output=True, text=True, check=True)
    run = simclock.run(one_guest(simclock, "file_operations.py", seed, "10000"))
    assert run.stdout("a").splitlines() == native.stdout.splitlines()


def test_the_example_loses_the_unsynced_write_and_keeps_the_synced_one(simclock):
    run = simclock.run(ROOT / "examples/power-loss/power-loss.yaml")
    assert run.stdout("store").splitlines() == [
        "before the power loss:",
        "  synced.txt holds 'written and synced'",
        "  unsynced.txt holds 'written but not synced'",
        "after the power loss:",
        "  synced.txt holds 'written and synced'",
        "  unsynced.txt holds ''",
    ]


def test_a_power_loss_takes_exactly_what_was_not_synced(simclock):
    (simclock.folder / "given.txt").write_text("old")
    scenario = one_guest(simclock, "power_loss.py", files={"given": "given.txt"}, disk={"bandwidth": "10MBps"})
    scenario["events"] = [{"at": "1s", "kill": "a"}, {"at": "2s", "start": "a"}]
    left = json.loads(simclock.run(scenario).stdout("a"))
    untouched = ["overwritten", "given", "truncated", "deleted", "renamed", "chmodded"]
    assert left["mode"] == 0o644
    assert left["files"] == {
        **dict.fromkeys(untouched, "old"),
        "appended": "old+synced",
        "big": "x" * 100_000,
        "cut": "o+lost",  # As on ext4, the commit writes the page that the truncation zeroed in part.
        "mapped": "Sld",
        "never_synced": "",
        "o_sync": "new",
        "replaced": "new",
    }


@pytest.mark.parametrize("seed", ["1", "2"])
def test_a_mapped_file_comes_back_as_at_its_last_sync(simclock, seed):
    scenario = one_guest(simclock, "mapped_stores.py", seed)
    scenario["events"] = [{"at": "5s", "kill": "a"}, {"at": "6s", "start": "a"}]
    *at_syncs, after_boot = simclock.run(scenario).stdout("a").split()
    assert len(set(at_syncs)) == len(at_syncs) == 10
    assert after_boot == at_syncs[-1]


def test_writeback_saves_what_is_old_enough(simclock):
    script = """
        [ -e old ] && exec cat old
        echo 1 > old; sleep 31; echo 2 >> old; sleep 31; echo 3 >> old; touch new; sleep 99
    """
    guests = {"a": {"run": ["sh", "-c", script], "disk": {"writeback": "30s"}}}
    events = [{"at": "90s", "kill": "a"}, {"at": "91s", "start": "a"}]
    run = simclock.run({"duration": "100s", "guests": guests, "events": events})
    assert run.stdout("a") == "1\n2\n"
    assert os.listdir(run.files("a")) == ["old"]


def test_writes_stay_with_the_guest_and_its_working_folder_is_kept(simclock):
    given = simclock.folder / "conf"
    (given / "deep").mkdir(parents=True)
    (given / "deep/settings").write_text("shared\n")
    script = """
        echo {{name}} >> etc/conf/deep/settings; echo {{name}} > /usr/left-by-a-guest; sleep 1
        cat /usr/left-by-a-guest; ln -s etc/conf link; truncate -s 1G sparse; echo end >> sparse; mkfifo fifo
    """
    guests = {"g": {"count": 2, "files": {"etc/conf": "conf"}, "keep": "all", "run": ["sh", "-ec", script]}}
    run = simclock.run({"duration": "5s", "guests": guests}, cores=1)
    for name in ["g0", "g1"]:
        files = run.files(name)
        assert run.stdout(name) == f"{name}\n"
        assert sorted(os.listdir(files)) == ["etc", "link", "sparse"]
        assert (files / "link/deep/settings").read_text() == f"shared\n{name}\n"
        with (files / "sparse").open("rb") as sparse:
            sparse.seek(2**30 - 1)
            assert sparse.read() == b"\0end\n"
    assert (given / "deep/settings").read_text() == "shared\n"
    assert not os.path.exists("/usr/left-by-a-guest")


def test_when_and_in_what_order_files_were_made_does_not_show(simclock):
    listing = ["find", ".", "-printf", "%p %i %n %s %b %U %T@ %C@ %A@\n"]
    scenario = {"duration": "5s", "guests": {"a": {"files": {"data": "data"}, "run": listing}}}
    runs = []
    for age, names in enumerate(["abcdef", "fbdcea"]):
        data = simclock.folder / "data"
        shutil.rmtree(data, ignore_errors=True)
        data.mkdir()
        for name in names:
            (data / name).write_text(name)
            os.utime(data / name, (age, age))
        runs.append(simclock.run(scenario))
    assert len(runs[0].stdout("a").splitlines()) == 8
    assert runs[0].digest == runs[1].digest


@pytest.mark.parametrize(
    "change", ["echo new >app/db/data; ln app/db/data copy", "ln app/db/data copy; echo new >copy"]
)
def test_a_given_file_with_a_second_link_keeps_its_changes(simclock, change):
    """Looking at many of the host's files makes the guest drop the folders that it has no use for."""
    (simclock.folder / "app/db").mkdir(parents=True)
    (simclock.folder / "app/db/data").write_text("old\n")
    script = f"{change}; ls -lR /usr/include >/dev/null; cat app/db/data; stat -c %h app/db/data"
    run = simclock.run({"duration": "60s", "guests": {"a": {"files": ["app"], "run": ["sh", "-c", script]}}})
    assert run.stdout("a") == "new\n2\n"
    assert (run.files("a") / "app/db/data").read_text() == "new\n"


@pytest.mark.parametrize("order", [1, -1])
def test_a_given_file_goes_into_a_given_folder_in_either_order(simclock, order):
    (simclock.folder / "conf").mkdir()
    for name in "conf/a", "conf/b", "mine":
        (simclock.folder / name).write_text(f"{name}\n")
    files = dict([("conf/c", "mine"), ("conf/b", "mine"), ("conf", "conf")][::order])
    run = simclock.run({"duration": "1s", "guests": {"a": {"files": files, "run": "cat conf/a conf/b conf/c"}}})
    assert run.stdout("a").split() == ["conf/a", "mine", "mine"]


@pytest.fixture
def given_folders(simclock):
    for name in "conf/plain", "conf/folder/old", "other/new":
        (simclock.folder / name).parent.mkdir(parents=True, exist_ok=True)
        (simclock.folder / name).write_text("text")


@pytest.mark.parametrize("kind", ["process", "vm"])
@pytest.mark.parametrize(
    "more, found",
    [
        ({"conf/folder": "other/new"}, "conf/folder conf/plain"),
        ({"conf/folder": "other"}, "conf/folder/new conf/plain"),
        ({"conf/plain/a": "other/new", "conf/plain": "other"}, "conf/folder/old conf/plain/a conf/plain/new"),
    ],
)
def test_an_entry_replaces_what_a_given_folder_has_by_its_name(simclock, vm_kernel, given_folders, kind, more, found):
    guest = {"kind": kind, "files": {"conf": "conf", **more}, "run": "find conf -type f"}
    assert sorted(simclock.run({"duration": "1s", "guests": {"a": guest}}).stdout("a").split()) == found.split()


def test_a_given_file_cannot_go_into_a_plain_file_of_a_given_folder(simclock, given_folders):
    files = {"conf/plain/a/b": "other/new", "conf": "conf"}
    run = simclock.run({"duration": "1s", "guests": {"a": {"files": files, "run": "ls"}}}, status=2)
    assert "'conf/plain/a/b' cannot go into 'conf/plain', which is not a folder" in run.said


@pytest.mark.parametrize("order", [1, -1])
def test_a_given_file_cannot_go_into_another(simclock, order):
    (simclock.folder / "mine").touch()
    files = dict([("conf/b", "mine"), ("conf", "mine")][::order])
    run = simclock.run({"duration": "1s", "guests": {"a": {"files": files, "run": "ls"}}}, status=2)
    assert "'conf/b' cannot go into 'conf', which is not a folder" in run.said
