"""Things that stand still while their agent answers, checkpoints without room, and guests that are slow or stuck."""

import ctypes
import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from checker.evidence import recorded_until
from support.harness import SCENARIOS, children_of, family_of, signal_family, wait_for
from support.rig import DESKS
from support.small_programs import WITHOUT_HEADERS, c_source

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 0x4206, 0x4207
TIMEOUT = dict(host_timeout="3s")
TICKER = {"run": "sh -c 'while sleep 0.1; do date; done'", "expect": "running"}
ENDLESS = {"duration": "1000h", "guests": {"a": {"count": 3, **TICKER}}}
# Random bytes do not compress, so each checkpoint has 30 MB for each guest.
HOARD = "import os, time\nhoard = os.urandom(30 << 20)\nwhile not time.sleep(0.01): os.getppid()"
HOARDERS = {
    "duration": "1000h",
    "guests": {"a": {"count": 2, "host": 0, "run": ["/usr/bin/python3", "-c", HOARD], "expect": "running"}},
}


def until(run, condition, what):
    # The first summary is written in the background.
    summary = run.dir / "summary.json"
    wait_for(lambda: run.status is not None or (run.progress and summary.exists() and condition()), what)
    assert run.status is None, run.said
    return run


def saves_more(run):
    reached = max((line["virtual_ns"] for line in run.progress), default=0)
    return until(run, lambda: run.progress[-1]["saved_until_ns"] > reached, "more to be saved")


def first_recovery(run):
    until(run, lambda: run.summary["recoveries"], "a recovery")
    return run.summary["recoveries"][0]


def compiled(simclock, source):
    program = simclock.fresh_path("program")
    command = ["gcc", "-w", WITHOUT_HEADERS, "-O1", "-pthread", "-xc", "-", "-o", program]
    subprocess.run(command, input=source.encode(), check=True)
    return {"duration": "1h", "guests": {"a": {"run": f"./{program.name}", "cpu": "free"}}}


def test_a_stopped_idle_host_stops_the_others_within_an_interval(simclock):
    guests = {"busy": {"host": 0, **TICKER}, "idle": {"host": 1, "run": "sleep 9000h", "expect": "running"}}
    run = saves_more(simclock.start({"duration": "8000h", "guests": guests}, hosts=2, host_timeout="1h"))
    [worker] = children_of(run.hosts[1]["pid"])
    os.kill(worker, signal.SIGSTOP)
    # Its agent goes on reporting the worker's clock exactly.
    until(run, lambda: re.match("host1: worker . has stood still for [1-9]", run.progress[-1]["note"]), "the note")
    assert recorded_until([run.dir / "agents/host0"]) <= run.progress[-1]["virtual_ns"] + 10**8
    os.kill(worker, signal.SIGCONT)
    assert saves_more(run).summary["recoveries"] == []


@pytest.mark.parametrize("generation", ["worker", "descendants"])
def test_a_stopped_process_is_blamed_on_its_host_and_started_again(simclock, generation):
    run = saves_more(simclock.start(ENDLESS, hosts=3, cores=1, placement="spread", stuck_timeout="2s", **TIMEOUT))
    [worker] = children_of(run.hosts[1]["pid"])
    for process in [worker] if generation == "worker" else family_of(worker)[1:]:
        subprocess.run(["kill", "-STOP", str(process)], stderr=subprocess.DEVNULL)
    assert re.fullmatch(r"host1: (process \d+ of )?worker 1 has stood still for 3.* s", first_recovery(run)["cause"])
    assert {line["held_by_host"] for line in run.progress if "stood still" in line["note"]} >= {"host1"}
    assert saves_more(run).hosts[1]["state"] == "member"


def test_a_host_whose_relay_is_stopped_is_left_out(make_rig):
    rig = make_rig(3)
    run = saves_more(rig.start(ENDLESS, **TIMEOUT))
    threads = Path(f"/proc/{rig.agents[2].pid}/task").iterdir()
    relay = next(int(thread.name) for thread in threads if (thread / "comm").read_text() == "relay\n")
    # A signal would stop the whole agent, so only a debugger can stop one of its threads.
    ptrace = ctypes.CDLL(None).ptrace
    assert ptrace(PTRACE_SEIZE, relay, None, None) == 0
    try:
        assert ptrace(PTRACE_INTERRUPT, relay, None, None) == 0
        assert first_recovery(run)["cause"].startswith("host2: its relay has stood still for 3")
        saves_more(run)
    finally:
        ptrace(PTRACE_DETACH, relay, None, None)


