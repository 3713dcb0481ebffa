"""A call on a host's disk that fails or hangs loses nothing, and is taken for nothing else."""

import errno
import os
import signal
import subprocess

import pytest

from support.disk_faults import DiskFault
from support.harness import Run, wait_for
from support.talkers import await_saved, talkers


@pytest.mark.parametrize("call, error", [("open", errno.EMFILE), ("read", errno.EIO)])
def test_a_failure_to_read_the_vote_on_every_host_loses_nothing(simclock, make_rig, call, error):
    rig = make_rig(3)
    faults = [DiskFault(simclock).restart_agent(rig, host) for host in rig.hosts]
    done = rig.start(talkers(1)).wait()
    for fault in faults:
        fault.begin(call, "*/vote", error)
    words = dict(run=done.summary["run"])
    refused = rig.collect(simclock.fresh_path("results"), **words).wait(None)
    assert refused.status != 0 and all(fault.has_struck for fault in faults)
    assert os.strerror(error) in refused.said
    for fault in faults:
        fault.end()
    assert rig.collect(simclock.fresh_path("results"), **words).wait().digest == done.digest


def test_a_summary_that_cannot_be_looked_at_is_not_replaced(simclock):
    done = simclock.run(talkers(1), hosts=2)
    before = done.summary
    fault = DiskFault(simclock).begin("stat", "*/summary.json", errno.EIO)
    resumed = Run(simclock, done.dir, ["resume", done.dir, "--run", before["run"]], fault.wrapper).wait(1)
    assert "Input/output error" in resumed.said and done.summary == before


@pytest.mark.parametrize("name", ["manifest.json", "origins.json"])
def test_a_list_of_records_that_cannot_be_read_is_not_taken_for_lost(simclock, name):
    done = simclock.run(talkers(1), hosts=2)
    fault = DiskFault(simclock).begin("read", f"*/records/{name}", errno.EIO, times=1)
    said = Run(simclock, done.dir, ["collect", done.dir], fault.wrapper).wait(1).said
    assert f"{name}: Input/output error" in said
    done.verify()


def test_collect_passes_over_a_host_whose_reads_hang(simclock, make_rig):
    rig = make_rig(2)
    done = rig.start(talkers(1)).wait()
    fault = DiskFault(simclock).restart_agent(rig, 0).begin("read", "*.log")
    again = rig.collect(simclock.fresh_path("results"), run=done.summary["run"]).wait(timeout=50)
    assert fault.has_struck and again.digest == done.digest


@pytest.mark.parametrize(
    "host, call, pattern", [(2, "read", "*.log"), (2, "write", "*.log*"), (1, "write", "*-host1.log")]
)
def test_a_host_whose_reads_or_writes_hang_is_left_out(simclock, make_rig, host, call, pattern):
    rig = make_rig(3)
    scenario = talkers()
    if host == 1:  # Its guest must be able to move.
        del scenario["guests"]["g1"]["host"]
    fault = DiskFault(simclock).restart_agent(rig, host).begin(call, pattern)
    run = rig.start(scenario, host_timeout="1s").wait(timeout=120)
    assert fault.has_struck and run.summary["copies"] == 2
    assert any(f"host{host}: its disk" in each["cause"] for each in run.summary["recoveries"])


def test_a_sent_file_whose_sync_failed_is_synced_before_it_counts(simclock, make_rig):
    (simclock.folder / "data").write_bytes(os.urandom(1 << 20))
    rig = make_rig(3)
    fault = DiskFault(simclock).restart_agent(rig, 2).begin("sync", "*/sent/*", errno.EIO, times=1)
    with simclock.held_at(2):
        run = rig.start(talkers(files=["data"]), host_timeout="1s")
        wait_for(lambda: fault.has_struck and "host2 is back" in run.said or run.status is not None, "host2")
        assert [what for what, _ in fault.calls] == ["hit", "passed"]
    run.wait()


