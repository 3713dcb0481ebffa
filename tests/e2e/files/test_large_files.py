"""Large files are streamed, and equal ones are held once: those that a scenario sends, and those that guests leave."""

import hashlib
import os
import random
import resource
import shutil
import signal
import subprocess

import pytest

from support.disk_faults import DiskFault
from support.harness import SIMCLOCK, Run, wait_for
from support.python_guests import python

MIB = 1 << 20
DATA = random.Random(1).randbytes(2 * MIB + 5)
SUM = hashlib.md5(DATA).hexdigest()


@pytest.fixture
def data(simclock):
    file = simclock.folder / "data"
    file.write_bytes(DATA)
    return file


def holders(script, count=3, duration="1s"):
    return {"duration": duration, "guests": {"a": {"count": count, "files": ["data"], "run": ["sh", "-c", script]}}}


def disk_used_by(*folders):
    files = {file.lstat().st_ino: file.lstat().st_blocks for folder in folders for file in folder.rglob("*")}
    return 512 * sum(files.values())


def sums_printed(run):
    return {line.split()[0] for guest in ("a0", "a1", "a2") for line in run.stdout(guest).splitlines()[:-1]}


def until_saved(run, nanoseconds):
    wait_for(lambda: run.status is not None or any(at["saved_until_ns"] > nanoseconds for at in run.progress), "a save")


def test_a_file_that_many_guests_leave_unchanged_is_held_once(simclock, data):
    run = simclock.run(holders("test $(hostname) != a7 || echo more >>data", count=60), hosts=2, placement="spread")
    assert disk_used_by(run.dir) < 8 * len(DATA)
    assert all((run.files(f"a{index}") / "data").read_bytes() == DATA for index in range(60) if index != 7)
    assert (run.files("a7") / "data").read_bytes() == DATA + b"more\n"
    run.verify()


def test_shared_copies_are_read_only_and_an_edit_is_found_and_undone(simclock, data):
    run = simclock.run(holders("true", count=10), hosts=2)
    left = run.files("a3") / "data"
    assert left.stat().st_nlink == 1 or left.stat().st_mode & 0o222 == 0
    left.chmod(0o644)
    with left.open("r+b") as file:
        file.write(b"edited")
    assert f"{left} is missing or changed" in simclock("verify", run.dir, status=1).stdout
    data.unlink()
    simclock("collect", run.dir)
    assert left.read_bytes() == DATA
    run.verify()


def test_a_few_copies_are_files_of_their_own(simclock, data):
    run = simclock.run(holders("true"))
    with (run.files("a0") / "data").open("ab") as file:
        file.write(b"edited")
    assert (run.files("a1") / "data").read_bytes() == DATA
    assert run.files("a1").joinpath("data").stat().st_mode & 0o200


def test_equal_files_that_guests_wrote_are_recorded_once_and_keep_their_modes(simclock, data):
    script = "tr a b <data >made; cp made run; chmod +x run; cp made odd; hostname >>odd; rm data"
    run = simclock.run(holders(script, count=4), cores=1)
    assert disk_used_by(run.dir / "records") < 6 * len(DATA)
    for guest in ("a0", "a3"):
        made = DATA.replace(b"a", b"b")
        assert [(run.files(guest) / name).read_bytes() for name in ("made", "run")] == [made, made]
        assert (run.files(guest) / "odd").read_bytes() == made + f"{guest}\n".encode()
        assert [os.access(run.files(guest) / name, os.X_OK) for name in ("made", "run")] == [False, True]
    run.verify()


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_copies_of_a_sent_file_are_not_recorded(simclock, data, kind):
    simclock("build-vm-kernel")
    scenario = holders("cat data >copy; echo short >note")
    scenario["guests"]["a"]["kind"] = kind
    run = simclock.run(scenario)
    assert disk_used_by(run.dir / "records") < MIB
    assert [(run.files("a2") / name).read_bytes() for name in ("data", "copy", "note")] == [DATA, DATA, b"short\n"]
    run.verify()


def test_verify_finds_bytes_in_what_was_a_hole(simclock):
    run = simclock.run({"duration": "1s", "guests": {"a": {"run": "truncate -s 1G sparse"}}})
    with (run.files("a") / "sparse").open("r+b") as file:
        os.pwrite(file.fileno(), b"x", 500 * MIB)
    assert "sparse is missing or changed" in simclock("verify", run.dir, status=1).stdout


def test_sending_takes_less_memory_than_the_file(simclock, data):
    with data.open("wb") as file:
        for index in range(150):
            file.write(DATA + bytes([index]))
    scenario = simclock.scenario_file(holders("tail -c 1 data | od -An -tu1", count=1))
    command = subprocess.Popen([SIMCLOCK, "run", scenario, "--out", "out", "--cores", "1"], cwd=simclock.folder)
    _, status, usage = os.wait4(command.pid, 0)
    assert status == 0 and (simclock.folder / "out/guests/a0/stdout").read_text().split() == ["149"]
    # A child's peak starts from its parent's size.
    assert usage.ru_maxrss * 1024 < 100 * MIB + resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024


