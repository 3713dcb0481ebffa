"""Every packet of a drawn network has the fate and the arrival that a plain model of docs/packets.md gives it.

Set SIMCLOCK_NETWORKS to try more networks than the usual few dozen.
"""

import json
import os
import re
from collections import Counter
from dataclasses import astuple
from operator import itemgetter

import pytest

from support.drawn_networks import DURATION, DrawnNetwork
from support.hop_model import Packet
from support.small_programs import c_source, compile_c

NETWORKS = int(os.environ.get("SIMCLOCK_NETWORKS", 32))


@pytest.fixture
def bursts(simclock):
    return compile_c(simclock, c_source("network/bursts.c"))


def check_against_the_model(simclock, drawn, run):
    rows = (line.split() for line in simclock("logs", run.dir).stdout.splitlines())
    lines = [(int(row[0].replace(".", "")), row[1], row[3]) for row in rows if row[2] == "stdout"]
    trace, hops = run.trace(), run.trace(format="hops")
    # Only the hops are in the order in which a guest wrote the packets of one instant.
    packets = [Packet(hop["sent_ns"], hop["src"], hop["dst"], hop["bytes"]) for hop in hops if hop["hop"] == 0]
    assert len(packets) > 100
    drawn.foretell(packets, lines)
    foretold = Counter(
        (*astuple(packet)[:5], packet.arrival if packet.fate == "delivered" else "") for packet in packets
    )
    traced = Counter(map(itemgetter("sent_ns", "src", "dst", "bytes", "fate", "arrival_ns"), trace))
    assert (sorted(traced - foretold)[:3], sorted(foretold - traced)[:3]) == ([], [])
    assert all(hop["matches_trace"] for hop in hops)
    drops, carried = Counter(), Counter()
    for link in run.trace(format="links"):
        drops[f"{link['from']}>{link['to']}"] += link["drops"]
        carried[link["from"], link["to"], link["start_ns"]] += link["bytes"] * (link["start_ns"] < DURATION)
    # A row has all since the one before.
    for near, far, start in carried:
        shown, true = (
            sum(size for key, size in sizes.items() if key[:2] == (near, far) and key[2] <= start)
            for sizes in (carried, drawn.network.carried)
        )
        assert shown == true or start >= DURATION, (near, far, start)
    assert +drops == Counter(row["dropped_on"] for row in trace if row["dropped_on"])
    run.verify()


def check_peak_waits(simclock, run):
    """The report takes them from the ports' samples, and the hops come from a replay of the trace."""
    simclock("report", run.dir)
    links = json.loads(re.search(r'id="data">(.*?)</script>', (run.dir / "report.html").read_text())[1])["links"]
    longest = Counter()
    for hop in run.trace(format="hops"):
        longest[hop["from"], hop["to"]] = max(longest[hop["from"], hop["to"]], hop["queued_ns"])
    shown = {(port["from"], port["to"]): round(port["peak_wait"] * 1e9) for port in links["busiest"] + links["deepest"]}
    assert any(shown.values()) and shown == {port: longest[port] for port in shown}


@pytest.mark.parametrize("seed", range(NETWORKS))
def test_process_guests_on_any_number_of_hosts(simclock, bursts, seed):
    drawn = DrawnNetwork(seed)
    alone = simclock.run(drawn.scenario(bursts), cores=1)
    check_against_the_model(simclock, drawn, alone)
    spread = simclock.run(drawn.scenario(bursts), hosts=(2, 3, 5)[seed % 3], cores=1)
    assert spread.digest == alone.digest
    assert spread.trace(format="links") == alone.trace(format="links")
    check_peak_waits(simclock, spread)


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("seed", range(NETWORKS // 8))
def test_vms(simclock, bursts, seed):
    drawn = DrawnNetwork(10_000 + seed, vms=3)
    check_against_the_model(simclock, drawn, simclock.run(drawn.scenario(bursts), hosts=1 + seed % 2, cores=1))


@pytest.mark.parametrize("seed", range(NETWORKS // 8))
def test_a_recovery_changes_nothing(simclock, bursts, seed):
    scenario = DrawnNetwork(20_000 + seed).scenario(bursts)
    plain = simclock.run(scenario, cores=1)
    crashed = simclock.check_crash_changes_nothing(scenario, plain)
    assert crashed.trace() == plain.trace()
    check_peak_waits(simclock, crashed)


@pytest.mark.parametrize("seed", range(NETWORKS // 4))
def test_a_run_from_a_state_that_was_saved_under_other_events(simclock, bursts, seed):
    drawn = DrawnNetwork(30_000 + seed)
    full = drawn.scenario(bursts)
    drawn.events = [
        event for event in drawn.events if event["word"] or not event["guest"] or event["time"] < 8 * 10**8
    ]
    first, second = [drawn.scenario(bursts), full][:: (1, -1)[seed // 4 % 2]]
    simclock.run(first, until="400ms", save="state", hosts=2, cores=1)
    assert simclock.run(second, cores=1, **{"from": "state"}).digest == simclock.run(second, cores=1).digest
