"""What guests measure from inside, against the topology's arithmetic."""

import os
import random
import signal
import textwrap
import time
from bisect import bisect_left

import pytest

from support.harness import wait_for

US, MS, S = 10**3, 10**6, 10**9


def python(script):
    return [{"command": ["/usr/bin/python3", "-c", "import socket, time\n" + textwrap.dedent(script)]}]


def link_time(ip_bytes, bits_per_second):
    return -(-(ip_bytes + 38) * 8 * S // bits_per_second)


def two_sites(server, client, cpu="modelled", **more):
    """Two hops between the guests' routers: 5 ms at 1 Gbit/s, then 250 µs at 100 Mbit/s."""
    links = [
        {"between": ["a", "b"], "latency": "5ms", "bandwidth": "1Gbps"},
        {"between": ["b", "c"], "latency": "250us", "bandwidth": "100Mbps"},
    ]
    guests = {
        "server": {"at": "a", "run": python(server), "expect": "any", "cpu": cpu},
        "client": {"at": "c", "run": python(client), "cpu": cpu},
    }
    return {"duration": "20s", "network": {"routers": ["a", "b", "c"], "links": links}, "guests": guests, **more}


UDP_ECHO = """
    s = socket.socket(type=socket.SOCK_DGRAM)
    s.bind(("", 7))
    while True:
        s.sendto(*s.recvfrom(2000))
"""
UDP_PINGS = """
    s = socket.socket(type=socket.SOCK_DGRAM)
    s.connect(("server", 7))
    for size in (1, 500, 1472) * 10:
        time.sleep(0.1234567)
        message = bytes(size)
        began = time.monotonic_ns()
        s.send(message)
        s.recv(2000)
        print(size, time.monotonic_ns() - began)
"""


@pytest.mark.parametrize("window", [0, 100 * US, 10 * MS])
@pytest.mark.parametrize("cpu, overhead", [("free", 10 * US), ("modelled", 40 * US)])
def test_round_trips_match_the_topology(simclock, window, cpu, overhead):
    run = simclock.run(two_sites(UDP_ECHO, UDP_PINGS, cpu), hosts=2, window=f"{window}ns")
    lines = run.stdout("client").splitlines()
    assert len(lines) == 30
    topologies = []
    for size, measured in (map(int, line.split()) for line in lines):
        speeds = (10**10, 10**9, 10**8, 10**10)
        one_way = 5 * MS + 250 * US + 2 * 10 * US + sum(link_time(size + 28, speed) for speed in speeds)
        assert 0 <= measured - 2 * one_way <= overhead + 2 * window
        topologies.append(2 * one_way)
    # Whatever the guests take to compute, the network's part is within 10 µs.
    packets = sorted(run.trace(), key=lambda row: row["sent_ns"])
    for topology, *both_ways in zip(topologies, packets[::2], packets[1::2], strict=True):
        assert 0 <= sum(row["delivered_ns"] - row["sent_ns"] for row in both_ways) - topology <= 10 * US + 2 * window
    lateness = [row["delivered_ns"] - row["arrival_ns"] for row in run.trace()]
    assert 0 <= min(lateness) and max(lateness) <= window
    assert all(row["delivered_ns"] % max(window, 1) == 0 for row in run.trace())
    assert run.summary["lateness_ns"]["max"] == max(lateness)
    run.verify()


TCP_TIMER = """
    connection, _ = socket.create_server(("", 7)).accept()
    sent = int(connection.recv(100))
    print(time.monotonic_ns() - sent)
"""
SEND_AT_TWO_SECONDS = """
    s = socket.create_connection(("server", 7))
    time.sleep(102 - time.monotonic())
    s.send(str(time.monotonic_ns()).encode())
    for _ in range(3000):
        time.sleep(0.001)
"""


def with_stutter(run):
    """Stops one host's agent at a time, again and again, so that the simulator crawls."""
    wait_for(lambda: (run.dir / "hosts.json").exists(), "the hosts")
    chance = random.Random(1)
    while run.status is None:
        pid = chance.choice(run.hosts)["pid"]
        try:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(chance.uniform(0, 0.4))
            os.kill(pid, signal.SIGCONT)
        except ProcessLookupError:
            break
        time.sleep(0.01)
    return run.wait()


def test_a_lost_segment_is_resent_on_the_virtual_clock(simclock):
    outage = {"at": "1999ms", "partition": [["client"], ["server"]], "for": "2ms"}
    scenario = two_sites(TCP_TIMER, SEND_AT_TWO_SECONDS, "free", events=[outage])
    run = simclock.run(scenario, hosts=2)
    lost, resent = [row for row in run.trace() if row["src"] == "client" and 2 * S <= row["sent_ns"] < 3 * S][:2]
    assert (lost["fate"], resent["fate"]) == ("partition", "delivered")
    # Linux waits the round trip plus 200 ms, each rounded up to a tick of 4 ms.
    assert 210 * MS <= resent["sent_ns"] - lost["sent_ns"] <= 220 * MS
    assert 0 <= int(run.stdout("server")) - (resent["delivered_ns"] - lost["sent_ns"]) <= 10 * US

    slowed = with_stutter(simclock.start(scenario, hosts=2))
    assert slowed.stdout("server") == run.stdout("server")
    assert slowed.digest == run.digest


# Where computing takes time, so does the growing of the list.
@pytest.mark.parametrize("cpu, longest_step", [("free", 1025), ("modelled", 1 * MS)])
def test_no_clock_passes_its_horizon(simclock, cpu, longest_step):
    spin = """
        readings = [time.monotonic_ns()]
        while readings[-1] < readings[0] + 30_000_000:
            readings.append(time.monotonic_ns())
        assert readings == sorted(set(readings))
        print(*(reading - 100 * 10**9 for reading in readings))
    """
    run = simclock.run(two_sites(spin, spin, cpu, trace="full"), hosts=2)
    grants = run.trace(guest="client", format="grants")
    assert all(row["latest_read_ns"] <= row["horizon_ns"] for row in grants)
    # The server could send at any moment, so no grant may reach further than a packet of its would take.
    readings = [int(word) for word in run.stdout("client").split()]
    last_reading = readings[-1]
    while_spinning = [row for row in grants if last_reading - 30 * MS < row["horizon_ns"] < last_reading]
    assert len(while_spinning) >= 30 * MS // (2 * 5300 * US)
    # Each grant is used to its end: it holds the very last reading before its horizon. A call may have followed that.
    for row in while_spinning:
        assert readings[bisect_left(readings, row["horizon_ns"]) - 1] <= row["latest_read_ns"] < row["horizon_ns"]
    assert all(row["horizon_ns"] - row["latest_read_ns"] <= longest_step for row in while_spinning)
    run.verify()


def test_an_hour_of_sleep_is_skipped(simclock):
    nap = """
        began = time.monotonic_ns()
        time.sleep(3600)
        print(time.monotonic_ns() - began)
    """
    run = simclock.run(two_sites(nap, nap, trace="full", duration="2h"), hosts=2)
    assert 0 <= int(run.stdout("client")) - 3600 * S <= 100 * US
    # Stepping through it by the lookahead would take over a million of each.
    assert run.summary["messages_between_hosts"] < 200
    assert len(run.trace(guest="client", format="grants")) < 50


def test_udp_incast_obeys_queueing_arithmetic(simclock):
    burst = """
        s = socket.socket(type=socket.SOCK_DGRAM)
        s.connect(("sink", 7))
        time.sleep(101 - time.monotonic())
        for _ in range(20):
            s.send(bytes(1000))
    """
    count = """
        s = socket.socket(type=socket.SOCK_DGRAM)
        s.bind(("", 7))
        s.settimeout(1.5)
        received = 0
        try:
            while s.recv(2000):
                received += 1
        except TimeoutError:
            print(received)
    """
    guests = {
        "source": {"count": 8, "run": python(burst)},
        "sink": {"run": python(count), "access": {"bandwidth": "1Gbps", "queue": "30 packets"}},
    }
    run = simclock.run({"duration": "10s", "guests": guests}, hosts=3)
    trace = run.trace()
    assert len(trace) == 160

    uplink_free, at_router = {}, []
    for row in trace:
        uplink_free[row["src"]] = max(uplink_free.get(row["src"], 0), row["sent_ns"]) + link_time(1028, 10**10)
        at_router.append((uplink_free[row["src"]] + 10 * US, row["src"], row))
    starts, port_free = [], 0
    for now, _, row in sorted(at_router, key=lambda entry: entry[:2]):
        if sum(start > now for start in starts) == 30:
            assert row["fate"] == "queue_full"
            continue
        starts.append(max(now, port_free))
        port_free = starts[-1] + link_time(1028, 10**9)
        assert (row["fate"], row["arrival_ns"]) == ("delivered", port_free + 10 * US)
    assert 30 < int(run.stdout("sink")) == len(starts) < 160