def test_a_data_folder_needs_no_hard_links(simclock, make_rig):
    data = os.urandom(1 << 20)
    (simclock.folder / "data").write_bytes(data)
    rig = make_rig(2)
    faults = [DiskFault(simclock).restart_agent(rig, host).begin("link", "*", errno.EPERM) for host in rig.hosts]
    scenario = {"duration": "1s", "guests": {"a": {"count": 2, "files": ["data"], "run": "cp data copy"}}}
    for _ in range(2):
        assert (rig.start(scenario).wait().files("a0") / "copy").read_bytes() == data
    assert all(fault.has_struck for fault in faults)


def test_a_new_run_finds_the_old_ones_sent_file_without_hard_links(simclock, make_rig):
    data = os.urandom(1 << 20)
    (simclock.folder / "data").write_bytes(data)
    rig = make_rig(2)
    for host in rig.hosts:
        DiskFault(simclock).restart_agent(rig, host).begin("link", "*", errno.EPERM)
    with simclock.held_at(1):
        run = rig.start(talkers(2, files=["data"]))
        await_saved(run)
        run.process.send_signal(signal.SIGINT)
        run.wait(None)
    (simclock.folder / "data").unlink()
    assert (rig.resume(run.dir, as_new_run=True).wait().files("g0") / "data").read_bytes() == data


def test_a_disk_that_fills_while_a_file_is_sent_names_the_file(simclock, make_rig):
    (simclock.folder / "big.bin").write_bytes(os.urandom(1 << 20))
    rig = make_rig(1)
    DiskFault(simclock).restart_agent(rig, 0).begin("write", "*/sent/*", errno.ENOSPC)
    run = rig.start({"duration": "1s", "guests": {"a": {"files": ["big.bin"], "run": "true"}}}).wait(None)
    assert run.status != 0 and "big.bin" in run.said and "No space left" in run.said


def test_every_file_of_the_results_is_synced_before_the_last_summary(simclock):
    fault = DiskFault(simclock).begin("sync", "*.json*", errno.EIO, times=0)
    out = simclock.fresh_path("results")
    Run(simclock, out, ["run", simclock.scenario_file(talkers(1)), "--hosts", "2", "--out", out], fault.wrapper).wait()
    names = [os.path.basename(path).removesuffix(".partial") for _, path in fault.calls]
    assert names[-1] == "summary.json" and {"hosts.json", "progress.jsonl", "usage.json"} <= set(names)


@pytest.mark.parametrize("command", ["run", "study", "agent"])
def test_a_folder_from_a_try_that_failed_is_synced_into_those_above_it(simclock, command):
    folder = simclock.folder / "outer/inner/mine"
    folder.mkdir(parents=True)
    fault = DiskFault(simclock).begin("sync", "*", errno.EIO, times=0)
    if command == "agent":
        simclock("keygen", simclock.folder / "key")
        words = ["agent", "--listen", "127.0.0.1:0", "--key-file", simclock.folder / "key", "--data", folder]
        agent = Run(simclock, folder, words, fault.wrapper)
        wait_for(lambda: agent.status is not None or (folder / "runs").exists(), "the agent's folder")
    else:
        seeds = ["--seeds", "1..2"] if command == "study" else []
        Run(
            simclock,
            folder,
            ["run", simclock.scenario_file(talkers(1)), "--hosts", "2", "--out", folder, *seeds],
            fault.wrapper,
        ).wait()
    assert {str(above) for above in folder.parents[:3]} <= {path for _, path in fault.calls}


def test_zeros_from_a_power_loss_bar_no_command(simclock):
    with simclock.held_at(2):
        run = simclock.start(talkers(), hosts=2)
        await_saved(run)
        wait_for(lambda: len(run.progress) > 8, "some lines")
        run.process.send_signal(signal.SIGINT)
        run.wait(None)
    with (run.dir / "progress.jsonl").open("r+b") as file:
        file.seek(20)
        file.write(bytes(500))
    (run.dir / "hosts.json").write_bytes(bytes(300))
    assert "interrupted" in simclock("status", run.dir, status=None).stdout
    simclock("collect", run.dir)
    assert simclock.start_resume(run.dir).wait().summary["status"] == "completed"
    assert b"\0" not in (run.dir / "progress.jsonl").read_bytes()


