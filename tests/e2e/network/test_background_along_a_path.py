"""Background traffic over several links, against arithmetic and against the same load from a guest."""

import statistics

import pytest

from support.python_guests import python

SEND = """
import random, socket
random.seed(1)
out, due = socket.socket(type=socket.SOCK_DGRAM), 100.2
out.bind(("", 9))
while {rate}:
    due += random.expovariate({rate} / 8 / ({size} + 66))
    time.sleep(max(0, due - time.monotonic()))
    out.sendto(bytes({size}), ("10.0.0.1", 9))
time.sleep(100)
"""


def sender(rate, size=1472, at="a"):
    return {"run": python(SEND.format(rate=rate, size=size)), "at": at, "cpu": "free", "expect": "running"}


def path(background, **guests):
    """Ten hops, on each of which a full packet takes 1.23 ms."""
    link = {"between": ["a", "b"], "bandwidth": "10Mbps", "queue": "50 packets", "via": 9}
    loads = [{"between": ["a", "b"], "rate": f"{background:.0f}bps", "one_way": True}] if background else []
    network = {"routers": ["a", "b"], "links": [link], "background": loads}
    return {"duration": "20s", "network": network, "guests": {"sink": sender(0, at="b"), **guests}}


def milliseconds_of_probes(run):
    rows = run.trace(guest="probe")
    return [(row["arrival_ns"] - row["sent_ns"]) / 1e6 for row in rows if row["fate"] == "delivered"]


@pytest.mark.parametrize("load, rate, size", [(12e6, 1e5, 100), (8e6, 1e5, 100), (5e6, 3e5, 1472), (5e6, 6e6, 1472)])
def test_packets_wait_as_they_do_beside_a_guests_traffic(simclock, load, rate, size):
    probe = sender(rate, size)
    runs = simclock.start(path(load, probe=probe)), simclock.start(path(0, probe=probe, load=sender(load)))
    drawn, real = (milliseconds_of_probes(run.wait()) for run in runs)
    assert statistics.mean(drawn) == pytest.approx(statistics.mean(real), rel=0.1)
    assert max(drawn) < (51 + 10) * 1.2304


def beside_background_and_beside_a_guest(simclock, middle, probe):
    links = [{"between": ends, "bandwidth": "10Mbps", "queue": "50 packets"} for ends in map(list, ("am", "mn", "nb"))]
    links[1] |= middle
    scenarios = path(8e6, probe=probe), path(0, probe=probe, load=sender(8e6))
    for scenario in scenarios:
        scenario["network"] |= {"routers": list("amnb"), "links": links}
    return [run.wait() for run in [simclock.start(scenario) for scenario in scenarios]]


@pytest.mark.parametrize("middle", [{"bandwidth": "100Mbps"}, {"paths": 2}], ids=["faster", "parallel"])
@pytest.mark.parametrize("rate, size", [(1e5, 100), (6e6, 1472)])
def test_what_one_link_has_spaced_does_not_queue_again(simclock, middle, rate, size):
    drawn, real = map(
        milliseconds_of_probes, beside_background_and_beside_a_guest(simclock, middle, sender(rate, size))
    )
    # A small packet overtakes a full one on the link beside it half of the time, but never a drawn one.
    assert statistics.mean(drawn) == pytest.approx(statistics.mean(real), rel=0.1, abs=0.5 * ("paths" in middle))
    assert len(drawn) == pytest.approx(len(real), rel=0.1)


def test_a_burst_takes_its_time_to_reach_a_far_link(simclock):
    links = [
        {"between": ["a", "m"], "latency": "300ms"},
        {"between": ["m", "b"], "bandwidth": "10Mbps", "queue": "5 packets"},
    ]
    burst = {"between": ["a", "b"], "rate": "100Mbps", "start": "1s", "stop": "1.2s"}
    network = {"routers": list("amb"), "links": links, "background": [burst]}
    run = simclock.run(path(0, probe=sender(1e6, 100)) | {"duration": "2s", "network": network})
    lost = [row["sent_ns"] / 1e9 for row in run.trace() if row["fate"] == "queue_full"]
    assert (min(lost), max(lost)) == pytest.approx((1, 1.2), abs=0.01)


@pytest.mark.parametrize("change", [{"down": True}, {"loss": "30%"}, {"bandwidth": "3Mbps"}])
def test_a_saved_state_serves_a_run_that_later_holds_the_traffic_back(simclock, change):
    links = [{"between": [end, "middle"], "bandwidth": "10Mbps"} for end in "ab"]
    loads = [{"between": ["a", "b"], "rate": "5Mbps"}, {"between": ["middle", "b"], "rate": "1Mbps"}]
    scenario = {
        "duration": "4s",
        "network": {"routers": ["a", "middle", "b"], "links": links, "background": loads},
        "guests": {"sink": sender(0, at="b"), "probe": sender(1e6)},
    }
    simclock.run(scenario, until="1s", save="state")
    scenario["events"] = [{"at": "2s", "for": "1s", "link": ["a", "middle"], "set": change}]
    later = simclock.run(scenario, **{"from": "state"})
    assert "time 0" not in later.said
    assert later.digest == simclock.run(scenario).digest
