"""`files`, `collect` and `discard` on full disks, after an interruption, and without what they look for first."""

import contextlib
import json
import select
import shutil
import socket
from pathlib import Path
from random import Random

import pytest

from support.harness import Run, live_glob, wait_for
from support.local_cluster import start_agent, start_cluster
from support.open_bugs import on_the_way, open_bug
from support.rig import DESKS, PORT
from support.tickers import TICKERS

SIZE = 4 << 20
WRITE = f"import os, random; open('data', 'wb').write(random.Random(os.uname().nodename).randbytes({SIZE}))"


def writers(keep):
    return {
        "duration": "60s",
        "guests": {"db": {"count": 3, "keep": keep, "run": [{"command": ["python3", "-c", WRITE]}]}},
    }


def sound_files(folder):
    return [file.parent for file in sorted(folder.glob("db*/**/data")) if is_sound(folder, file)]


def is_sound(folder, file):
    return file.read_bytes() == Random(file.relative_to(folder).parts[0]).randbytes(SIZE)


def on_disk(rig, host, name):
    """A path on that host's disk, as commands see it and as the test does."""
    return Path(f"/run/disk{host}") / name, rig.data(host).with_name(name)


def at_desk(rig, *words):
    return Run(rig.tool, None, words, rig._inside(DESKS[0]))


def finished(command, status=0):
    assert command.wait(None).status == status, command.said
    return command.said


def rig_with_a_spare_disk(make_rig):
    rig = make_rig(3)
    rig.file = rig.cluster_file([0, 1])
    return rig


def test_a_fetch_brings_what_fits_and_later_the_rest(make_rig):
    rig = rig_with_a_spare_disk(make_rig)
    run = rig.start(writers("none")).wait()
    out, seen = on_disk(rig, 2, "out")
    rig.resize_disk(2, "10m")
    said = finished(at_desk(rig, "files", run.dir, "--out", out), 1)
    assert said.count("'s data could not be fetched: No space left") == 1 and len(sound_files(seen)) == 2
    rig.resize_disk(2, "14m")
    finished(at_desk(rig, "files", run.dir, "--out", out))
    assert len(sound_files(seen)) == 3 and len(list(seen.iterdir())) == 3


def test_a_fetch_brings_one_of_two_equal_files_if_only_one_fits(make_rig):
    rig = rig_with_a_spare_disk(make_rig)
    twins = {"keep": "none", "run": ["sh", "-c", f"head -c {SIZE} /dev/urandom >one; cp one two; echo hi >small"]}
    run = rig.start({"duration": "60s", "guests": {"db": twins}}).wait()
    out, seen = on_disk(rig, 2, "out")
    rig.resize_disk(2, "6m")
    said = finished(at_desk(rig, "files", run.dir, "--out", out), 1)
    assert said.count("could not be fetched: No space left") == 1
    assert sorted(file.stat().st_size for file in seen.rglob("*") if file.is_file()) == [3, SIZE]


def test_a_fetch_with_little_room_replaces_a_file_of_the_wrong_mode(make_rig):
    rig = rig_with_a_spare_disk(make_rig)
    run = rig.start(writers("none")).wait()
    out, seen = on_disk(rig, 2, "out")
    rig.resize_disk(2, "18m")
    finished(at_desk(rig, "files", run.dir, "--out", out))
    mode = (seen / "db1/data").stat().st_mode
    (seen / "db1/data").chmod(0o755)
    finished(at_desk(rig, "files", run.dir, "--out", out))
    assert (seen / "db1/data").stat().st_mode == mode and len(sound_files(seen)) == 3


def test_collect_names_a_damaged_file_that_the_hosts_have_lost_too(make_rig):
    rig = make_rig(2)
    run = rig.start(writers("all")).wait()
    for host in rig.hosts:
        for pack in live_glob(rig.data(host), "runs/*/files/*/pack-*"):
            pack.unlink()
    damaged = run.dir / "guests/db1/files/data"
    sound = damaged.read_bytes()
    damaged.write_bytes(sound[::-1])
    said = finished(rig.collect(run.dir), 1)
    assert "db1/files/data has changed" in said and "db0/files" not in said and damaged.read_bytes() == sound[::-1]
    damaged.write_bytes(sound)
    finished(rig.collect(run.dir))
    assert run.summary["status"] == "completed"