def test_a_host_keeps_one_copy_for_all_its_runs(make_rig, data):
    rig = make_rig(2)
    for _ in range(3):
        assert rig.start(holders("md5sum data; echo")).wait().stdout("a0").split()[0] == SUM
    assert disk_used_by(rig.data(0)) < 1.5 * len(DATA)
    for run in sorted(rig.data(0).glob("runs/*"))[:-1]:
        shutil.rmtree(run)
    assert disk_used_by(rig.data(0)) > len(DATA)


def test_a_studys_runs_share_the_hosts_copies(simclock, data):
    simclock("run", simclock.scenario_file(holders("rm data")), out="study", seeds="1..4", cores=1)
    assert disk_used_by(simclock.folder / "study") < 2 * len(DATA)


READER = holders("while sleep 0.1; do md5sum data; done", duration="1000h")
DAMAGE = {
    "removed": os.unlink,
    "cut short": lambda file: os.truncate(file, MIB),
    "changed": lambda file: os.pwrite(os.open(file, os.O_WRONLY), b"wrong", MIB),
    "sums changed": lambda file: os.pwrite(os.open(file, os.O_WRONLY), b"wrong", file.stat().st_size - 5),
}


@pytest.mark.parametrize("damage", DAMAGE)
def test_a_hosts_damaged_copy_is_replaced_from_another_hosts(simclock, data, damage):
    run = simclock.start(READER, hosts=3, placement="spread")
    until_saved(run, 0)
    run.process.send_signal(signal.SIGINT)
    run.wait(status=None)
    data.write_bytes(DATA[::-1])
    [copy] = run.dir.glob("agents/host0/runs/*/sent/*")
    DAMAGE[damage](copy)
    resumed = simclock.start_resume(run.dir)
    until_saved(resumed, run.summary["saved_until_ns"] + 10**9)
    wait_for(lambda: resumed.status is not None or (copy.exists() and copy.read_bytes().startswith(DATA)), "a new copy")
    assert resumed.status is None, resumed.said
    assert sums_printed(resumed) == {SUM}


def test_a_file_that_nobody_has_any_more_is_named(simclock, data):
    run = simclock.start(READER, hosts=2)
    until_saved(run, 0)
    run.process.send_signal(signal.SIGINT)
    run.wait(status=None)
    for file in [data, *run.dir.glob("agents/*/runs/*/sent/*")]:
        file.unlink()
    assert f"{data} has changed or gone" in simclock.start_resume(run.dir).wait(status=1).summary["reason"]
    data.write_bytes(DATA)
    resumed = simclock.start_resume(run.dir)
    until_saved(resumed, run.summary["saved_until_ns"] + 10**9)
    assert resumed.status is None and sums_printed(resumed) == {SUM}


def ending_while_the_original_hangs(simclock, data, call):
    fault = DiskFault(simclock)
    out = simclock.fresh_path("results")
    words = ["run", simclock.scenario_file(holders("sleep 2", duration="3s")), "--cores", 1, "--hosts", 2, "--out", out]
    with simclock.held_at(1):
        run = Run(simclock, out, words, fault.wrapper)
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in run.progress), "the start")
        fault.begin(call, data)
    wait_for(lambda: fault.has_struck, "the call to hang")
    return run


@pytest.mark.parametrize("call", ["stat", "open", "read"])
def test_a_run_ends_although_the_mount_of_a_sent_file_hangs(simclock, data, call):
    run = ending_while_the_original_hangs(simclock, data, call).wait()
    assert (run.dir / "guests/a2/files/data").read_bytes() == DATA


def test_a_file_that_does_not_fit_is_refused_and_leaves_nothing(simclock, data):
    data.write_bytes(DATA * 30)
    script = 'mkdir disk && mount -t tmpfs -o size=40m none disk && "$@"; echo $?; ls -A disk'
    wrapper = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
    words = ["run", simclock.scenario_file(holders("true")), "--out", "disk/out"]
    said = simclock.spawn(words, wrapper, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).communicate()[0]
    assert f"cannot keep its copy of {simclock.folder}/data" in said and "No space left" in said
    assert said.splitlines()[-1] == "2"


@pytest.mark.parametrize("start", [b"", b"header"])
def test_files_that_differ_only_in_their_last_zeros_are_mapped_whole(simclock, start):
    sizes = {"short": 2 * MIB, "long": 3 * MIB}
    for name, size in sizes.items():
        (simclock.folder / name).write_bytes(start.ljust(size, b"\0"))
    script = """
for name in ("short", "long"):
    mapped = mmap.mmap(os.open(name, os.O_RDONLY), 0, prot=mmap.PROT_READ)
    print(len(mapped), mapped[-1])
"""
    run = simclock.run({"duration": "5s", "guests": {"a": {"files": list(sizes), "run": python(script)}}})
    assert run.stdout("a") == "".join(f"{size} 0\n" for size in sizes.values())
