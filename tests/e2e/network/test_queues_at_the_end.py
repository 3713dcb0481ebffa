"""Queues go on draining after a run's end, and nothing that the run reports may show it."""

import csv
import os
import re
import signal

import pytest

from support.harness import wait_for

SEND = """
import socket, time
time.sleep(1)
out = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(100): out.sendto(bytes(1184), ("10.0.0.2", 9))
"""
SLOW = {"bandwidth": "1Mbps"}  # 10 ms for each packet.


def burst_and_exit(events=(), access=(), link=(), downlink=()):
    """It ends at 1.1 s and a little."""
    sender = {"run": ["/usr/bin/python3", "-c", SEND], "at": "a", "cpu": "free", "access": dict(access)}
    peer = {"run": "sleep 1000", "at": "b", "expect": "any", "access": {"upload": "1Gbps", **dict(downlink)}}
    return {
        "duration": "4s",
        "network": {"routers": ["a", "b"], "links": [{"between": ["a", "b"], **dict(link)}], "reconverge": "1ms"},
        "guests": {"sender": sender, "peer": peer},
        "events": list(events),
    }


@pytest.mark.parametrize("narrow", ["access", "link", "downlink"])
@pytest.mark.parametrize(
    "event",
    [
        {"partition": ["sender", "peer"]},
        {"link": ["a", "b"], "set": {"down": True}},
        {"link": ["a", "b"], "set": {"loss": "100%"}},
        {"kill": "peer"},
    ],
    ids=["partition", "down", "loss", "kill"],
)
def test_an_event_just_after_an_early_end_shows_nowhere(simclock, event, narrow):
    calm = simclock.start(burst_and_exit(**{narrow: SLOW}))
    run = simclock.run(burst_and_exit([{"at": "1.15s", **event}], **{narrow: SLOW}), hosts=2)
    assert 1.1 < run.summary["virtual_seconds"] < 1.15
    assert (run.trace(), run.summary["packets"]) == (calm.wait().trace(), calm.summary["packets"])
    run.verify()


@pytest.mark.parametrize("trace", ["headers", "off"])
def test_only_packets_that_started_before_the_end_are_lost(simclock, trace):
    run = simclock.run(burst_and_exit(link=SLOW | {"loss": "100%"}) | {"trace": trace})
    assert run.summary["packets"] == {"sent": 100, "delivered": 0, "dropped": 11}
    run.verify()


def test_what_was_in_flight_makes_no_link_look_busy(simclock):
    run = simclock.run(burst_and_exit(access=SLOW, link={"bandwidth": "10Mbps"}))
    simclock("report", run.dir)
    uses = {row["from"] + row["to"]: float(row["peak_use"]) for row in csv.DictReader((run.dir / "links.csv").open())}
    assert uses["ab"] == pytest.approx(0.1, abs=0.02)


@pytest.mark.parametrize("ends_early", [False, True])
def test_no_time_after_the_end_is_reported(simclock, ends_early):
    """The queue takes an hour to drain, with a packet in every other interval, so the run is sure to be caught at it."""
    scenario = burst_and_exit(link={"bandwidth": "50Kbps", "queue": "1GB", "via": 40}) | {"end_early": ends_early}
    scenario["guests"]["sender"]["run"][-1] = SEND.replace("100)", "20_000)")
    run = simclock.start(scenario, hosts=3, cores=1, checkpoint_every="10ms")
    wait_for(lambda: any(line["checkpoint_ns"] >= (1.101e9 if ends_early else 4e9) for line in run.progress), "the end")
    os.kill(run.hosts[1]["pid"], signal.SIGKILL)
    wait_for(lambda: run.summary["recoveries"], "a recovery")
    run.process.terminate()
    summary = run.wait(None).summary
    recovery = summary["recoveries"][0]
    times = [recovery["at_ns"], recovery["resumed_from_ns"], summary["checkpoint_ns"], summary["saved_until_ns"]]
    times += [line[key] for line in run.progress for key in ("virtual_ns", "saved_until_ns", "checkpoint_ns")]
    assert max(times) <= (1.15e9 if ends_early else 4e9)


@pytest.mark.parametrize("reconverge", ["0s", "50ms"])
def test_a_when_on_a_link_leaves_far_hosts_their_lookahead(simclock, reconverge):
    scenario = burst_and_exit([{"when": {"started": "peer"}, "link": ["a", "b"], "set": {"down": True}}])
    scenario["guests"]["sender"]["access"] = {"latency": "40ms"}
    scenario["guests"]["other"] = scenario["guests"]["sender"] | {"at": "b"}
    scenario["network"]["reconverge"] = reconverge
    plan = simclock("check", simclock.scenario_file(scenario), hosts=3, cores=1).stdout
    assert re.search(r" (\d\d|\d\d\.\d+) ms between hosts", plan), plan
