"""Guests' files are saved on the hosts. `keep` and a limit choose those for the folder, and `files` fetches the rest."""

import contextlib
import json
import os
import shutil
import subprocess
from random import Random

import pytest

from support.harness import SIMCLOCK, live_glob, wait_for
from support.local_cluster import start_cluster
from support.rig import DESKS
from support.twins import twins

MIB = 1 << 20
# Each file is mostly a hole, and has its guest's name and its own at its end.
WRITER = """
import os, sys
for word in sys.argv[1:]:
    path, size = word.split("=")
    os.makedirs(os.path.dirname(path) or ".", exist_ok=True)
    mark = (os.uname().nodename + path).encode()
    with open(path, "wb") as file:
        file.seek(int(size) - len(mark))
        file.write(mark)
"""
RANDOM_WRITER = "import os, random; open('data', 'wb').write(random.Random(os.uname().nodename).randbytes({}))"


def writing(sizes, **keys):
    return {
        "run": [{"command": ["python3", "-c", WRITER, *(f"{path}={size}" for path, size in sizes.items())]}],
        **keys,
    }


def random_writers(size, count=1, **keys):
    command = ["python3", "-c", RANDOM_WRITER.format(size)]
    return {"duration": "60s", "guests": {"db": {"count": count, "run": [{"command": command}], **keys}}}


def random_data(guest, size):
    return Random(guest).randbytes(size)


def names_in(folder):
    return sorted(str(path.relative_to(folder)) for path in folder.rglob("*") if not path.is_dir())


def assert_is_written(file, guest, path, size):
    mark = (guest + path).encode()
    assert file.stat().st_size == size
    assert file.stat().st_blocks < 1000
    with file.open("rb") as opened:
        opened.seek(size - len(mark) - 1)
        assert opened.read() == b"\0" + mark


def listed(simclock, run, *words):
    return {line.split()[1]: int(line.split()[0]) for line in simclock("files", run.dir, *words).stdout.splitlines()}


LARGE = {"small": 100, "data/middle": 300 * MIB, "data/large": 400 * MIB}


def test_the_smallest_gib_is_copied_whatever_the_placement_and_the_rest_can_be_fetched(simclock, tmp_path):
    scenario = {"duration": "60s", "guests": {"db": writing(LARGE, count=3)}}
    for hosts in [1, 3]:
        run = simclock.run(scenario, hosts=hosts)
        assert [names_in(run.files(f"db{index}")) for index in range(3)] == [["data/middle", "small"]] * 3
    (warning,) = [each for each in run.warnings if "stayed on the hosts" in each]
    assert all(f"db{index}'s data/large" in warning for index in range(3))
    run.verify()
    assert listed(simclock, run, "db1") == {"data/large": 400 * MIB}
    assert listed(simclock, run, "db1", "--all") == LARGE
    assert listed(simclock, run, "db") == {f"db{index}/data/large": 400 * MIB for index in range(3)}
    simclock("files", run.dir, "db1", out="one")
    assert names_in(tmp_path / "one") == ["data/large"]
    assert_is_written(tmp_path / "one/data/large", "db1", "data/large", 400 * MIB)
    simclock("files", run.dir, "db[02]", "data", out="two")
    assert names_in(tmp_path / "two") == [f"db{i}/data/{name}" for i in [0, 2] for name in ["large", "middle"]]
    assert_is_written(tmp_path / "two/db2/data/middle", "db2", "data/middle", 300 * MIB)
    assert "db1 has left no absent" in simclock("files", run.dir, "db1", "absent", status=2).stderr


def test_files_of_one_size_fill_the_limit_exactly_in_the_guests_order(simclock):
    run = simclock.run(
        {"duration": "60s", "guests": {"db": writing({"a": 256 * MIB, "b": 256 * MIB}, count=3)}}, hosts=2
    )
    assert [names_in(run.files(f"db{index}")) for index in range(3)] == [["a", "b"], ["a", "b"], []]


