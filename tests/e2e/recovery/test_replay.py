"""Only the guests that a fault has taken are repeated. Up to four local hosts share a memory, so these runs have five."""

import os
import signal

import pytest

from support.disk_faults import DiskFault
from support.eventful import python
from support.harness import ROOT, Run, Simclock, children_of, flags, signal_family, wait_for
from support.recovering import until

SMALL = ROOT / "examples/corvid/small.yaml"
FIVE = dict(hosts=5, cores=1, placement="spread", host_timeout="60s")


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    return Simclock(tmp_path_factory.mktemp("reference")).run(SMALL, cores=1)


def reach(run, gate, share_of=None, reference=None):
    if share_of:
        gate.move_to(int(reference.summary["virtual_seconds"] * share_of * 10) * 100_000_000)
    until(run, lambda line: line["virtual_ns"] >= gate.nanoseconds)


def workers_of(run, host):
    return children_of(run.hosts[host]["pid"])


def assert_is_the_same(run, reference):
    assert run.wait().digest == reference.digest
    assert run.everything_guests_left() == reference.everything_guests_left()
    for format in ("csv", "links"):
        assert run.trace(format=format) == reference.trace(format=format)
    run.verify()


def test_hosts_and_workers_that_are_lost_in_turn_are_each_replayed_alone(simclock, reference):
    with simclock.held_at(0.1) as gate:
        run = simclock.start(SMALL, checkpoint_every="1s", **FIVE)
        reach(run, gate, 0.3, reference)
        spared = workers_of(run, 0)
        lost = [run.hosts[host]["guests"] for host in (3, 1)]
        for share_of, victim in ((0.45, workers_of(run, 3)[0]), (0.7, run.hosts[1]["pid"])):
            until(run, lambda line: line["checkpoint_ns"] >= gate.nanoseconds)
            reach(run, gate, share_of, reference)
            os.kill(victim, signal.SIGKILL)
            reach(run, gate, share_of + 0.15, reference)
        assert set(spared) <= set(workers_of(run, 0))
    assert_is_the_same(run, reference)
    assert [recovery["guests_repeated"] for recovery in run.summary["recoveries"]] == lost


def test_two_that_are_lost_together_are_replayed_together(simclock, reference):
    with simclock.held_at(0.1) as gate:
        run = simclock.start(SMALL, checkpoint_every="1h", **FIVE)
        reach(run, gate, 0.6, reference)
        lost = run.hosts[2:4]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in lost:
                os.kill(host["pid"], number)
    assert_is_the_same(run, reference)
    assert [each["guests_repeated"] for each in run.summary["recoveries"]] == [sum(host["guests"] for host in lost)]


def test_a_run_that_is_killed_after_a_replay_is_resumed(simclock, reference):
    with simclock.held_at(0.1) as gate:
        run = simclock.start(SMALL, checkpoint_every="1h", **FIVE)
        reach(run, gate, 0.4, reference)
        run.process.send_signal(signal.SIGINT)
        run = simclock.start_resume(run.wait(1).dir)
        reach(run, gate, 0.6, reference)
        os.kill(workers_of(run, 1)[0], signal.SIGKILL)
        reach(run, gate, 0.8, reference)
        until(run, lambda line: line["saved_until_ns"] >= gate.nanoseconds - 200_000_000)
        signal_family(run.process.pid, signal.SIGKILL)
        run.wait(None)
    run = simclock.start_resume(run.dir)
    assert_is_the_same(run, reference)
    assert 0 < run.summary["recoveries"][1]["guests_repeated"] < run.summary["guests"]


def test_a_host_that_answers_again_keeps_its_place_against_its_stand_in(simclock, reference):
    with simclock.held_at(0.1) as gate:
        run = simclock.start(SMALL, checkpoint_every="1h", **FIVE | dict(host_timeout="11s"))
        reach(run, gate, 0.5, reference)
        silent = run.hosts[4]["pid"]
        os.kill(silent, signal.SIGSTOP)
        gate.move_to(gate.nanoseconds + 200_000_000)
        wait_for(
            lambda: sum(len(workers_of(run, host)) for host in range(4)) > 4 or run.summary["recoveries"], "a stand-in"
        )
        os.kill(silent, signal.SIGCONT)
    assert_is_the_same(run, reference)


