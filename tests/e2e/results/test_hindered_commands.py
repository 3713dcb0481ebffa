"""`files`, `collect` and `discard` on full disks, after an interruption, and without what they look for first."""

import json
import select
import shutil
import socket
from pathlib import Path
from random import Random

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