@pytest.mark.parametrize("fault", ["write fails", "disk is detached", "sent file goes"])
def test_a_disk_that_fails_as_the_first_workers_start_does_not_refuse_the_run(simclock, make_rig, fault):
    (simclock.folder / "data").write_bytes(os.urandom(1 << 20))
    rig = make_rig(3)
    disk = DiskFault(simclock).restart_agent(rig, 1)
    error = {"write fails": errno.EIO, "disk is detached": errno.ENXIO}.get(fault)
    disk.begin("write", "*/bundle/*", error, 1) if error else disk.begin("stat", "*/bundle")
    scenario = talkers(1, files=["data"])
    for guest in scenario["guests"].values():
        del guest["host"]
    scenario["guests"]["g2"] = scenario["guests"]["g0"]
    run = rig.start(scenario, host_timeout="200s")
    wait_for(lambda: disk.has_struck, "the scenario's files to be unpacked")
    if fault == "sent file goes":
        next(rig.data(1).glob("runs/*/sent/*")).unlink()
        disk.end()
    assert run.wait().summary["recoveries"][0]["lost"] == "host1"


def test_a_host_that_is_slow_to_store_the_runs_first_files_keeps_them(simclock, make_rig):
    rig = make_rig(2)
    fault = DiskFault(simclock).restart_agent(rig, 1).begin("sync", "*/founder*")
    run = rig.start(talkers(1), host_timeout="1h")
    wait_for(lambda: fault.has_struck and list(rig.data(1).glob("runs/*/vote")), "its first promise")
    fault.end()
    assert run.wait().summary["recoveries"] == [] and run.summary["copies"] == 2


def crashed_in_a_later_epoch(simclock, rig, epochs):
    with simclock.held_at(0) as gate:
        run = rig.start(talkers(), checkpoint_every="50ms", host_timeout="1h")
        for epoch in range(1, epochs + 1):
            if epoch > 1:
                os.kill(rig.workers(1)[0], signal.SIGKILL)
                wait_for(lambda: run.summary["epoch"] >= epoch, "a recovery")
            gate.move_to(epoch * 3 * 10**8)
            wait_for(lambda: any(line["checkpoint_ns"] == gate.nanoseconds for line in run.progress), "the gate")
        run.process.kill()
        return run.wait(None)


def test_a_host_that_gives_no_log_is_asked_last_for_the_others(simclock, make_rig):
    rig = make_rig(2)
    run = crashed_in_a_later_epoch(simclock, rig, 4)
    fault = DiskFault(simclock).restart_agent(rig, 0).begin("open", "*.log", errno.EMFILE)
    again = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait()
    assert again.summary["saved_until_ns"] >= run.progress[-1]["saved_until_ns"]
    later = [path for _, path in fault.calls if "/000001-" not in path]
    # It reads each once, when the copies are counted.
    assert len(later) == len(set(later)) > 0


def test_resume_waits_for_hosts_that_fall_silent_while_it_reads_their_logs(simclock, make_rig):
    rig = make_rig(2)
    run = crashed_in_a_later_epoch(simclock, rig, 2)
    out = simclock.fresh_path("results")
    fault = DiskFault(simclock).begin("open", "*/origins.json.partial")
    words = ["resume", out, "--cluster", rig.file, "--run", run.summary["run"], "--host-timeout", "3s"]
    resumed = Run(simclock, out, words, [*rig._inside(0), *fault.wrapper])
    wait_for(lambda: fault.has_struck, "the reading to begin")
    for host in rig.hosts:
        rig.pause(host)
    fault.end()
    with pytest.raises(subprocess.TimeoutExpired):
        resumed.process.wait(8)  # A timeout for each host, and some more.
    for host in rig.hosts:
        rig.unpause(host)
    assert resumed.wait().digest == simclock.run(talkers(), hosts=2).digest
