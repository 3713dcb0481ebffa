"""Mishaps round a run that must cost it little or nothing."""

import contextlib
import json
import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import time
from pathlib import Path

import pytest

from support.disk_faults import DiskFault
from support.harness import BUILD, Run, children_of, wait_for
from support.mishaps import ENDLESS, SHORT, TICKERS, killed, saved
from support.rig import PORT


def test_an_agent_outlives_a_worker_that_a_real_time_signal_kills(simclock):
    with simclock.held_at(2):
        run = saved(simclock.start(SHORT, hosts=3, cores=1, placement="spread"))
        os.kill(children_of(next(host["pid"] for host in run.hosts if host["guests"]))[0], signal.SIGRTMIN + 3)
        wait_for(lambda: run.summary["recoveries"], "a recovery")
    assert f"was killed by signal {signal.SIGRTMIN + 3}" in run.wait().summary["recoveries"][0]["cause"]


def test_closed_standard_streams_are_given_to_no_file_or_connection(simclock):
    out = simclock.fresh_path("results")
    words = ["run", simclock.scenario_file(SHORT), "--hosts", "2", "--out", out]
    with simclock.held_at(2):
        run = saved(Run(simclock, out, words, ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]))
        assert {os.readlink(f"/proc/{run.process.pid}/fd/{stream}") for stream in range(3)} == {"/dev/null"}
    assert run.wait().summary["recoveries"] == []


def test_a_crash_is_reported_though_a_mapped_path_cannot_be_looked_up_on_the_host(simclock):
    loop = simclock.folder / "loop"
    loop.symlink_to("loop")
    program = f"""
import mmap, os
os.makedirs("{loop}")
file = open("{loop}/index", "w+b")
file.truncate(8192)
view = mmap.mmap(file.fileno(), 8192, access=mmap.ACCESS_COPY)
os.abort()"""
    guest = {"run": ["/usr/bin/python3", "-Sc", program], "mounts": {str(simclock.folder): {"empty": True}}}
    run = simclock.run({"duration": "9s", "guests": {"a": guest}}, status=1)
    assert run.summary["ended"] and "SIGABRT" in run.summary["reason"] and "#0" in run.summary["reason"]


def test_idle_strangers_do_not_shut_out_those_with_the_key(simclock):
    simclock("keygen", "key")
    words = ["agent", "--listen", "127.0.0.1:0", "--data", "data", "--key-file", "key"]
    port = int(simclock.spawn(words, stdout=subprocess.PIPE).stdout.readline().rsplit(b":", 1)[1])
    cluster = simclock.scenario_file({"key_file": "key", "hosts": [f"127.0.0.1:{port}"]})
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    idle = [socket.create_connection(("127.0.0.1", port)) for _ in range(1100)]
    try:
        simclock.run(SHORT, cluster=cluster)
    finally:
        for each in idle:
            each.close()


def test_an_agent_that_is_listed_twice_for_resume_stays_one_host(make_rig):
    rig = make_rig(2)
    with rig.tool.held_at(2):
        run = killed(saved(rig.start(SHORT)))
        rig.kill_agent(1)
        names = [f"{rig.address(0)}:{PORT}", f"[::ffff:{rig.address(0)}]:{PORT}"]
        calls = DiskFault(rig.tool).restart_agent(rig, 0).begin("open", "*/setup", times=0)
        resumed = rig.resume(run.dir, cluster=rig.tool.scenario_file({"key_file": str(rig.key), "hosts": names}))
        wait_for(lambda: resumed.status is not None or len(calls.calls) > 10 or "is back" in resumed.said, "calls")
        assert "is back" not in resumed.said
    assert resumed.wait().summary["copies"] == 1
    assert any("host1" in warning and "left out" in warning for warning in resumed.warnings)


