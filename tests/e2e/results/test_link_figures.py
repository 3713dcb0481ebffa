"""What the records say of links and of guests by name, and output that comes all at once."""

import csv
import os
import signal
import subprocess
from collections import Counter

import pytest
from pytest import approx

from checker.tapes import Segment, whole_segments
from support.harness import wait_for

SERVER = {"run": "sleep 999", "expect": "running"}
LINE = {
    "routers": {"r": {"count": 3}},
    "links": [{"count": 2, "between": ["r{{index}}", "r{{index + 1}}"], "latency": "40ms", "bandwidth": "100Mbps"}],
}
PINGERS = {"count": 3, "at": "r{{index}}", "run": "ping -q -i 0.002 -s 1000 n{{(index + 1) % 3}}", "expect": "running"}
FLOOD = """
import socket
out = socket.socket(type=socket.SOCK_DGRAM)
to = (socket.gethostbyname("sink"), 9)
while True:
    out.sendto(bytes(1472), to)
"""


def packets_by_port(run):
    sums = Counter()
    for row in run.trace(format="links"):
        sums[row["port"]] += row["packets"]
    return sums


def test_links_totals_are_the_same_after_a_crash_long_past_the_checkpoint(simclock):
    scenario = {"duration": "4s", "network": LINE, "guests": {"n": PINGERS}}
    with simclock.held_at(2):
        crashed = simclock.start(scenario, hosts=3, cores=1, checkpoint_every="1h")
        wait_for(lambda: any(line["saved_until_ns"] for line in crashed.progress), "some records")
        os.kill(crashed.hosts[-1]["pid"], signal.SIGKILL)
    assert crashed.wait().summary["recoveries"]
    assert packets_by_port(crashed) == packets_by_port(simclock.run(scenario))


