"""What is called saved has two sound copies of all that it needs, and is found again from whatever is left."""

import contextlib
import errno
import json
import os
import shutil
import signal

import pytest

from support.disk_faults import DiskFault, rot
from support.harness import Run, live_glob, wait_for
from support.host_folders import folder_of, killed_at_the_gate
from support.talkers import await_saved, talkers


def check_any_host_may_be_lost(rig, run, hosts):
    assert run.summary["copies"] == 2
    for lost in hosts:
        others = rig.cluster_file([host for host in hosts if host != lost])
        again = rig.collect(rig.tool.fresh_path("results"), cluster=others, run=run.summary["run"]).wait()
        assert again.digest == run.digest and again.everything_guests_left() == run.everything_guests_left()


@pytest.mark.parametrize("name", ["checkpoints", "vote"])
def test_logs_outlive_the_manifests_and_the_votes(simclock, make_rig, name):
    rig = make_rig(3)
    with simclock.held_at(2):
        run = rig.start(talkers(cpu="measured"), checkpoint_every="50ms")
        await_saved(run)
        run.process.send_signal(signal.SIGINT)
        run.wait(None)
    for host in rig.hosts:
        rig.kill_agent(host)
        gone = folder_of(rig, host, run) / name
        shutil.rmtree(gone) if gone.is_dir() else gone.unlink()
        rig.start_agent(host)
    logs = [log for host in rig.hosts for log in folder_of(rig, host, run).glob("records/*")]
    resumed = rig.resume(simclock.fresh_path("results"), run=run.summary["run"]).wait(1)
    assert "is gone or damaged" in resumed.summary["reason"] and all(log.exists() for log in logs)
    collected = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait()
    assert collected.summary["saved_until_ns"] >= run.summary["saved_until_ns"] > 0
    assert collected.stdout("g0").startswith(run.stdout("g0"))


@pytest.mark.parametrize("spoil", [os.unlink, lambda file: rot(file, 100)], ids=["removed", "damaged"])
def test_an_older_vote_does_not_hide_what_was_saved_under_lost_ones(simclock, make_rig, spoil):
    rig = make_rig(3)
    with simclock.held_at(2):
        run = rig.start(talkers())
        await_saved(run)
        rig.kill_agent(2)
    run.wait()
    rig.start_agent(2)
    for host in (0, 1):
        spoil(folder_of(rig, host, run) / "vote")
    again = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait()
    assert again.summary["status"] == "completed" and again.digest == run.digest


def test_logs_outlive_every_vote_and_its_spare(simclock):
    run = simclock.run(talkers(1), hosts=2)
    digest = run.digest
    for file in [*run.dir.glob("agents/*/runs/*/vote"), *run.dir.glob("agents/*/runs/*/ledger")]:
        file.unlink()
    shutil.rmtree(run.dir / "records")
    simclock("collect", run.dir)
    assert run.digest == digest


@pytest.mark.parametrize("cpu", ["free", "measured"])
def test_logs_alone_give_all_that_was_saved_and_nothing_more(simclock, make_rig, cpu):
    rig = make_rig(3)
    with simclock.held_at(1) as gate:
        run = rig.start(talkers(cpu=cpu), checkpoint_every="50ms", host_timeout="1h")
        await_saved(run)
        os.kill(rig.workers(1)[0], signal.SIGKILL)
        wait_for(lambda: run.summary["epoch"] > 1, "a recovery")
        gate.move_to(2 * 10**9)
        wait_for(lambda: run.progress[-1]["saved_until_ns"] > 1e9, "more to be saved")
        run.process.kill()
        run.wait(None)
        for host in rig.hosts:
            rig.kill_agent(host)
            rig.start_agent(host)
    with_votes = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait()
    for host in rig.hosts:
        shutil.rmtree(folder_of(rig, host, run) / "checkpoints", ignore_errors=True)
        for name in ["vote", "ledger"]:
            (folder_of(rig, host, run) / name).unlink()
    without = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait()
    without.verify()
    assert without.summary["status"] == "interrupted"
    assert run.progress[-1]["saved_until_ns"] <= without.summary["saved_until_ns"] <= 2e9
    outputs = sorted([each.stdout("g1") for each in (run, with_votes, without)], key=len)
    assert all(outputs[-1].startswith(output) for output in outputs) and outputs[0]


def collected_from_logs_alone(rig, run, hosts):
    for host in list(rig.agents):
        rig.kill_agent(host)
    for host in hosts:
        for name in ["vote", "ledger"]:
            (folder_of(rig, host, run) / name).unlink()
        rig.start_agent(host)
    return rig.collect(rig.tool.fresh_path("results"), run=run.summary["run"]).wait().summary