def test_collect_shows_nothing_of_a_ledger_that_only_one_host_has(make_rig):
    rig = make_rig(3)
    faults = [DiskFault(rig.tool).restart_agent(rig, host) for host in (0, 1)]
    scenario = {**ENDLESS, "guests": {"a": {**TICKERS["a"], "cpu": "measured"}}}
    run = saved(rig.start(scenario, checkpoint_every="300ms", host_timeout="1h"))
    name = run.summary["run"]
    for fault in faults:
        fault.begin("sync", "*/checkpoints/*/*manifest*")
    wait_for(lambda: all(fault.has_struck for fault in faults), "a checkpoint's ledger")
    instant = max(int(re.search(r"-(\d{19})/", fault.calls[-1][1])[1]) for fault in faults)
    vote = rig.data(2) / "runs" / name / "vote"
    wait_for(lambda: instant.to_bytes(8, "little") in vote.read_bytes(), "the third host to accept it")
    killed(run)
    for host in rig.hosts:
        rig.kill_agent(host)
    rig.mend()
    with_all = rig.collect(run.dir).wait().summary["saved_until_ns"]
    rig.kill_agent(2)
    assert rig.collect(rig.tool.fresh_path("collected"), run=name).wait().summary["saved_until_ns"] == with_all


def test_a_resume_that_reaches_no_host_leaves_a_folder_that_verifies(make_rig):
    rig = make_rig(2)
    with rig.tool.held_at(2):
        run = saved(rig.start(SHORT))
        killed(run)
    # As its coordinator leaves it, if that dies before the first summary that has figures.
    (run.dir / "summary.json").write_text(json.dumps({**run.summary, "digest": "", "saved_until_ns": 0}))
    for host in rig.hosts:
        rig.kill_agent(host)
    assert "no majority" in rig.resume(run.dir).wait(status=1).said
    run.verify()


def test_a_host_whose_disk_hangs_ends_its_workers_once_it_is_left_out(make_rig):
    rig = make_rig(3)
    fault = DiskFault(rig.tool).restart_agent(rig, 1)
    run = saved(rig.start({**ENDLESS, "guests": {"a": {**TICKERS["a"], "host": 1}}}, host_timeout="2s"))
    assert rig.workers(1)
    fault.begin("sync", "*/vote*")
    wait_for(lambda: "lost host1" in run.said, "the host to be left out")
    wait_for(lambda: not rig.workers(1), "its workers to end", patience=60)


def test_workers_end_with_their_command_though_the_disk_hangs_as_a_checkpoint_begins(make_rig):
    rig = make_rig(3)
    fault = DiskFault(rig.tool).restart_agent(rig, 1).begin("mkdir", "*/checkpoints*")
    scenario = {**ENDLESS, "guests": {"a": {**TICKERS["a"], "host": 1}}}
    run = rig.start(scenario, checkpoint_every="300ms", host_timeout="1h")
    wait_for(lambda: fault.has_struck, "a checkpoint")
    [worker] = rig.workers(1)
    killed(run)
    # The thread that would reap it is the one that waits for the disk.
    wait_for(lambda: "(zombie)" in Path(f"/proc/{worker}/status").read_text(), "it to end", patience=60)


@pytest.mark.parametrize("runners", [1, 2])
@pytest.mark.parametrize("period", ["0.1", "600"])
def test_a_silent_host_without_guests_stops_the_clock_at_once(simclock, make_rig, runners, period):
    rig = make_rig(3)
    ticker = {"run": ["sh", "-c", f"while sleep {period}; do date; done"], "expect": "running"}
    guests = {f"a{host}": {**ticker, "host": host} for host in range(runners)}
    scenario = {"duration": f"{float(period) * 50}s", "guests": guests}
    with simclock.held_at(2):
        run = rig.start(scenario, host_timeout="1h")
        wait_for(lambda: any(line["virtual_ns"] >= 2e9 for line in run.progress), "the gate")
        rig.pause(2)
        threads = Path(f"/proc/{rig.agents[2].pid}/task")
        wait_for(lambda: all("(stopped)" in file.read_text() for file in threads.glob("*/status")), "the pause")
    lines = len(run.progress)
    wait_for(lambda: len(run.progress) > lines + 10, "ten more reports")
    assert run.progress[-1]["virtual_ns"] <= 2.1e9
    rig.unpause(2)
    assert run.wait().summary["recoveries"] == []
    assert run.digest == simclock.run(scenario, hosts=runners).digest


