"""Background traffic over several links, against arithmetic and against the same load from a guest."""

import random
import statistics

import pytest

from support.open_bugs import on_the_way, open_bug
from support.python_guests import python

SEND = """
import random, socket
random.seed({seed})
out, due = socket.socket(type=socket.SOCK_DGRAM), 100.2
out.bind(("", 9))
while {rate}:
    due += random.expovariate({rate} / 8 / ({size} + 66))
    time.sleep(max(0, due - time.monotonic()))
    out.sendto(bytes({size}), ("10.0.0.1", 9))
time.sleep(100)
"""


def sender(rate, size=1472, at="a", seed=1):
    return {"run": python(SEND.format(rate=rate, size=size, seed=seed)), "at": at, "cpu": "free", "expect": "running"}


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


@pytest.mark.parametrize("rate, error", [(1e5, 0.1), (1e6, 0.15)], ids=["sparse", "dense"])
def test_small_packets_catch_up_with_the_traffic_on_a_long_path(simclock, rate, error):
    probe = sender(rate, 100)
    runs = simclock.start(path(4e6, probe=probe)), simclock.start(path(0, probe=probe, load=sender(4e6)))
    drawn, real = (statistics.mean(milliseconds_of_probes(run.wait())) for run in runs)
    assert drawn == pytest.approx(real, rel=error)


@open_bug("there is too little room between dense packets to put background packets ahead of them")
def test_dense_small_packets_are_as_slow_beside_background_traffic(simclock):
    with on_the_way():
        probe = sender(1e6, 100)
        runs = simclock.start(path(4e6, probe=probe)), simclock.start(path(0, probe=probe, load=sender(4e6)))
        drawn, real = (statistics.mean(milliseconds_of_probes(run.wait())) for run in runs)
    assert drawn == pytest.approx(real, rel=0.05)


def beside_background_and_beside_a_guest(simclock, middle, probe):
    links = [{"between": ends, "bandwidth": "10Mbps", "queue": "50 packets"} for ends in map(list, ("am", "mn", "nb"))]
    links[1] |= middle
    scenarios = path(8e6, probe=probe), path(0, probe=probe, load=sender(8e6))
    for scenario in scenarios:
        scenario["network"] |= {"routers": list("amnb"), "links": links}
    return [run.wait() for run in [simclock.start(scenario) for scenario in scenarios]]


@pytest.mark.parametrize("middle", [{"bandwidth": "100Mbps"}, {"bandwidth": "1Gbps", "via": 2}], ids=["one", "three"])
@pytest.mark.parametrize("rate, size", [(1e5, 100), (6e6, 1472)])
def test_what_one_link_has_spaced_does_not_queue_again(simclock, middle, rate, size):
    drawn, real = map(
        milliseconds_of_probes, beside_background_and_beside_a_guest(simclock, middle, sender(rate, size))
    )
    assert statistics.mean(drawn) == pytest.approx(statistics.mean(real), rel=0.1)
    assert len(drawn) == pytest.approx(len(real), rel=0.1)


def mean_beside_four_feeds_over_that_beside_guests(simclock, links):
    links = [{"between": [feed, "a"], "bandwidth": "5Mbps"} for feed in "pqrs"] + links
    network = {"routers": sorted({end for link in links for end in link["between"]}), "links": links}
    network["link"] = {"bandwidth": "10Mbps", "queue": "50 packets"}
    loads = [{"between": [feed, "b"], "rate": "2.2Mbps", "one_way": True} for feed in "pqrs"]
    guests = {feed: sender(2.2e6, at=feed, seed=ord(feed)) for feed in "pqrs"}
    drawn = simclock.start(path(0, probe=sender(5e5)) | {"network": network | {"background": loads}})
    real = simclock.run(path(0, probe=sender(5e5), **guests) | {"network": network})
    return statistics.mean(milliseconds_of_probes(drawn.wait())) / statistics.mean(milliseconds_of_probes(real))


def test_entries_that_have_shared_a_link_do_not_queue_again_at_the_next(simclock):
    links = [{"between": ["a", "m"], "bandwidth": "10.1Mbps"}, {"between": ["m", "b"]}]
    assert mean_beside_four_feeds_over_that_beside_guests(simclock, links) == pytest.approx(1, abs=0.25)


