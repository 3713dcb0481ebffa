"""Links that differ by direction, reordering, duplication and background traffic; and the hops that explain them."""

import csv
import io
import re
from collections import Counter, defaultdict
from statistics import mean

import pytest
from pytest import approx

MS = 1_000_000
SERVER = {"at": "b", "run": "sleep 999", "expect": "running"}


def two_routers(guests, link, duration="60s", events=(), **network):
    network = {"routers": ["a", "b"], "links": [{"between": ["a", "b"], **link}], **network}
    return {"duration": duration, "network": network, "guests": guests, "events": list(events)}


def rows_of(simclock, run, *words):
    return list(csv.DictReader(io.StringIO(simclock("trace", run.dir, *words).stdout)))


def journeys_of(simclock, run, *words):
    journeys = []
    for row in rows_of(simclock, run, "--format", "hops", *words):
        assert row["matches_trace"] == "1"
        journeys += [[]] if row["hop"] == "0" else []
        journeys[-1].append(row)
    return journeys


def test_a_links_directions_differ_and_change_apart(simclock):
    link = {"latency": "5ms", "via": 1, "reverse": {"latency": "20ms"}}
    events = [
        {"at": "1.5s", "link": ["b", "a"], "one_way": True, "set": {"latency": "2ms"}, "for": "1s"},
        {"at": "3.5s", "link": ["a", "b"], "one_way": True, "set": {"loss": 1}, "for": "1s"},
    ]
    guests = {"far": SERVER, "near": {"at": "a", "run": "ping -c 5 far", "start": "1s"}}
    run = simclock.run(two_routers(guests, link, events=events))
    took = lambda row: row["dropped_on"] or (row["arrival_ns"] - row["sent_ns"]) // MS
    assert [took(row) for row in run.trace() if row["src"] == "near"] == [5, 5, 5, "a>a-b.path0.via0", 5]
    assert [took(row) for row in run.trace() if row["src"] == "far"] == [20, 2, 20, 20]
    assert len(journeys_of(simclock, run)) == 9


def test_packets_are_reordered_and_duplicated_alike_on_any_hosts(simclock):
    access = {"reorder": "20%", "reorder_delay": "120ms", "duplicate": "10%"}
    guests = {"far": SERVER, "near": {"at": "a", "run": "ping -c 500 -i 0.02 far", "access": access, "start": "1s"}}
    scenario = two_routers(guests, {"latency": "1ms"})
    run = simclock.run(scenario)
    numbers = [int(number) for number in re.findall(r"icmp_seq=(\d+)", run.stdout("near"))]
    assert set(numbers) == set(range(1, 501))
    assert run.stdout("near").count("DUP!") == len(numbers) - 500 == approx(50, abs=20)
    assert sum(later < earlier for earlier, later in zip(numbers, numbers[1:])) == approx(75, abs=30)
    assert simclock.run(scenario, hosts=2).digest == run.digest
    assert len(journeys_of(simclock, run)) == 1000


@pytest.mark.parametrize("load", [0.5, 0.8])
def test_background_traffic_gives_the_waits_of_queueing_theory(simclock, load):
    guests = {"far": SERVER, "near": {"at": "a", "run": "ping -q -c 4000 -i 0.02 -s 20 far", "start": "1s"}}
    background = [{"between": ["a", "b"], "rate": f"{load}Gbps", "one_way": True}]
    run = simclock.run(two_routers(guests, {"bandwidth": "1Gbps"}, "99s", background=background))
    waits = defaultdict(list)
    for journey in journeys_of(simclock, run):
        waits[journey[1]["from"]].append(int(journey[1]["queued_ns"]))
    assert mean(waits["a"]) == approx(1538 * 8 * load / (2 * (1 - load)), rel=0.1)  # M/D/1
    assert max(waits["b"]) == 0