def test_a_file_that_cannot_be_put_in_place_costs_only_itself(make_rig):
    rig = rig_with_a_spare_disk(make_rig)
    run = rig.start(writers("none")).wait()
    out, seen = on_disk(rig, 2, "out")
    rig._shell(f"mkdir -p {out}/db1 && mount -t tmpfs none {out}/db1")
    assert f"{out}/db1/data could not be put in place" in finished(at_desk(rig, "files", run.dir, "--out", out), 1)
    assert sound_files(seen) == [seen / "db0", seen / "db2"]


def test_a_fetch_removes_what_a_killed_one_has_left_but_not_what_another_is_using(simclock, make_rig):
    rig = make_rig(2)
    run = rig.start(writers("none")).wait()
    out = simclock.fresh_path("out")
    rig.limit_rate_to(DESKS[1], 1)
    slow = rig.command("files", run.dir, None, desk=DESKS[1], out=out)
    wait_for(lambda: live_glob(out, ".*/**/data"), "the fetch to begin")
    finished(rig.command("files", run.dir, None, out=out))
    assert live_glob(out, ".*/**/data")
    slow.process.kill()
    slow.wait(None)
    finished(rig.command("files", run.dir, None, out=out))
    assert sorted(out.iterdir()) == sound_files(out) and len(sound_files(out)) == 3


def test_a_fetch_without_a_summary_reports_no_loss(simclock):
    run = simclock.run(writers("none"))
    (run.dir / "summary.json").rename(run.dir / "gone")
    said = simclock("files", run.dir, out="out", status=1).stderr
    (run.dir / "gone").rename(run.dir / "summary.json")
    assert "no summary.json" in said and "sound copy" not in said


def test_collect_needs_room_only_for_the_files_that_the_folder_lacks(make_rig):
    rig = rig_with_a_spare_disk(make_rig)
    out, seen = on_disk(rig, 2, "out")
    start = ["run", rig.tool.scenario_file(writers("all")), "--cluster", rig.file, "--cores", "1", "--out", out]
    rig.resize_disk(2, "10m")
    assert "cannot copy the guests' files into" in finished(at_desk(rig, *start), 1)
    assert "guests' files" in finished(at_desk(rig, "discard", out), 1)
    rig.resize_disk(2, "18m")
    finished(at_desk(rig, "collect", out))
    (seen / "guests/db1/files/data").write_bytes(bytes(SIZE))
    finished(at_desk(rig, "collect", out))
    assert len(sound_files(seen / "guests")) == 3


def test_a_collect_that_was_killed_at_once_can_be_given_again(simclock, make_rig):
    rig = make_rig(2)
    run = rig.start(writers("none")).wait().summary["run"]
    rig.pause(1)
    new = simclock.fresh_path("new")
    killed = rig.collect(new, run=run)
    wait_for(lambda: live_glob(new, ".reserve"), "its first file")
    killed.process.kill()
    killed.process.wait()
    rig.unpause(1)
    rig.collect(new, run=run).wait().verify()


def test_discard_frees_a_full_disk_that_also_has_the_results(make_rig):
    rig = make_rig(2)
    out, seen = on_disk(rig, 0, "out")
    scenario = rig.tool.scenario_file(writers("none"))
    finished(at_desk(rig, "run", scenario, "--cluster", rig.file, "--cores", "1", "--out", out))
    wait_for(lambda: not live_glob(rig.data(0), "runs/*/scratch/*"), "the host to tidy up")
    rig.fill_disk(0)
    finished(at_desk(rig, "discard", out, "--yes"))
    assert not any(live_glob(rig.data(host), "runs/*") for host in rig.hosts)
    assert json.loads((seen / "summary.json").read_text())["discarded"]


def test_a_second_folder_of_a_discarded_run_claims_no_copies(simclock, tmp_path):
    run = simclock.run(writers("none"), cluster=start_cluster(simclock, tmp_path, 2))
    shutil.copytree(run.dir, tmp_path / "backup")
    simclock("discard", "backup", yes=True)
    simclock("discard", run.dir, yes=True, status=2)
    assert run.summary["copies"] == 1


def test_a_detached_run_whose_majority_is_gone_for_good_can_be_discarded(simclock, make_rig):
    with simclock.held_at(1):
        rig = make_rig(3)
        run = rig.start(TICKERS, detach=True, host_timeout="1h").wait()
        rig.kill_agent(1)
        rig.kill_agent(2)
        discard = lambda file: rig.command("discard", run.dir, None, yes=True, cluster=file).wait(None)
        wait_for(lambda: "gone for good" in discard(rig.file).said, "the last host to see that it is alone", 10)
        assert live_glob(rig.data(0), "runs/*")
        wait_for(lambda: discard(rig.cluster_file([0])).status == 0, "it to be discarded", 10)
    assert not live_glob(rig.data(0), "runs/*")