def test_a_resume_that_has_recorded_nothing_leaves_the_last_ledger_in_the_logs(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1) as gate:
        run = killed_at_the_gate(rig, talkers())
        logs = {
            log: log.read_bytes()
            for host in rig.hosts
            for log in folder_of(rig, host, run).glob(f"records/*{host}.log")
        }
        gate.move_to(0)
        resumed = rig.resume(run.dir)
        wait_for(lambda: all(log.read_bytes() != before for log, before in logs.items()), "the old logs to be cut")
        resumed.process.kill()
        resumed.wait(None)
    assert collected_from_logs_alone(rig, run, rig.hosts)["saved_until_ns"] == 1e9


def test_so_does_a_new_run_that_has_recorded_nothing(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1) as gate:
        run = killed_at_the_gate(rig, talkers())
        old = run.summary["run"]
        gate.move_to(0)
        resumed = rig.resume(run.dir, as_new_run=True)
        wait_for(lambda: run.summary["run"] != old, "the new id")
        resumed.process.kill()
        resumed.wait(None)
    assert collected_from_logs_alone(rig, run, rig.hosts)["saved_until_ns"] == 1e9


def test_the_copy_of_a_log_alone_gives_all_that_was_saved(simclock, make_rig):
    rig = make_rig(2)
    scenario = talkers()
    del scenario["guests"]["g1"]
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, scenario)
    assert collected_from_logs_alone(rig, run, [1])["saved_until_ns"] == 1e9


@pytest.mark.parametrize("hosts", [[0], [1], [0, 1]])
@pytest.mark.parametrize("has_ended", [False, True])
def test_logs_alone_give_all_that_was_saved_after_a_power_cut(simclock, watched_rig, has_ended, hosts):
    rig = watched_rig(2, sync_microseconds=0)
    with simclock.held_at(9 if has_ended else 1):
        run = rig.start(talkers(2)).wait() if has_ended else killed_at_the_gate(rig, talkers())
    for host in rig.hosts:
        rig.kill_agent(host)
        rig.drop_unsynced(host, rig.data(host))
    summary = collected_from_logs_alone(rig, run, hosts)
    assert (summary["saved_until_ns"], summary["ended"]) == (2e9 if has_ended else 1e9, has_ended)


def test_the_logs_of_a_finished_run_say_how_it_ended(simclock, make_rig):
    rig = make_rig(2)
    run = rig.start({"duration": "1s", "guests": {"a": {"run": "sh -c 'echo kept >own; exit 3'"}}}).wait(1)
    for host in rig.hosts:
        (folder_of(rig, host, run) / "ledger").unlink()
        rot(folder_of(rig, host, run) / "vote", 30)
    again = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait(None)
    assert [again.summary[key] for key in ("ended", "reason", "digest")] == [True, run.summary["reason"], run.digest]
    assert (again.files("a") / "own").read_text() == "kept\n"


def link_as_a_backup(folder, backup):
    """As `cp -al` does, of the files that stay for long enough."""
    for file in live_glob(folder, "**"):
        with contextlib.suppress(FileNotFoundError):
            if file.is_file():
                (backup / file.relative_to(folder)).parent.mkdir(parents=True, exist_ok=True)
                os.link(file, backup / file.relative_to(folder))
    return backup


def test_a_backup_by_hard_links_neither_disturbs_a_live_run_nor_follows_it(simclock):
    (simclock.folder / "data").write_bytes(os.urandom(1 << 20))
    scenario = talkers(files=["data"])
    with simclock.held_at(1) as gate:
        run = simclock.start(scenario, hosts=2, checkpoint_every="1h", host_timeout="1h")
        backups = {}
        for second in [1, 2]:
            gate.move_to(second * 10**9)
            wait_for(lambda: any(line["saved_until_ns"] == second * 1e9 for line in run.progress), "the gate")
            shutil.rmtree(link_as_a_backup(run.dir / "agents", simclock.fresh_path("brief")))
            backup = link_as_a_backup(run.dir / "agents", simclock.fresh_path("backup"))
            backups |= {log: log.read_bytes() for log in backup.glob("*/runs/*/records/*.log")}
    assert run.wait().summary["recoveries"] == [] and run.summary["copies"] == 2
    assert len(backups) == 8 and [log for log, before in backups.items() if log.read_bytes() != before] == []
    shutil.rmtree(run.dir / "records")
    simclock("collect", run.dir)
    assert run.summary["copies"] == 2 and run.digest == simclock.run(scenario, hosts=2).digest