@pytest.mark.parametrize("returns_at", ["a checkpoint", "a recovery"])
def test_a_host_whose_workers_keep_dying_does_not_end_the_run_by_returning(simclock, make_rig, returns_at):
    rig = make_rig(5)
    scenario = {"duration": "4s", "guests": {"a": {**TICKERS["a"], "count": 5, "host": "{{index}}"}}}
    killed_workers = []

    def until(condition, what):
        wait_for(lambda: run.status is not None or condition(), what)
        assert run.status is None, run.said

    def new_workers():
        with contextlib.suppress(OSError):
            names = {pid: Path(f"/proc/{pid}/comm").read_text() for pid in rig.workers(0) if pid not in killed_workers}
            return [pid for pid, name in names.items() if name == "simclock-worker\n"]

    def kill_worker():
        until(lambda: run.progress[-1]["checkpoint_ns"] == gate.nanoseconds, "the checkpoint")
        killed_workers.append(wait_for(new_workers, "a worker")[0])
        os.kill(killed_workers[-1], signal.SIGKILL)

    with simclock.held_at(3) as gate:
        run = rig.start(scenario, checkpoint_every="1h", host_timeout="1h")
        until(lambda: any(line["saved_until_ns"] == 3e9 for line in run.progress), "the gate")
        run.process.kill()
        run.wait(status=None)
        # All that follows is a repeat, so nothing more is shown.
        gate.move_to(10**9)
        run = rig.resume(run.dir, checkpoint_every="100ms")
        for _ in range(3):
            kill_worker()
        until(lambda: "host0 is back" in run.said, "its return")
        if returns_at == "a checkpoint":
            gate.move_to(2 * 10**9)
        else:
            rig.kill_agent(4)
        kill_worker()
    assert run.wait().digest == simclock.run(scenario, hosts=5).digest


FLOOD_PACKETS = 30000


def flood(after, source="/dev/zero", **receiver):
    """Host1 sends host0 far more than its sockets and rings hold, in the 80 ms for which host0 need not look."""
    send = f"sleep {after}; dd if={source} bs=1400 count={FLOOD_PACKETS} >/dev/udp/receiver/9"
    spin = f"sleep {after}; exec awk 'BEGIN {{ for (;;) x++ }}'"
    guests = {
        "receiver": {"at": "a", "host": 0, "run": ["sh", "-c", spin], "expect": "running", **receiver},
        "sender": {"at": "b", "host": 1, "cpu": "free", "run": ["bash", "-c", send], "expect": "any"},
    }
    network = {"routers": ["a", "b"], "links": [{"between": ["a", "b"], "latency": "80ms"}]}
    return {"duration": f"{after + 0.2}s", "network": network, "guests": guests}


def test_a_worker_that_computes_while_packets_pour_in_is_not_taken_for_a_cut(make_rig):
    """Linux breaks a link whose window stays closed for a timeout, so the busy host must read all that it is sent.

    Those 80 ms would take it many minutes, so the test does not wait for their end. A link might compress zeros.
    """
    rig = make_rig(2)
    run = rig.start(flood(1, "/dev/urandom", cpu={"speed": 1000}), host_timeout="1h", stuck_timeout="1h")
    wait_for(lambda: run.status is not None or rig.most_read(0, 1) >= 1400 * FLOOD_PACKETS, "the flood to be read")
    lines = len(run.progress)
    wait_for(lambda: run.status is not None or len(run.progress) > lines + 1, "a fresh report")
    assert run.status is None and run.summary["recoveries"] == [], run.said
    assert run.progress[-1]["virtual_ns"] < 1.08e9, "it was read only when the worker had finished"


def test_packets_that_wait_for_a_busy_worker_arrive_as_on_one_host(simclock, make_rig):
    scenario = flood(1, cpu={"speed": 3})
    run = make_rig(2).start(scenario, host_timeout="1h").wait()
    for guest in scenario["guests"].values():
        del guest["host"]
    assert run.digest == simclock.run(scenario).digest and run.summary["packets"]["delivered"] >= FLOOD_PACKETS