def test_quiet_links_are_sampled_as_the_guests_end_however_far_a_worker_gets(simclock):
    guests = {"a": {"run": "ping -c 3 -i 0.2 b"}, "b": SERVER}
    run = simclock.run({"duration": "10s", "end_early": False, "guests": guests}, hosts=2)
    assert [(row["start_ns"], row["packets"]) for row in run.trace(format="links")] == [(10**10, 3)] * 4


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_busy_links_rows_are_dated_by_when_packets_left_its_queue(simclock, hosts):
    """Workers shift each port's clock by up to a path's latency."""
    line = {**LINE, "links": [LINE["links"][0] | {"latency": "330ms", "bandwidth": "1Mbps"}]}
    pingers = PINGERS | {"run": "ping -q -i 0.07 -c 9 -s 1000 n{{(index + 1) % 3}}", "expect": "any"}
    scenario = {"duration": "3s", "network": line, "guests": {"n": pingers}}
    run = simclock.run(scenario, hosts=hosts, cores=1, placement="spread")
    left = Counter()
    for hop in run.trace(format="hops"):
        if hop["from"][0] == hop["to"][0] == "r":
            left[(hop["joined_ns"] + hop["queued_ns"]) // 10**8 * 10**8, hop["from"], hop["to"]] += 1
    rows = [row for row in run.trace(format="links") if row["from"][0] == row["to"][0] == "r"]
    assert left.total() == 72
    assert {(row["start_ns"], row["from"], row["to"]): row["packets"] for row in rows} == left
    assert [row["start_ns"] for row in rows] == sorted(start for start, _, _ in left)
    part = simclock("trace", run.dir, "--from", "500ms", "--until", "1s", format="links").stdout
    assert sum(int(row["packets"]) for row in csv.DictReader(part.splitlines())) == sum(
        count for (start, _, _), count in left.items() if 5 * 10**8 <= start < 10**9
    )


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_link_that_was_busy_before_it_got_faster_has_a_row_under_any_plan(simclock, hosts):
    line = {**LINE, "links": [LINE["links"][0] | {"latency": "330ms", "bandwidth": "1Mbps"}]}
    pingers = PINGERS | {"run": "ping -q -i 0.02 -c 5 -s 200 n{{(index + 1) % 3}}", "expect": "any", "cpu": "free"}
    events = [{"at": "50ms", "link": ["r0", "r1"], "set": {"bandwidth": "1Gbps"}}]
    scenario = {"duration": "3s", "network": line, "guests": {"n": pingers}, "events": events}
    rows = simclock.run(scenario, hosts=hosts, cores=1, placement="spread").trace(format="links")
    first = next(row for row in rows if (row["from"], row["to"]) == ("r0", "r1"))
    assert (first["start_ns"], first["packets"]) == (0, 5)


def link_totals(simclock, scenario, ends):
    run = simclock.run(scenario)
    simclock("report", run.dir)
    rows = csv.DictReader((run.dir / "links.csv").read_text().splitlines())
    return next(row for row in rows if (row["from"], row["to"]) == ends)


def test_a_guests_uplink_shows_its_queue(simclock):
    source = {"run": ["/usr/bin/python3", "-c", FLOOD], "expect": "running"}
    guests = {"source": {**source, "access": {"bandwidth": "10Mbps", "queue": "20 packets"}}, "sink": SERVER}
    uplink = link_totals(simclock, {"duration": "1s", "guests": guests}, ("source", "switch"))
    assert int(uplink["peak_queue_bytes"]) == 20 * 1500


def test_the_use_of_an_access_link_goes_by_the_bandwidth_that_an_event_gave_it(simclock):
    guests = {"a": {"run": "ping -q -i 0.01 -s 1212 b", "expect": "running", "start": "1s"}, "b": SERVER}
    events = [{"at": "1ms", "guest": "b", "set": {"access": {"bandwidth": "2Mbps"}}}]
    downlink = link_totals(simclock, {"duration": "3s", "guests": guests, "events": events}, ("switch", "b"))
    assert float(downlink["peak_use"]) == approx(0.5, abs=0.08)


def test_hops_follow_the_order_in_which_a_guest_answered_its_connections(simclock):
    guests = {
        "db": {"run": "redis-server --save '' --protected-mode no", "expect": "running"},
        "client": {"count": 2, "start": "500ms", "run": "redis-benchmark -h db -t set -d 5000 -c 5 -n 100 -q"},
    }
    hops = simclock.run({"duration": "5s", "window": "1ms", "guests": guests}).trace(format="hops")
    assert len(hops) > 1000
    assert {hop["matches_trace"] for hop in hops} == {1}


def test_a_groups_name_means_its_members_alone(simclock):
    guests = {"s1": {"count": 2, "run": "echo x"}, "s17": {"run": "echo x"}, "s10": {"count": 1, "run": "echo x"}}
    run = simclock.run({"duration": "1s", "guests": guests})
    assert sorted(line.split()[1] for line in simclock("logs", run.dir, "s1").stdout.splitlines()) == ["s10", "s11"]
    assert "both a group and a guest" in simclock("logs", run.dir, "s10", status=2).stderr


def test_each_process_of_a_shadow_host_gets_just_its_environment(simclock):
    process = {"path": "/usr/bin/env", "environment": {"discovery.type": "single node", "log-level": "debug"}}
    hosts = {"node": {"network_node_id": 0, "processes": [process, dict(process)]}}
    run = simclock.run(
        {"general": {"stop_time": "2s"}, "network": {"graph": {"type": "1_gbit_switch"}}, "hosts": hosts}
    )
    first, second = ((run.dir / f"hosts/node/env.{pid}.stdout").read_text() for pid in (1000, 1001))
    assert "discovery.type=single node\n" in first
    assert second == first


def test_output_of_one_round_is_cut_into_segments(simclock):
    guests = {"g": {"count": 4, "cpu": "free", "run": "dd if=/dev/zero bs=1M count=24 status=none"}}
    run = simclock.run({"duration": "1s", "guests": guests}, cores=1)
    tapes = b"".join(tape.read_bytes() for tape in run.dir.glob("records/*.tape"))
    texts = [len(Segment(whole).column("output_text").data) for _, _, whole in whole_segments(tapes)]
    assert sum(texts) == 96 << 20
    assert max(texts) < 32 << 20


def test_many_guests_on_one_router_are_planned_in_little_memory(simclock):
    file = simclock.scenario_file({"duration": "1s", "guests": {"g": {"count": 12_000, "run": "true"}}})
    # Linux starts a child's peak at its parent's, so a small process stands between this one and the command.
    meter = "import resource as r, subprocess as s, sys; s.run(sys.argv[1:], check=True, stdout=s.DEVNULL)"
    meter += "; print(r.getrusage(r.RUSAGE_CHILDREN).ru_maxrss)"
    check = simclock.spawn(["check", file, "--cores", "1"], ["/usr/bin/python3", "-c", meter], stdout=subprocess.PIPE)
    kilobytes, _ = check.communicate()
    assert check.returncode == 0
    # A list of every pair of them would take 576 MB.
    assert int(kilobytes) < 300_000


def test_an_uplink_counts_no_drop_that_the_trace_gives_to_a_partition(simclock):
    pinger = {"run": "ping -q -c 100 -i 0.01 -W 1 b", "access": {"loss": "30%"}, "expect": "any"}
    cut = {"at": "300ms", "for": "500ms", "partition": [["a"], ["b"]]}
    run = simclock.run({"duration": "5s", "guests": {"a": pinger, "b": {"run": "sleep 4"}}, "events": [cut]})
    trace = run.trace()
    assert sum(packet["fate"] == "partition" for packet in trace) > 20
    traced = sum(packet["dropped_on"].startswith("a>") for packet in trace)
    uplink = [row for row in run.trace(format="links") if row["from"] == "a"]
    assert sum(row["drops"] for row in uplink) == traced > 0
    assert sum(row["packets"] for row in uplink) == sum(packet["src"] == "a" for packet in trace) - traced


def test_an_unfinished_run_shows_no_row_of_a_link_that_grows_later(simclock):
    line = {**LINE, "links": [LINE["links"][0] | {"latency": "190ms", "bandwidth": "20Mbps"}]}
    steady = ["python3", "-c", FLOOD + "    __import__('time').sleep(0.001)"]
    guests = {"sink": SERVER | {"at": "r2"}, "n": {"at": "r0", "run": steady, "expect": "running", "cpu": "free"}}
    scenario = {"duration": "3s", "network": line, "guests": guests}
    early = simclock.run(scenario, cores=1, until="2s", save="state").trace(format="links")
    late = simclock.run(scenario, cores=1).trace(format="links")
    assert len(early) > 10 and [row for row in early if row not in late] == []