def test_a_host_that_large_orders_do_not_reach_is_left_out_though_it_is_heard(make_rig):
    rig = make_rig(3)
    run = saves_more(rig.start(ENDLESS, **TIMEOUT))
    # No ledger is so small.
    rig.narrow(DESKS[0], 2, 200)
    until(run, lambda: "lost host2" in run.said, "it to be lost")
    assert "lost host2: Connection timed out" in run.said
    saves_more(run)


def test_a_host_is_taken_back_only_once_large_packets_pass(make_rig):
    rig = make_rig(3)
    run = saves_more(rig.start(ENDLESS, checkpoint_every="500ms", **TIMEOUT))
    rig.kill_agent(2)
    first_recovery(run)
    rig.narrow(DESKS[0], 2, 1400)
    rig.start_agent(2)
    until(run, lambda: "is left out" in run.said or "host2 is back" in run.said, "it to be called")
    assert "host2 is back" not in run.said
    rig.widen(DESKS[0], 2)
    until(run, lambda: run.hosts[2]["state"] == "member", "it to be taken back")
    saves_more(run)


@pytest.mark.parametrize("files", ["vote", "records", "checkpoints"])
def test_a_host_whose_syncs_hang_is_left_out(watched_rig, files):
    rig = watched_rig(3, sync_microseconds=0)
    rig.stop_watching()
    run = saves_more(rig.start(ENDLESS, checkpoint_every="500ms", **TIMEOUT))
    rig.sync_file(1, "hung").write_text(files)
    assert first_recovery(run)["cause"].startswith("host1: its disk has stood still for 3")
    saves_more(run)


@pytest.mark.parametrize("comes_back", [False, True])
def test_a_recovery_is_rehearsed_while_a_host_is_silent(simclock, comes_back):
    scenario = SCENARIOS / "busy.yaml"
    plain = simclock.start(scenario)
    run = simclock.start(scenario, hosts=3, cores=1, checkpoint_every="300ms", host_timeout="11s")
    until(run, lambda: run.progress[-1]["checkpoint_ns"] > 0, "a checkpoint")
    survivor, silent = (host["pid"] for host in run.hosts[:2])
    waiting = children_of(survivor)
    signal_family(silent, signal.SIGSTOP)
    wait_for(lambda: set(children_of(survivor)) - set(waiting), "a second worker")
    assert run.progress[-1]["epoch"] == 1
    if comes_back:
        signal_family(silent, signal.SIGCONT)
    assert run.wait().digest == plain.wait().digest
    assert (run.summary["epoch"], len(run.summary["recoveries"])) == ((1, 0) if comes_back else (2, 1))
    run.verify()


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGSTOP])
def test_losing_a_host_without_guests_repeats_nothing(simclock, how):
    run = saves_more(simclock.start(ENDLESS, hosts=3, set="guests.a.host=0", checkpoint_every="300ms", **TIMEOUT))
    until(run, lambda: run.progress[-1]["checkpoint_ns"] > 0, "a checkpoint")
    workers = children_of(run.hosts[0]["pid"])
    [copy] = run.dir.glob("agents/host[12]/runs/*/records/*host0.log")
    partner = int(copy.relative_to(run.dir).parts[1][-1])
    os.kill(run.hosts[partner]["pid"], how)
    recovery = first_recovery(run)
    assert (recovery["lost"], recovery["resumed_from_ns"]) == (f"host{partner}", recovery["at_ns"])
    saved_until = saves_more(run).progress[-1]["saved_until_ns"]
    assert children_of(run.hosts[0]["pid"]) == workers
    assert recorded_until([run.dir / f"agents/host{3 - partner}"]) >= saved_until