def test_keep_chooses_and_changes_no_digest(simclock):
    sizes = {"a.log": 100, "x/y/b.log": 100, "x/wal/1": 100, "wal/2": 100, "huge": 2000 * MIB}
    keeps = {"logs": ["*.log"], "top": ["x/wal"], "deep": ["x/**/*.log", "huge"], "nothing": "none", "whole": "all"}
    run = simclock.run({"duration": "60s", "guests": {name: writing(sizes, keep=keep) for name, keep in keeps.items()}})
    assert {name: names_in(run.files(name)) for name in keeps} == {
        "logs": ["a.log", "x/y/b.log"],
        "top": ["x/wal/1"],
        "deep": ["huge", "x/y/b.log"],
        "nothing": [],
        "whole": sorted(sizes),
    }
    assert not (run.files("logs") / "wal").exists()
    assert run.warnings == []
    run.verify()
    assert simclock.run({"duration": "60s", "guests": {name: writing(sizes) for name in keeps}}).digest == run.digest
    (run.files("top") / "x/wal/1").write_text("changed")
    assert "x/wal/1 is missing or changed" in simclock("verify", run.dir, status=1).stdout


@pytest.mark.parametrize("keep", ["al", ["/var/log"], ["../x"], [""], {"a": 1}])
def test_a_bad_keep_is_refused(simclock, keep):
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"db": {"run": "true", "keep": keep}}})
    assert "keep" in simclock("check", scenario, status=2).stderr


def test_a_command_is_inconclusive_if_the_default_left_out_a_file_of_its_guests(simclock):
    checks = {"all": {"command": "true"}, "client": {"command": "true", "from": "client"}}
    guests = {"db": writing({"huge": 2000 * MIB}), "client": writing({"history": 100})}
    summary = simclock.run({"duration": "60s", "guests": guests, "checks": checks}, status=1).summary
    assert summary["verdict"] == "inconclusive"
    assert "db's file huge" in summary["checks"]["all"]["detail"]
    assert summary["checks"]["client"]["passed"]
    guests["db"]["keep"] = "none"
    assert simclock.run({"duration": "60s", "guests": guests, "checks": checks}).summary["verdict"] == "passed"


def test_the_records_have_no_contents_and_equal_blocks_are_stored_once(simclock):
    scenario = random_writers(4 * MIB, keep="none")
    scenario["guests"]["db"]["run"][0]["command"][-1] += "; open('twice', 'wb').write(2 * open('data', 'rb').read())"
    run = simclock.run(scenario, hosts=2)

    def bytes_in(pattern):
        return sum(path.stat().st_size for path in live_glob(run.dir, pattern) if path.is_file())

    assert bytes_in("records/*") + bytes_in("agents/*/runs/*/records/*") < MIB
    assert all(4 * MIB <= bytes_in(f"agents/host{host}/runs/*/files/*/*") < 4.2 * MIB for host in [0, 1])


def test_the_end_writes_and_copies_no_pack_that_a_checkpoint_has(simclock):
    scenario = random_writers(16 * MIB, keep="none")
    scenario["guests"]["db"]["run"][0]["command"][-1] += "; import time; time.sleep(3)"
    with simclock.held_at(2):
        run = simclock.start(scenario, hosts=2, cores=1, checkpoint_every="50ms")
        wait_for(lambda: any(line["checkpoint_ns"] == 2e9 for line in run.progress), "a checkpoint")
        # While they are open, no new file can get their inodes.
        held = []
        for pack in live_glob(run.dir, "agents/*/runs/*/checkpoints/*/pack-*"):
            with contextlib.suppress(FileNotFoundError):
                held.append(pack.open("rb"))
    run.wait()
    inodes = {os.fstat(pack.fileno()).st_ino for pack in held}
    for host in [0, 1]:
        packs = [pack.stat() for pack in live_glob(run.dir, f"agents/host{host}/runs/*/files/*/pack-*")]
        assert sum(pack.st_size for pack in packs if pack.st_ino in inodes) > 12 * MIB
    assert not live_glob(run.dir, "agents/*/runs/*/checkpoints")


