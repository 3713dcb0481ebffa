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


def test_the_usual_ttl_lasts_for_any_path(simclock):
    run = simclock.run(scenario_of("ping -c1 -W1 -t 63 b; ping -c1 -W1 b", 300))
    assert [row["fate"] for row in run.trace()] == ["ttl_expired", "delivered", "delivered"]
    assert "ttl=1 " in run.stdout("a")


def test_placement_and_a_crash_change_nothing(simclock):
    scenario = scenario_of("for ttl in 3 9 10 11; do ping -c 500 -i 0.02 -W 1 -t $ttl b & done; wait", 10)
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario)).verify()
