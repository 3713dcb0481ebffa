"""Routers lower a packet's TTL, and drop it when that runs out."""

import re

import pytest

from support.captures import pcap_of, tshark
from support.router_chains import scenario_of

pytestmark = pytest.mark.usefixtures("vm_kernel")


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_packet_passes_one_router_fewer_than_its_ttl(simclock, kind):
    run = simclock.run(scenario_of("for ttl in 1 2 3 4 5; do ping -c1 -W0.1 -Q2 -t $ttl b; done", 4, kind))
    assert re.findall(r"ttl=\d+", run.stdout("a")) == ["ttl=60"]
    assert [row["fate"] for row in run.trace()] == ["ttl_expired"] * 4 + ["delivered"] * 2
    frames = tshark(pcap_of(simclock, run), "ip.ttl", "ip.checksum.status")
    assert [tuple(frame.values()) for frame in frames] == [("1", "1")] * 5 + [("60", "1")]
    hops = run.trace(format="hops")
    assert all(row["matches_trace"] == 1 for row in hops)
    assert [row["hop"] for row in hops if row["arrived_ns"] == ""] == [1, 2, 3, 4]
    run.verify()


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_every_ttl_runs_out(simclock, kind):
    run = simclock.run(scenario_of("ping -c1 -W1 b; ping -c1 -W1 -t 100 b; ping -c1 -W1 -t 101 b", 100, kind))
    assert [row["fate"] for row in run.trace()] == ["ttl_expired", "ttl_expired", "delivered", "ttl_expired"]
    assert sum("long_paths" in warning for warning in run.warnings) == 1


def test_a_shadow_graph_may_have_any_length(simclock):
    speeds = 'host_bandwidth_up "1 Gbit" host_bandwidth_down "1 Gbit"'
    nodes = [f"node [ id {node} {speeds} ]" for node in range(70)]
    edges = [f'edge [ source {node} target {node + 1} latency "1 ms" ]' for node in range(69)]
    ping = {"path": "/usr/bin/ping", "args": "-c1 b"}
    sleep = {"path": "/usr/bin/sleep", "args": "2"}
    scenario = {
        "general": {"stop_time": "20 s"},
        "network": {"graph": {"type": "gml", "inline": "\n".join(["graph [", *nodes, *edges, "]"])}},
        "hosts": {"a": {"network_node_id": 0, "processes": [ping]}, "b": {"network_node_id": 69, "processes": [sleep]}},
    }
    assert simclock.run(scenario).summary["packets"]["delivered"] == 2


def test_with_long_paths_the_usual_ttl_lasts_for_any_path(simclock):
    run = simclock.run(scenario_of("ping -c1 -W1 -t 63 b; ping -c1 -W1 b", 300), set="network.long_paths=true")
    assert [row["fate"] for row in run.trace()] == ["ttl_expired", "delivered", "delivered"]
    assert "ttl=1 " in run.stdout("a")


def test_placement_and_a_crash_change_nothing(simclock):
    scenario = scenario_of("for ttl in 3 9 10 11; do ping -c 500 -i 0.02 -W 1 -t $ttl b & done; wait", 10)
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario)).verify()