def test_a_file_keeps_no_other_data_that_lay_between_its_blocks(simclock):
    script = """
import os, random
log, other = open("log", "wb", 0), open("/tmp/other", "wb", 0)
for block in range(64):
    log.write(random.Random(block).randbytes(4096)), os.fsync(log.fileno())
    other.write(random.Random(-1 - block * 1.5).randbytes(1 << 17)), os.fsync(other.fileno())
"""
    run = simclock.run({"duration": "60s", "guests": {"db": {"run": [{"command": ["python3", "-c", script]}]}}})
    assert (run.files("db") / "log").read_bytes() == b"".join(Random(block).randbytes(4096) for block in range(64))
    assert sum(file.stat().st_size for file in live_glob(run.dir, "agents/*/runs/*/files/*/*")) < MIB


def spoil(file):
    """Past what parity could mend."""
    file.write_bytes(os.urandom(file.stat().st_size))


@pytest.mark.parametrize("copies", [2, 3])
def test_any_one_host_s_copy_serves_and_damage_is_never_passed_on(simclock, tmp_path, copies):
    run = simclock.run(random_writers(MIB, 3, keep="none"), hosts=copies, copies=copies, cores=1)
    assert run.summary["copies"] == copies
    for sound in [*range(copies), None]:
        folder, out = simclock.fresh_path("copy"), simclock.fresh_path("out")
        shutil.copytree(run.dir, folder)
        for host in set(range(copies)) - {sound}:
            for file in live_glob(folder, f"agents/host{host}/runs/*/files/*/pack-*"):
                spoil(file)
        done = simclock("files", folder, "db", out=out, status=1 if sound is None else 0)
        if sound is None:
            assert "db2's data could not be fetched: no host has a sound copy" in done.stderr
            assert names_in(out) == []
        else:
            assert all((out / f"db{i}/data").read_bytes() == random_data(f"db{i}", MIB) for i in range(3))


def blank(file, offset, length):
    with file.open("r+b") as opened:
        opened.seek(offset)
        opened.write(bytes(length))