def test_collect_reads_the_logs_of_a_host_that_cannot_read_its_vote(simclock, make_rig):
    rig = make_rig(2)
    run = rig.start(talkers(1)).wait()
    shutil.rmtree(folder_of(rig, 0, run) / "records")
    fault = DiskFault(simclock).restart_agent(rig, 1).begin("read", "*/vote", errno.EIO)
    simclock.expects_repairs = True
    again = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait()
    assert fault.has_struck and again.digest == run.digest


@pytest.mark.parametrize("pattern", ["records/*-host0.log", "sent/*", "setup"])
def test_collect_counts_no_copy_that_has_rotted(simclock, pattern):
    (simclock.folder / "data").write_bytes(os.urandom(1 << 20))
    run = simclock.run(talkers(1, files=["data"]), hosts=2)
    simclock("collect", run.dir)
    assert run.summary["copies"] == 2
    [file] = run.dir.glob(f"agents/host1/runs/*/{pattern}")
    damaged = bytearray(sound := file.read_bytes())
    damaged[100] ^= 1
    file.unlink()  # Local agents may share it.
    file.write_bytes(damaged)
    simclock.expects_repairs = True
    assert "has been made again on host1" in simclock("collect", run.dir).stderr
    assert run.summary["copies"] == 2 and file.read_bytes() == sound
    file.unlink()
    file.write_bytes(damaged)
    # A host without a ledger takes no new copy.
    file.parents[pattern.count("/")].joinpath("vote").unlink()
    assert "warning: only host0 still has" in simclock("collect", run.dir).stderr
    assert run.summary["copies"] == 1 and any("only host0 still has" in warning for warning in run.warnings)


def test_a_damaged_file_of_an_earlier_run_is_not_borrowed(simclock, make_rig):
    (simclock.folder / "data").write_bytes(os.urandom(1 << 20))
    scenario = {"duration": "1s", "guests": {"a": {"host": 0, "files": ["data"], "run": "true"}}}
    rig = make_rig(2)
    rot(*folder_of(rig, 1, rig.start(scenario).wait()).glob("sent/*"), 0)
    run = rig.start(scenario).wait()
    (simclock.folder / "data").unlink()
    check_any_host_may_be_lost(rig, run, rig.hosts)


def test_collect_gives_all_the_rest_when_a_sent_file_is_lost(simclock, make_rig):
    (simclock.folder / "data").write_bytes(os.urandom(1 << 20))
    rig = make_rig(2)
    run = rig.start({"duration": "1s", "guests": {"a": {"files": ["data"], "run": "sh -c 'echo kept | tee own'"}}})
    run.wait()
    (simclock.folder / "data").unlink()
    for host in rig.hosts:
        rot(*folder_of(rig, host, run).glob("sent/*"), 0)
        shutil.rmtree(folder_of(rig, host, run) / "parity/large")
    again = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait(1)
    assert "data" in again.said and not (again.files("a") / "data").exists()
    assert again.stdout("a") == (again.files("a") / "own").read_text() == "kept\n" and again.digest == run.digest


def test_one_silence_of_the_only_host_with_the_sent_files_loses_none(simclock, make_rig):
    rig = make_rig(2)
    (tables := simclock.folder / "tables").mkdir()
    for name in "abc":
        (tables / name).write_bytes(os.urandom(300_000))
    run = rig.start({"duration": "1s", "guests": {"a": {"files": ["tables"], "run": "true"}}}).wait()
    shutil.rmtree(tables)
    shutil.rmtree(folder_of(rig, 1, run) / "sent")
    fault = DiskFault(simclock).restart_agent(rig, 0).begin("read", "*/sent/*", times=1)
    simclock.expects_repairs = True
    again = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait()
    assert fault.has_struck and again.everything_guests_left() == run.everything_guests_left()


@pytest.mark.parametrize("pattern", ["sent/*", "setup"])
def test_rot_in_the_scenarios_files_is_found_before_the_end_is_saved(simclock, make_rig, pattern):
    (simclock.folder / "data").write_bytes(os.urandom(1 << 20))
    rig = make_rig(3)
    with simclock.held_at(2):
        run = rig.start(talkers(files=["data"]))
        await_saved(run)
        rot(*folder_of(rig, 2, run).glob(pattern), 100)
    (simclock.folder / "data").unlink()
    assert "is gone or damaged" in run.wait().summary["recoveries"][0]["cause"]
    check_any_host_may_be_lost(rig, run, [0, 1])