def test_nothing_is_sent_to_a_host_that_is_slow_to_start_its_workers(simclock, make_rig):
    """Nobody reads its links yet, so their windows would close."""
    rig = make_rig(2)
    fault = DiskFault(simclock).restart_agent(rig, 0).begin("mkdir", "*/scratch/*")
    run = rig.start(flood(0, run="sleep 9"), host_timeout="1h")
    wait_for(lambda: fault.has_struck and rig.workers(1), "the other host's workers")
    time.sleep(2)  # How slow it is.
    assert not any(line["packets"] for line in run.progress)
    fault.end()
    assert run.wait().summary["packets"]["delivered"] >= FLOOD_PACKETS


def test_collect_waits_for_a_silent_host_once_and_not_for_each_file(make_rig):
    rig = make_rig(3)
    tables = rig.tool.folder / "tables"
    tables.mkdir()
    for index in range(60):
        (tables / str(index)).write_bytes(os.urandom(300_000))
    run = rig.start({"duration": "1s", "guests": {"a": {"files": ["tables"], "run": "true"}}}).wait()
    shutil.rmtree(tables)
    rig.pause(0)
    # A wait for each would take 300 s.
    collected = rig.collect(rig.tool.fresh_path("collected"), run=run.summary["run"]).wait(timeout=120)
    assert collected.everything_guests_left() == run.everything_guests_left()


@pytest.fixture
def other_decoder(simclock):
    """A wrapper for an agent whose libZydis is another file."""
    libraries = subprocess.check_output(["ldd", BUILD / "bin/simclock-worker"], text=True)
    name, path = re.search(r"(libZydis\S*) => (\S+)", libraries).groups()
    folder = simclock.fresh_path("lib")
    folder.mkdir()
    with open(shutil.copy(path, folder / name), "ab") as copy:
        copy.write(b"\0")
    return ["env", f"LD_LIBRARY_PATH={folder}"]


def test_a_host_that_could_give_other_results_never_gets_guests(make_rig, other_decoder):
    rig = make_rig(3)
    with rig.tool.held_at(2):
        run = killed(saved(rig.start(SHORT)))
    rig.kill_agent(0)
    rig.start_agent(0, other_decoder)
    for each in [rig.start(SHORT).wait(), rig.resume(run.dir).wait()]:
        [said] = [warning for warning in each.warnings if "libZydis" in warning]
        assert re.findall(r"host\d", said) == ["host0"]
        assert (each.hosts[0]["state"], each.hosts[0]["guests"]) == ("member", 0)


def test_a_run_keeps_to_the_kind_of_host_that_it_began_on(make_rig, other_decoder):
    def change_kind(host):
        rig.kill_agent(host)
        rig.start_agent(host, other_decoder)

    rig = make_rig(3)
    with rig.tool.held_at(2):
        run = killed(saved(rig.start(SHORT)))
    for host in rig.hosts:
        change_kind(host)
    assert "no host can run the guests" in rig.resume(run.dir, host_timeout="2s").wait(status=1).summary["reason"]
    rig.kill_agent(2)
    rig.start_agent(2)
    resumed = rig.resume(run.dir, host_timeout="1h").wait()
    assert [host["guests"] > 0 for host in resumed.hosts] == [False, False, True] and resumed.summary["copies"] == 2


def test_a_study_gives_no_guests_to_hosts_that_could_give_other_results(make_rig, other_decoder):
    rig = make_rig(4)
    rig.kill_agent(3)
    rig.start_agent(3, other_decoder)
    said = rig.start(SHORT, placement=None, seeds="1").wait().said
    assert re.search(r"host3 .*gets no guests.*libZydis", said)


def test_no_run_joins_a_study_from_hosts_that_could_give_other_results(make_rig, other_decoder):
    rig = make_rig(3)
    study = rig.start(SHORT, placement=None, seeds="1").wait()
    for host in rig.hosts:
        rig.kill_agent(host)
        rig.start_agent(host, other_decoder)
    more = rig.start(SHORT, placement=None, seeds="2", out=study.dir).wait(status=1)
    assert "libZydis" in more.said and not (study.dir / "seed-2/summary.json").exists()