def test_a_host_that_is_paused_while_it_joins_costs_one_timeout(make_rig):
    rig = make_rig(3)
    run = saves_more(rig.start(ENDLESS, **TIMEOUT))
    run.process.kill()
    run.wait(status=None)
    rig.kill_agent(2)
    # An agent that is asked about the run reads its vote, and a pipe in its place shows when.
    [vote] = rig.data(2).glob("runs/*/vote")
    vote.unlink()
    os.mkfifo(vote)
    rig.start_agent(2)
    resumed = rig.resume(run.dir)
    with vote.open("wb"):
        rig.pause(2)
        saves_more(resumed)
    # Until it has the run's setup, `resume` goes by the default timeout.
    assert "no answer in 5 s" in resumed.said


def test_a_host_that_the_run_needs_may_restart_again_and_again(make_rig):
    rig = make_rig(2)
    run = saves_more(rig.start(ENDLESS, host_timeout="10s"))
    for restart in range(1, 9):
        rig.kill_agent(0)
        rig.start_agent(0)
        until(run, lambda: len(run.summary["recoveries"]) >= restart, "the host to be taken back")
    saves_more(run)


@pytest.mark.parametrize("host", [0, 1], ids=["its own pieces", "the copies"])
def test_a_checkpoint_that_does_not_fit_costs_a_warning(make_rig, host):
    rig = make_rig(2)
    rig.resize_disk(host, "64m")
    run = rig.start(HOARDERS, placement=None, checkpoint_every="300ms")
    until(run, lambda: any(f"did not fit on host{host}'s disk" in text for text in run.warnings), "the warning")
    assert saves_more(run).summary["recoveries"] == []
    run.process.kill()
    run.wait(status=None)
    resumed = saves_more(rig.resume(run.dir))
    rig.free_disk(host)
    reached = resumed.progress[-1]["virtual_ns"]
    until(resumed, lambda: resumed.progress[-1]["checkpoint_ns"] > reached, "a checkpoint")


def test_a_host_is_taken_back_again_and_again_while_no_checkpoint_fits(simclock, make_rig):
    def losses():
        return sum(each["lost"] == "host2" and "disk" not in each["cause"] for each in run.summary["recoveries"])

    # The clock gets no further, so no wait for it to do so could end.
    with simclock.held_at(2):
        rig = make_rig(3)
        for host in rig.hosts:
            rig.resize_disk(host, "40m")
        run = rig.start(HOARDERS, placement=None, checkpoint_every="300ms", host_timeout="1h")
        until(run, lambda: any(line["virtual_ns"] == 2e9 for line in run.progress), "the gate")
        until(run, lambda: any("did not fit" in text for text in run.warnings), "the warning")
        for _ in range(11):
            before = losses()
            rig.kill_agent(2)
            until(run, lambda: losses() > before and run.hosts[2]["state"] != "member", "the loss")
            rig.start_agent(2)
            wait_for(lambda: run.hosts[2]["state"] == "member", "the host to be taken back", patience=60)


@pytest.mark.parametrize(
    "work",
    [
        "for (volatile int n = 0; n < 2e7; ++n); getppid();",
        "static char bytes[1 << 22]; getrandom(bytes, sizeof bytes, 0);",
        "for (int n = 0; n < 8; ++n) { if (!fork()) _exit(0); wait(0); }",
    ],
    ids=["computing", "long calls", "forks"],
)
def test_a_guest_whose_clock_moves_slowly_is_not_stuck(simclock, work):
    source = "int main() { for (int turn = 0; turn < 400; ++turn) { " + work + " } }"
    simclock.run(compiled(simclock, source), stuck_timeout="1s")


def test_a_guest_that_spins_while_its_clock_creeps_is_stuck(simclock):
    rally = c_source("cluster/guest_spins_while_clock_creeps.c")
    run = simclock.run(compiled(simclock, rally), stuck_timeout="1s", status=1, timeout=100)
    assert re.match("guest a on host0 has spun for .* while its clock only crept", run.summary["reason"])


def test_a_stuck_guests_strace_ends_with_its_last_calls(simclock):
    source = 'int main() { sleep(1); mkdir("last", 0700); for (volatile long n = 0;; ++n); }'
    run = simclock.run(compiled(simclock, source), stuck_timeout="2s", strace="a", status=1)
    assert "without its clock moving" in run.summary["reason"]
    lines = (run.dir / "guests/a/strace").read_text().splitlines()
    assert "mkdir" in lines[-1] and sum("nanosleep" in line and "= 0" in line for line in lines) == 1
    run.verify()