@pytest.mark.parametrize("loses_table", [False, True])
def test_one_sound_copy_of_each_block_is_enough(simclock, tmp_path, loses_table):
    run = simclock.run(random_writers(2 * MIB, keep="none"), hosts=2)
    (first,), (second,) = (live_glob(run.dir, f"agents/host{host}/runs/*/files/*/pack-*") for host in [0, 1])
    blank(first, MIB // 8, MIB // 8)
    blank(second, MIB // 2, MIB // 8)
    if loses_table:
        os.truncate(second, MIB)
    simclock("files", run.dir, "db0", out="out")
    assert (tmp_path / "out/data").read_bytes() == random_data("db0", 2 * MIB)
    blank(first, MIB // 2, MIB // 8)
    assert "no host has a sound copy" in simclock("files", run.dir, "db0", out="none", status=1).stderr


def test_a_run_from_one_host_s_state_has_two_copies_that_are_apart(simclock, tmp_path):
    scenario = random_writers(2 * MIB, keep="none")
    scenario["guests"]["db"]["run"][0]["command"][-1] += "; import time; time.sleep(5)"
    simclock.run(scenario, until="3s", save="state")
    run = simclock.run(scenario, hosts=2, **{"from": "state"})
    assert "goes on from" in run.said and run.summary["copies"] == 2
    for file in live_glob(run.dir, "agents/host1/runs/*/**/*"):
        if file.is_file():
            spoil(file)
    simclock("files", run.dir, "db0", out="out")
    assert (tmp_path / "out/data").read_bytes() == random_data("db0", 2 * MIB)
    shutil.rmtree(run.dir / "records")
    simclock("collect", run.dir)
    run.verify()


def test_a_host_that_cannot_read_its_files_is_not_said_to_have_lost_them(simclock):
    run = simclock.run(random_writers(MIB, keep="none"))
    (folder,) = live_glob(run.dir, "agents/host0/runs/*/files")
    folder.rename(folder.with_name("away"))
    folder.symlink_to("files")
    said = simclock("files", run.dir, out="out", status=1).stderr
    assert "host0 could not read its files" in said and "no host has" not in said


def leaving(script):
    return {"duration": "5s", "guests": {"db": {"keep": "none", "run": [{"command": ["sh", "-c", script]}]}}}


def test_a_fetch_displaces_no_folder_of_the_user_s(simclock, tmp_path):
    run = simclock.run(leaving("ln -s .. src; echo a >doc; mkdir data both; echo b >data/b; echo c >both/c; echo d >d"))
    out = tmp_path / "out"
    for folder in [out / "src", out / "doc", out / "both", tmp_path / "large"]:
        folder.mkdir(parents=True)
        (folder / "own").write_text("own")
    (out / "data").symlink_to(tmp_path / "large")
    (out / "d").write_text("old")
    said = simclock("files", run.dir, "db", out="out", status=1).stderr
    assert [line.split()[1] for line in said.splitlines()] == ["out/data", "out/doc", "out/src"]
    assert sorted(os.listdir(out)) == ["both", "d", "data", "doc", "src"]
    assert all(os.listdir(out / name) == ["own"] for name in ["src", "doc", "data"])
    assert names_in(out / "both") == ["c", "own"] and (out / "d").read_text() == "d\n"


def test_a_fetch_replaces_the_link_that_an_earlier_one_has_left(simclock, tmp_path):
    for version in ["v1", "v2"]:
        run = simclock.run(leaving(f"mkdir {version}; echo {version} >{version}/data; ln -s {version} current"))
        simclock("files", run.dir, "db", all=True, out="out")
        assert (tmp_path / "out/current/data").read_text() == f"{version}\n"


def test_a_fetch_goes_through_a_link_that_the_user_names_and_syncs_the_names_that_it_gives(simclock, tmp_path):
    run = simclock.run(leaving("mkdir -p a/b; echo c >a/b/c"))
    (tmp_path / "large").mkdir()
    (tmp_path / "link").symlink_to("large")
    calls = tmp_path / "calls"
    tracer = ["strace", "-fy", "-e", "trace=fsync,fdatasync,renameat,renameat2", "-o", calls]
    assert simclock.spawn(["files", run.dir, "db", "--out", "link"], tracer).wait() == 0
    assert (tmp_path / "large/a/b/c").read_text() == "c\n"
    afterwards = calls.read_text().split("renameat")[-1].split("\n", 1)[1]
    assert all(f"/large{folder}>" in afterwards for folder in ["", "/a", "/a/b"])


def test_a_path_may_be_a_folder_whose_name_looks_like_a_wildcard(simclock):
    run = simclock.run(leaving("mkdir 's[0]' s1; touch 's[0]/a.sst' 's[0]/b' s1/c"))
    assert set(listed(simclock, run, "db", "s[0]")) == {"s[0]/a.sst", "s[0]/b"}
    assert set(listed(simclock, run, "db", "s[0]/*.sst")) == {"s[0]/a.sst"}
    assert set(listed(simclock, run, "db", "s[1]")) == {"s1/c"}


def test_parity_mends_the_last_copy(simclock, tmp_path):
    run = simclock.run(random_writers(MIB, keep="none"), hosts=2)
    shutil.rmtree(run.dir / "agents/host0")
    for file in live_glob(run.dir, "agents/host1/runs/*/files/*/*"):
        with file.open("r+b") as opened:
            opened.write(b"rot")
    simclock("files", run.dir, "db0", out="out")
    assert (tmp_path / "out/data").read_bytes() == random_data("db0", MIB)


def test_a_file_of_the_scenario_that_is_unchanged_is_fetched_from_the_hosts(simclock, tmp_path):
    (tmp_path / "sent").write_bytes(random_data("sent", MIB))
    run = simclock.run({"duration": "1s", "guests": {"db": {"run": "true", "files": {"a": "sent"}, "keep": "none"}}})
    (tmp_path / "sent").unlink()
    simclock("files", run.dir, "db", out="out")
    assert (tmp_path / "out/a").read_bytes() == random_data("sent", MIB)


def test_a_detached_run_s_files_outlive_any_host_and_only_discard_removes_them(make_rig, simclock, tmp_path):
    rig = make_rig(3)
    started = rig.start(random_writers(MIB, 3, keep="none"), detach=True).wait()
    run = rig.command("attach", started.dir, started.dir).wait()
    for lost in rig.hosts:
        rig.kill_agent(lost)
        out = simclock.fresh_path("out")
        rig.command("files", run.dir, run.dir, out=out).wait()
        assert all((out / f"db{i}/data").read_bytes() == random_data(f"db{i}", MIB) for i in range(3))
        if lost != 2:
            rig.start_agent(lost)
    assert "nothing was discarded" in rig.command("discard", run.dir, run.dir).wait(1).said
    assert all(live_glob(rig.data(host), "runs/*/files/*/*") for host in rig.hosts)
    said = rig.command("discard", run.dir, run.dir, yes=True).wait(1).said
    assert "would lose 3 files" in said and "host2" in said
    assert [bool(live_glob(rig.data(host), "runs/*")) for host in rig.hosts] == [False, False, True]
    rig.start_agent(2)
    rig.command("discard", run.dir, run.dir, yes=True).wait()
    assert not live_glob(rig.data(2), "runs/*")
    assert run.summary["copies"] == 1 and run.summary["discarded"]
    run.verify()
    assert "discard" in rig.command("files", run.dir, run.dir, out="late").wait(1).said


def test_resume_in_a_new_folder_makes_the_copies_of_a_host_that_has_gone_since_the_end(make_rig, simclock):
    rig = make_rig(4)
    run = rig.start(random_writers(MIB, 4, keep="none")).wait()
    rig.agents[0].terminate()
    assert rig.agents.pop(0).wait() == 0
    again = rig.resume(simclock.fresh_path("again"), run=run.summary["run"]).wait()
    assert again.digest == run.digest and again.summary["copies"] == 2
    for lost in [1, 2, 3]:
        rig.kill_agent(lost)
        out = simclock.fresh_path("out")
        rig.command("files", run.dir, run.dir, out=out).wait()
        assert all((out / f"db{i}/data").read_bytes() == random_data(f"db{i}", MIB) for i in range(4))
        rig.start_agent(lost)


def test_commands_follow_the_ledger_to_the_hosts_that_a_later_resume_has_brought(make_rig, simclock):
    rig = make_rig(4)
    newer, rig.file = rig.cluster_file([1, 2, 3]), rig.cluster_file([0, 1, 2])
    run = rig.start(random_writers(MIB, 3, keep="none")).wait()
    rig.kill_agent(0)
    rig.resume(simclock.fresh_path("again"), run=run.summary["run"], cluster=newer).wait()
    for lost in [1, 2]:
        rig.kill_agent(lost)
        out = simclock.fresh_path("out")
        rig.command("files", run.dir, run.dir, out=out).wait()
        assert all((out / f"db{i}/data").read_bytes() == random_data(f"db{i}", MIB) for i in range(3))
        rig.command("collect", run.dir, run.dir, cluster=None).wait()
        rig.start_agent(lost)
    rig.kill_agent(3)
    rig.start_agent(0)
    # The second try finds no ledger that names it.
    for _ in range(2):
        assert rig.address(3) in rig.command("discard", run.dir, run.dir, yes=True).wait(1).said
    rig.start_agent(3)
    rig.command("discard", run.dir, run.dir, yes=True).wait()
    assert not any(live_glob(rig.data(host), "runs/*") for host in rig.hosts)


def test_collect_counts_the_copies_of_files_and_mends_the_folder_from_them(simclock, tmp_path):
    cluster = start_cluster(simclock, tmp_path, 2)
    run = simclock.run(random_writers(MIB), cluster=cluster)
    shutil.rmtree(run.files("db0"))
    packs = {file: file.read_bytes() for file in live_glob(tmp_path, "data0/runs/*/files/*/pack-*")}
    for file in packs:
        spoil(file)
    simclock.expects_repairs = True
    assert "has been made again on host0" in simclock("collect", run.dir).stderr
    assert run.summary["copies"] == 2 and {file: file.read_bytes() for file in packs} == packs
    assert (run.files("db0") / "data").read_bytes() == random_data("db0", MIB)
    for file in packs:
        # No new copy can take its place.
        file.unlink()
        (file / "in-the-way").mkdir(parents=True)
    assert "only host1 still has a copy of files/" in simclock("collect", run.dir).stderr
    assert run.summary["copies"] == 1


def test_resume_fetches_the_files_that_no_host_could_give(simclock, tmp_path):
    run = simclock.run(random_writers(MIB), hosts=2)
    shutil.rmtree(run.files("db0"))
    folders = live_glob(run.dir, "agents/*/runs/*/files")
    for folder in folders:
        folder.rename(folder.with_name("away"))
    simclock("collect", run.dir, status=1)
    assert (run.summary["status"], run.summary["cause"]) == ("failed", "missing_files")
    for folder in folders:
        folder.with_name("away").rename(folder)
    simclock("resume", run.dir)
    assert run.summary["status"] == "completed" and "cause" not in run.summary
    assert (run.files("db0") / "data").read_bytes() == random_data("db0", MIB)


def test_a_host_that_is_too_small_for_its_copies_is_not_counted(make_rig):
    rig = make_rig(2)
    rig.resize_disk(1, "28m")
    run = rig.start(random_writers(32 * MIB, host=0), checkpoint_every="1h").wait()
    assert "lost host1: its disk has no room for second copies of the guests' files" in run.said
    assert run.summary["copies"] == 1
    assert (run.files("db0") / "data").read_bytes() == random_data("db0", 32 * MIB)


def test_a_run_whose_files_do_not_fit_twice_fails_clearly_and_resumes(make_rig):
    rig = make_rig(2)
    for host in rig.hosts:
        rig.resize_disk(host, "60m")
    run = rig.start(random_writers(32 * MIB, 2), checkpoint_every="1h").wait(1)
    assert "does not fit" in run.summary["reason"] and run.summary["cause"] == "full_disks"
    assert not run.summary["ended"]
    rig.mend()
    run = rig.resume(run.dir).wait()
    assert run.summary["copies"] == 2
    assert all((run.files(f"db{i}") / "data").read_bytes() == random_data(f"db{i}", 32 * MIB) for i in range(2))
    wait_for(lambda: all(len(live_glob(rig.data(host), "runs/*/files/*")) == 1 for host in rig.hosts), "tidy hosts")


def test_equal_hosts_that_are_all_too_small_all_stay(make_rig):
    rig = make_rig(4)
    for host in rig.hosts:
        rig.resize_disk(host, "60m")
    run = rig.start(random_writers(32 * MIB, 4), checkpoint_every="1h", host_timeout="1h").wait(1)
    assert "does not fit on 4 hosts" in run.summary["reason"] and run.summary["cause"] == "full_disks"
    assert [host["state"] for host in run.hosts] == ["member"] * 4
    assert "lost host" not in run.said


def test_discard_asks_first_and_takes_a_whole_study(simclock, tmp_path):
    simclock("run", simclock.scenario_file(random_writers(100)), seeds="1..2", hosts=2, cores=1, out="study")
    for answer, status, left in [("n\n", 1, 2), ("y\n", 0, 0)]:
        done = subprocess.run([SIMCLOCK, "discard", "study"], input=answer, text=True, capture_output=True)
        assert done.returncode == status, done.stderr
        assert len(live_glob(tmp_path, "study/*/agents")) == left
    assert (tmp_path / "study/seed-2/guests/db0/files/data").read_bytes() == random_data("db0", 100)
    assert json.loads((tmp_path / "study/seed-2/summary.json").read_text())["discarded"]
    simclock("verify", "study/seed-2")
    simclock("resume", "study")


def test_a_run_that_is_going_on_is_not_discarded(simclock, tmp_path):
    cluster = start_cluster(simclock, tmp_path, 2)
    with simclock.held_at(1):
        run = simclock.start({"duration": "9s", "guests": {"db": {"run": "sleep 2"}}}, cluster=cluster)
        wait_for(lambda: any(line["virtual_ns"] >= 1e9 for line in run.progress), "the gate")
        assert "at work" in simclock("discard", run.dir, yes=True, status=2).stderr
        refusal = simclock("discard", "none", cluster=cluster, run=run.summary["run"], yes=True, status=2).stderr
        assert "is going on" in refusal
        assert "when a run ends" in simclock("files", run.dir, "db", status=2).stderr
    run.wait()


def leaving_twins(tmp_path, files, **keys):
    """A guest that leaves these files, by their names. They reach it back to front, and so with other ids."""
    folder = tmp_path / f"turned-{len(list(tmp_path.iterdir()))}"
    folder.mkdir()
    for number, (name, contents) in enumerate(files.items()):
        (folder / name).write_bytes(contents[::-1] + bytes(number))
    script = f"for name, size in {[(name, len(each)) for name, each in files.items()]}:\n"
    script += "  open(name, 'wb').write(open('/turned/' + name, 'rb').read(size)[::-1])"
    mounts = {"/turned": str(folder), **keys.pop("mounts", {})}
    return {"run": [{"command": ["python3", "-c", script]}], "mounts": mounts, **keys}


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_files_that_were_crafted_to_have_one_id_stay_apart(simclock, tmp_path, kind):
    small, large = twins(4096), twins(5 * MIB)
    (tmp_path / "sent").write_bytes(large[0])
    files = {
        "a": {"small0": small[0], "small1": small[1], "large0": large[0], "large1": large[1], "again": large[1]},
        "b": {"small0": small[1], "large0": large[1], "large1": large[0], "again": large[1]},
    }
    guests = {name: leaving_twins(tmp_path, each, kind=kind) for name, each in files.items()}
    guests["a"]["mounts"]["/sent"] = str(tmp_path / "sent")
    run = simclock.run({"duration": "60s", "guests": guests}, hosts=2, placement="spread")
    out = tmp_path / "out"
    for guest, each in files.items():
        simclock("files", run.dir, guest, "**", "--out", out)
        for name, contents in each.items():
            assert (run.files(guest) / name).read_bytes() == contents, (guest, name)
            assert (out / name).read_bytes() == contents, (guest, name)
    assert (run.files("a") / "again").samefile(run.files("b") / "again")


def test_large_files_of_a_scenario_that_were_crafted_to_have_one_id_are_refused(simclock, tmp_path):
    for number, twin in enumerate(twins(MIB)):
        (tmp_path / f"twin{number}").write_bytes(twin)
    mounts = {f"/twin{number}": str(tmp_path / f"twin{number}") for number in range(2)}
    scenario = {"duration": "1s", "guests": {"a": {"run": "cmp /twin0 /twin1", "mounts": mounts}}}
    refusal = simclock("run", simclock.scenario_file(scenario), "--out", tmp_path / "out", status=2)
    assert "twin1 differ but have the same XXH3 sums" in refusal.stderr


def test_a_long_fetch_outlasts_hosts_that_restart_in_turn(make_rig, simclock):
    rig, out = make_rig(2), simclock.fresh_path("out")
    run = rig.start(random_writers(32 * MIB, 1, keep="none")).wait()
    rig.limit_rate_to(DESKS[0], 4)
    fetch = rig.command("files", run.dir, run.dir, out=out)
    for host in rig.hosts:
        wait_for(lambda: rig.most_read(DESKS[0], host) > MIB / 8, f"a read from host{host}")
        rig.mend()
        rig.kill_agent(host)
    rig.limit_rate_to(DESKS[0], 1000)
    fetch.wait()
    assert (out / "db0/data").read_bytes() == random_data("db0", 32 * MIB)