def test_entries_that_have_shared_a_link_do_not_queue_again_after_a_faster_one(simclock):
    links = [{"between": ["a", "m"]}, {"between": ["m", "n"], "bandwidth": "100Mbps"}, {"between": ["n", "b"]}]
    assert mean_beside_four_feeds_over_that_beside_guests(simclock, links) == pytest.approx(1, abs=0.25)


def scatterer(rate, at):
    """Its packets go to many ports, and so over all the shortest paths."""
    script = SEND.format(rate=rate, size=1472, seed=ord(at)).replace('0.1", 9', '0.1", random.randrange(9, 9999)')
    return sender(rate, at=at) | {"run": python(script)}


def mean_over_that_beside_guests(simclock, megabits, loads, events=()):
    """Links are named by their ends. The probes go from `a`, and everything goes to `b`."""
    links = [{"between": [*ends], "bandwidth": f"{rate}Mbps", "queue": "50 packets"} for ends, rate in megabits.items()]
    network = {"routers": sorted({*"".join(megabits)}), "links": links}
    entries = [{"between": [at, "b"], "rate": f"{rate}Mbps", "one_way": True} for at, rate in loads.items()]
    guests = {at: scatterer(rate * 1e6, at) for at, rate in loads.items()}
    common = {"duration": "40s", "events": list(events)}
    drawn = simclock.start(path(0, probe=sender(1e5, 100)) | common | {"network": network | {"background": entries}})
    real = simclock.run(path(0, probe=sender(1e5, 100), **guests) | common | {"network": network})
    return statistics.mean(milliseconds_of_probes(drawn.wait())) / statistics.mean(milliseconds_of_probes(real))


def slowing(ends, megabits, **when):
    return {**(when or {"at": "100ms"}), "link": [*ends], "set": {"bandwidth": f"{megabits}Mbps"}}


PARALLEL = dict.fromkeys(["am", "mx", "my", "xn", "yn", "nb"], 10)
FAST = {"am": 100, "mn": 100, "nb": 10}
STARTED = {"started": "sink"}
SPACED = {
    "parallel links": (PARALLEL, {"a": 8}),
    "parallel links that are slowed": (PARALLEL, {"a": 6}, [slowing("xn", 4), slowing("yn", 4)]),
    "two slow links that join a fast one": ({"am": 5, "pm": 5, "mn": 100, "nb": 10}, {"a": 3.5, "p": 4.9}),
    "a trickle that joins": ({"am": 10, "mn": 35, "nb": 10}, {"a": 9, "m": 0.01}),
    "cross traffic on one of two parallel paths": (PARALLEL, {"a": 6, "x": 2.5}),
    "a bottleneck by an event": (FAST, {"a": 8}, [slowing("am", 10)]),
    "a bottleneck by a when": (FAST, {"a": 8}, [slowing("am", 10, when=STARTED)]),
    "a link that an event makes faster": (FAST | {"am": 10, "mn": 10}, {"a": 8}, [slowing("mn", 100)]),
}


@pytest.mark.parametrize("case", SPACED)
def test_spacing_lasts_through(simclock, case):
    assert mean_over_that_beside_guests(simclock, *SPACED[case]) == pytest.approx(1, abs=0.15)


@pytest.mark.parametrize("seed", range(5))
def test_drawn_paths_delay_as_they_do_under_real_senders(simclock, seed):
    chance = random.Random(seed)
    routers = "a" + "cdefghij"[: chance.randint(3, 8)] + "b"
    links = {routers[hop : hop + 2]: chance.choice([10, 10, 12, 20, 100]) for hop in range(len(routers) - 1)}
    loads = {"a": chance.choice([3, 4])} | {at: chance.choice([0.01, 1.5]) for at in chance.sample(routers[1:-1], 2)}
    assert mean_over_that_beside_guests(simclock, links, loads) == pytest.approx(1, abs=0.12)


def test_placement_and_a_crash_change_no_draw(simclock):
    scenario = path(6e6, probe=sender(5e5, 100), joiner=sender(1e6, seed=2)) | {"duration": "6s"}
    run = simclock.check_crash_changes_nothing(scenario, simclock.start(scenario, cores=1))
    assert all(row["matches_trace"] == 1 for row in run.trace(format="hops", guest="probe"))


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