@contextlib.contextmanager
def without_its_added_majority(simclock, make_rig, added_by="hosts"):
    """A detached run that began on two hosts. Three more were added, and have since been killed."""
    with simclock.held_at(1):
        rig = make_rig(5)
        rig.file = rig.cluster_file([0, 1])
        run = rig.start(TICKERS, detach=True, host_timeout="1h").wait()
        if added_by == "resume":
            finished(at_desk(rig, "stop", run.dir))
            finished(rig.resume(run.dir, cluster=rig.cluster_file(range(5)), detach=True))
        for host in (2, 3, 4):
            finished(at_desk(rig, "hosts", run.dir, "add", f"{rig.address(host)}:{PORT}"))
        # Restarted, the first two are surely no longer at work.
        for host in range(5):
            rig.kill_agent(host)
        for host in (0, 1):
            rig.start_agent(host)
        yield rig, run


@pytest.mark.parametrize("added_by", ["hosts", "resume"])
def test_a_file_that_never_had_the_added_hosts_does_not_give_them_up(simclock, make_rig, added_by):
    with without_its_added_majority(simclock, make_rig, added_by) as (rig, run):
        copy = shutil.copy(rig.file, simclock.fresh_path("copy"))
        for folder, file in ((run.dir, copy), (simclock.fresh_path("none"), rig.file)):
            discard = rig.command("discard", folder, None, yes=True, cluster=file, run=run.summary["run"])
            assert "is going on" in finished(discard, 2)
        assert live_glob(rig.data(0), "runs/*") and live_glob(rig.data(1), "runs/*")


@open_bug("no cluster file can say that an added host is gone")
def test_a_detached_run_whose_added_majority_is_gone_for_good_can_be_discarded(simclock, make_rig):
    with on_the_way(), without_its_added_majority(simclock, make_rig) as (rig, run):
        file = rig.cluster_file([0, 1])
        for _ in range(2):
            rig.command("discard", run.dir, None, yes=True, cluster=file).wait(None)
    assert not live_glob(rig.data(0), "runs/*")


# Not strict, since the restart races with the host's vote to go on alone.
@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="a restarted host that went on alone counts as able to go on"
)
def test_a_detached_run_whose_last_host_has_restarted_can_be_discarded(simclock, make_rig):
    with on_the_way(), simclock.held_at(1):
        rig = make_rig(2)
        run = rig.start(TICKERS, detach=True, host_timeout="1s").wait()
        rig.kill_agent(1)
        hosts = rig.data(0) / "runs" / run.summary["run"] / "coordinator/hosts.json"
        wait_for(lambda: hosts.exists() and json.loads(hosts.read_text())[0]["guests"] == 4, "host0 to go on alone")
        rig.kill_agent(0)
        rig.start_agent(0)
        rig.command("discard", run.dir, None, yes=True, cluster=rig.cluster_file([0])).wait(None)
    assert not live_glob(rig.data(0), "runs/*")


def test_two_commands_may_note_the_hosts_in_one_folder(simclock, make_rig):
    with simclock.held_at(1):
        rig = make_rig(3)
        run = rig.start(TICKERS, detach=True, host_timeout="1h").wait()
        words = ["hosts", run.dir, "add", f"{rig.address(0)}:{PORT}"]
        for _ in range(4):
            for command in [at_desk(rig, *words) for _ in range(8)]:
                finished(command)
        assert len(run.hosts) == 3


@open_bug("each run of a study waits for a silent host by itself")
def test_discard_waits_only_once_for_a_studys_silent_host(simclock, tmp_path):
    with on_the_way():
        simclock("keygen", tmp_path / "key")
        agents = [start_agent(simclock, tmp_path / f"data{host}", tmp_path / "key") for host in range(2)]
        addresses = [agent.stdout.readline().split()[-1].decode() for agent in agents]
        cluster = simclock.scenario_file({"key_file": str(tmp_path / "key"), "hosts": addresses})
        study = simclock.run({"duration": "1s", "guests": {"a": {"run": "true"}}}, seeds="1..2", cluster=cluster).dir
        agents[1].kill()
        agents[1].wait()
    with socket.create_server(("127.0.0.1", int(addresses[1].split(":")[1]))) as silent:
        discarding = Run(simclock, None, ["discard", study, "--yes"])
        with silent.accept()[0] as first:
            while first.recv(4096):
                pass
        ended = lambda: discarding.status is not None
        is_called = lambda: select.select([silent], [], [], 0)[0]
        wait_for(lambda: ended() or is_called(), "its next step")
        assert ended()