def test_a_log_that_a_rehearsal_began_is_read_again(simclock, make_rig):
    rig = make_rig(4)
    scenario = talkers()
    scenario["guests"] = {"g": {**scenario["guests"]["g0"], "count": 4}}
    del scenario["guests"]["g"]["host"]
    with simclock.held_at(2):
        run = rig.start(scenario, host_timeout="3s", checkpoint_every="1h")
        wait_for(lambda: any(line["saved_until_ns"] >= 1e9 for line in run.progress), "a second to be saved")
        rig.pause(3)
        pattern = "records/000002-*-host0.log"  # Of equal hosts, the first stands in.
        [log] = wait_for(lambda: live_glob(folder_of(rig, 0, run), pattern), "a rehearsal")
        wait_for(lambda: run.summary["epoch"] > 1 and log.stat().st_size > 200, "the recovery")
        rig.kill_agent(3)
        rot(log, 100)
    assert any("host0: its copy of records/" in each["cause"] for each in run.wait().summary["recoveries"])
    # The damaged copy may outlast the run as a third one. `collect` then mends it, so the other two are counted first.
    copies = [[copy.read_bytes() for copy in folder_of(rig, host, run).glob(pattern)] for host in (0, 1, 2)]
    is_left_damaged = bool(copies[0]) and copies[0] not in copies[1:]
    assert not is_left_damaged or copies[1] == copies[2] != []
    check_any_host_may_be_lost(rig, run, [0, 1, 2])
    repair = f"a copy of records/{log.name} was lost or damaged, and has been made again on host0"
    assert simclock.unexpected_repairs() in ([], [repair] * is_left_damaged)
    simclock.expects_repairs = True


def test_a_pack_that_rots_on_one_of_two_hosts_is_taken_from_the_other(simclock, make_rig):
    rig = make_rig(2)
    hold = "import os, time; kept = os.urandom(8 << 20); time.sleep(3); print(hash(kept))"
    scenario = talkers()
    scenario["guests"]["big"] = {"host": 0, "run": ["python3", "-c", hold]}
    with simclock.held_at(2):
        # No patrol comes first.
        run = rig.start(scenario, checkpoint_every="50ms", host_timeout="200s")
        wait_for(lambda: any(line["checkpoint_ns"] == 2e9 for line in run.progress), "a checkpoint at the gate")
        pack = max(live_glob(folder_of(rig, 0, run), "checkpoints/*/pack-*"), key=size_of)
        rot(pack, size_of(pack) // 2)
        os.kill(rig.workers(1)[0], signal.SIGKILL)
    assert len(run.wait().summary["recoveries"]) == 1 and run.summary["copies"] == 2


def size_of(file):
    try:
        return file.stat().st_size
    except FileNotFoundError:  # It has been pruned.
        return 0


def test_a_pack_that_is_damaged_before_its_agent_reads_it_is_not_committed(simclock, make_rig):
    rig = make_rig(3)
    scenario = talkers()
    for guest in scenario["guests"].values():
        del guest["host"]
    scenario["guests"]["g2"] = scenario["guests"]["g0"]
    fault = DiskFault(simclock).restart_agent(rig, 1).begin("read", "*/pack-*")
    with simclock.held_at(2):
        run = rig.start(scenario, checkpoint_every="50ms", host_timeout="200s")
        [(_, own), *_] = wait_for(lambda: fault.calls, "a pack to be read")
        rot(rig.data(1) / own.split("/data/")[1], 50)
        fault.end()
        wait_for(lambda: "lost host1" in run.said, "host1 to be left out", patience=60)
    assert "was damaged as it was written" in run.wait().summary["recoveries"][0]["cause"]


def test_a_collect_that_was_cut_short_is_finished_by_the_next(simclock, make_rig):
    rig = make_rig(2)
    run = rig.start(talkers(1)).wait()
    out = simclock.fresh_path("results")
    fault = DiskFault(simclock).begin("write", "*.tape")
    words = ["collect", out, "--cluster", rig.file, "--run", run.summary["run"]]
    first = Run(simclock, out, words, [*rig._inside(0), *fault.wrapper])
    wait_for(lambda: fault.has_struck or first.status is not None, "a tape")
    first.process.kill()
    first.wait(-signal.SIGKILL)
    assert rig.collect(out, run=run.summary["run"]).wait().digest == run.digest
    guests = [json.loads((folder / "usage.json").read_text())["guests"] for folder in (out, run.dir)]
    assert guests[0] == guests[1] != []