def test_what_replayed_guests_printed_and_how_they_ended_still_decides_events(simclock):
    speaker = python("for turn in range(3):\n    until(1 + turn + {{index}} / 10)\n    print('leads', turn)")
    scenario = {
        "duration": "1h",
        "network": {"link": {"latency": "1ms"}},
        "guests": {
            "speaker": {**speaker, "count": 5, "expect": "any"},
            "follower": {**python("print('here')\nuntil(600)"), "count": 5},
        },
        "events": [
            {"at": "2.35s", "pause": {"last_printed": "leads", "among": "speaker"}, "for": "2s"},
            *(
                {"when": {"printed": "leads 1", "by": f"speaker{n}"}, "pause": f"follower{n}", "for": "1s"}
                for n in range(5)
            ),
        ],
    }
    plain = simclock.run(scenario)
    with simclock.held_at(100) as gate:
        run = simclock.start(scenario, checkpoint_every="1h", **FIVE)
        for host in range(5):
            reach(run, gate)
            until(run, lambda line: line["saved_until_ns"] >= gate.nanoseconds - 50e9)
            os.kill(workers_of(run, host)[0], signal.SIGKILL)
            wait_for(lambda: len(run.summary["recoveries"]) > host, "the recovery")
            gate.move_to(gate.nanoseconds + 100_000_000_000)
    assert_is_the_same(run, plain)
    assert run.summary["events"] == plain.summary["events"]
    assert [recovery["guests_repeated"] for recovery in run.summary["recoveries"]] == [2] * 5


def test_a_worker_that_has_only_ports_is_lost_and_replayed(simclock):
    scenario = {
        "duration": "1h",
        "window": "5ms",
        "network": {"fabrics": {"dc": {"leaf_spine": {"leaves": 3, "spines": 2}}}},
        "guests": {"g": {"count": 12, "at": "dc.leaf{{index % 3}}", "run": "ping -c 9 -i 0.1 g{{(index + 1) % 12}}"}},
    }
    with simclock.held_at(0.3) as gate:
        run = simclock.start(scenario, checkpoint_every="300ms", **FIVE | dict(hosts=6))
        until(run, lambda line: line["checkpoint_ns"] >= gate.nanoseconds)
        os.kill(next(host["pid"] for host in run.hosts if host["workers"] == 2), signal.SIGKILL)
    assert run.wait().digest == simclock.run(scenario).digest
    assert run.summary["recoveries"] and run.summary["virtual_seconds"] < 2
    run.verify()


def test_a_state_is_saved_though_a_survivor_is_still_at_the_checkpoint_that_a_loss_cut_short(simclock):
    scenario = {"duration": "3s", "guests": {"a": {"count": 5, "run": "sleep 2"}}}
    fault = DiskFault(simclock).begin("mkdir", "*/checkpoints/*")
    out = simclock.fresh_path("results")
    options = FIVE | dict(checkpoint_every="1h", until="1s", save="state", out=out)
    run = Run(simclock, out, ["run", simclock.scenario_file(scenario), *flags(options)], fault.wrapper)
    wait_for(lambda: fault.has_struck, "the order of a checkpoint")
    [slow] = workers_of(run, 0)
    os.kill(slow, signal.SIGSTOP)
    fault.end()
    wait_for(lambda: len(list(out.glob("agents/*/runs/*/checkpoints/*"))) == 5, "every host to begin it")
    os.kill(workers_of(run, 4)[0], signal.SIGKILL)

    def lines_at_the_instant():
        return sum(line["epoch"] > 1 and line["activity"] != "recovering" for line in run.progress)

    wait_for(lambda: run.status is not None or lines_at_the_instant() > 5, "the next try")
    assert run.status is None, run.said
    os.kill(slow, signal.SIGCONT)
    summary = run.wait().summary
    assert summary["checkpoint_ns"] == 1e9 and [each["guests_repeated"] for each in summary["recoveries"]] == [1]
    assert simclock.run(scenario, **{"from": "state"}).digest == simclock.run(scenario).digest
