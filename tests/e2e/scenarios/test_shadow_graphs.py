"""Drawn graphs in Shadow's format, against the delays and losses that Shadow defines for them."""

import itertools
import random

import pytest

from support.shadow_graphs import DATAGRAMS, NODES, SLACK_NS, all_to_all, gml


def between_nodes(latencies_ns, shortest):
    delays = latencies_ns | {(b, a): latency for (a, b), latency in latencies_ns.items()}
    for via, a, b in itertools.permutations(NODES, 3) if shortest else ():
        delays[a, b] = min(delays[a, b], delays[a, via] + delays[via, b])
    return delays


@pytest.mark.parametrize("shortest", [True, False], ids=["shortest paths", "own edges"])
@pytest.mark.parametrize("seed", range(4))
def test_each_pair_of_hosts_gets_shadows_delay_and_a_loop_loses_nothing(simclock, seed, shortest):
    chance = random.Random(seed)
    pairs = itertools.combinations_with_replacement(NODES, 2)
    latencies_ns = {pair: chance.choice([1, 2_000_000, 5_000_000, 10_000_000, 10_000_000]) for pair in pairs}
    node_of = {f"h{node}x{each}": node for node in NODES for each in range(chance.choice([1, 2, 3]))}
    losses = {pair: 0.2 for pair in itertools.combinations(NODES, 2)}
    run = all_to_all(simclock, gml(latencies_ns, losses), node_of, shortest)

    delays = between_nodes(latencies_ns, shortest)
    datagrams = [packet for packet in run.trace() if packet["protocol"] == "udp"]
    assert len(datagrams) == DATAGRAMS * len(node_of) * (len(node_of) - 1)
    for packet in datagrams:
        ends = node_of[packet["src"]], node_of[packet["dst"]]
        if packet["fate"] == "delivered":
            assert 0 <= packet["arrival_ns"] - packet["sent_ns"] - delays[ends] < SLACK_NS, packet
        else:
            assert ends[0] != ends[1], packet


@pytest.mark.parametrize(
    "direct_ns, losses, taken",
    [
        (10_000_000, {(0, 3): 0.5}, "1"),
        (10_000_000, {(0, 1): 0.001}, "direct"),
        (10_000_000, {(0, 3): 0.003, (0, 1): 0.002, (1, 3): 0.002}, "direct"),
        (10_000_000, {(0, 3): 0.003, (0, 1): 0.001, (1, 3): 0.001}, "1"),
        (9_999_999, {(0, 3): 0.5}, "direct"),
        (10_000_001, {(0, 1): 0.1, (1, 3): 0.1}, "1"),
    ],
)
def test_of_equally_short_paths_the_one_that_loses_least_is_taken(simclock, direct_ns, losses, taken):
    latencies_ns = {(0, 3): direct_ns, (0, 1): 4_000_000, (1, 3): 6_000_000, (1, 2): 1000, (0, 0): 5, (3, 3): 5}
    run = all_to_all(simclock, gml(latencies_ns, losses), {"a0": 0, "a1": 0, "b0": 3, "b1": 3})
    ends = {row[end] for row in run.trace(format="links") for end in ("from", "to")}
    assert ("node1" in ends, "edge0" in ends) == (taken == "1", taken == "direct")