def test_an_overload_fills_the_queue_for_a_while_on_any_hosts_and_across_a_crash(simclock):
    guests = {"far": SERVER, "near": {"at": "a", "run": "ping -q -c 20000 -i 0.02 -s 1472 far", "start": "1s"}}
    background = [{"between": ["b", "a"], "rate": "200Mbps", "one_way": True, "start": "100s", "stop": "120s"}]
    background += [{"between": ["a", "b"], "rate": "10Mbps"}]
    scenario = two_routers(guests, {"bandwidth": "100Mbps", "queue": "10 packets"}, "500s", background=background)
    run = simclock.run(scenario)
    dropped = rows_of(simclock, run, "--fate", "dropped")
    assert Counter((row["dropped_on"], int(row["sent_ns"]) // (20_000 * MS)) for row in dropped) == {
        ("b>a", 5): approx(530, abs=70)
    }
    simclock.check_crash_changes_nothing(scenario, run, after=105)


def test_hops_and_retransmissions_explain_a_crowded_fabric(simclock):
    server = {"count": 4, "at": "dc.edge0", "run": "iperf3 -s -1 -p 520{{index}}"}
    client = {"count": 4, "at": "dc", "run": "iperf3 -c server{{index}} -p 520{{index}} -n 2M -P 2", "start": "1s"}
    link = {"bandwidth": "200Mbps", "queue": "20KB", "jitter": "20us", "loss": "0.05%"}
    events = [
        {"at": "1.03s", "link": ["dc.agg0", "dc.edge0"], "set": {"down": True}, "for": "50ms"},
        {"at": "1.05s", "guest": "client1", "set": {"access": {"bandwidth": "20Mbps"}}, "for": "50ms"},
    ]
    network = {"fabrics": {"dc": {"fat_tree": 4, "link": link}}, "reconverge": "10ms"}
    guests = {"server": server, "client": client}
    run = simclock.run({"duration": "99s", "network": network, "guests": guests, "events": events}, hosts=2)
    packets, journeys = run.trace(), journeys_of(simclock, run)
    assert len(journeys) == len(packets)
    ends = Counter(f"{last['from']}>{last['to']}" for *_, last in journeys if not last["arrived_ns"])
    assert ends == Counter(row["dropped_on"] for row in packets if row["dropped_on"]) and len(ends) > 2
    assert max(int(hop["queued_ns"]) for journey in journeys for hop in journey[1:]) > 0.7 * MS
    assert sum(row["retransmission"] for row in packets) == run.summary["tcp"]["retransmits"] > 0

    words = ["--port", "5202", "--fate", "queue_full", "--fate", "link_down", "--from", "1.02s", "--until", "1.1s"]
    chosen = [
        row
        for row in rows_of(simclock, run)
        if "5202" in (row["src_port"], row["dst_port"])
        and row["fate"] in words
        and 1020 <= int(row["sent_ns"]) / MS < 1100
    ]
    assert rows_of(simclock, run, *words) == chosen != []
    assert Counter(first["sent_ns"] for first, *_ in journeys_of(simclock, run, *words)) == Counter(
        row["sent_ns"] for row in chosen
    )
    assert "did you mean 'loss'" in simclock("trace", run.dir, fate="lose", status=2).stderr


@pytest.mark.parametrize(
    "link, network, cause",
    [
        ({"reorder": "1%"}, {}, "unknown key 'reorder'"),
        ({"reverse": {"via": 1}}, {}, "reverse.via: unknown key"),
        ({}, {"background": [{"between": ["a", "b"]}]}, "'rate' is missing"),
        ({}, {"background": [{"between": ["a", "a"], "rate": "1Gbps"}]}, "no link leads from 'a' to 'a'"),
        ({}, {"background": [{"between": ["a", "b"], "rate": "1Gbps", "start": "2s", "stop": "1s"}]}, "stop before"),
    ],
)
def test_misuse_is_named(simclock, link, network, cause):
    assert cause in simclock.run(two_routers({"far": SERVER}, link, **network), status=2).said


def test_a_segment_that_is_sent_twice_at_one_instant_is_a_retransmission_once(simclock):
    """A SYN that comes twice is answered twice."""
    far = {"at": "b", "run": "redis-server --protected-mode no", "expect": "running", "access": {"duplicate": 1}}
    far["cpu"] = "free"  # Or each copy would wait for the work on it.
    guests = {"far": far, "near": {"at": "a", "run": "redis-cli -h far ping", "start": "1s"}}
    run = simclock.run(two_routers(guests, {"latency": "1ms"}))
    first, second = [row for row in run.trace() if row["src"] == "far"][:2]
    assert first["sent_ns"] == second["sent_ns"]
    assert (first["retransmission"], second["retransmission"]) == (0, 1)
    assert sum(row["retransmission"] for row in run.trace()) == run.summary["tcp"]["retransmits"] == 1
