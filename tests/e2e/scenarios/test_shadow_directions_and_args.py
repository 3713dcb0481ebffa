"""Directed graphs against the paths that Shadow defines, and `args` against the library that Shadow splits them with."""

import ctypes
import itertools
import math
import random

import pytest

from support.shadow_graphs import NODES, SLACK_NS, all_to_all, gml


@pytest.mark.parametrize("seed, shortest", [(1, True), (2, True), (3, True), (4, False)])
def test_an_edge_of_a_directed_graph_leads_one_way(simclock, seed, shortest):
    chance = random.Random(seed)
    ring = [(a, b) for a in NODES for b in (a, (a + 1) % len(NODES))]
    others = [pair for pair in itertools.permutations(NODES, 2) if not shortest or chance.random() < 0.3]
    latencies_ns = {pair: chance.randrange(1, 50) * 1_000_000 for pair in ring + others}
    node_of = {
        f"h{node}x{each}": node for node, hosts in zip(NODES, chance.sample([0, 1, 2, 2], 4)) for each in range(hosts)
    }
    run = all_to_all(simclock, gml(latencies_ns, {}, directed=1), node_of, shortest)

    delays = dict.fromkeys(itertools.permutations(NODES, 2), math.inf) | latencies_ns
    for via, a, b in itertools.permutations(NODES, 3) if shortest else ():
        delays[a, b] = min(delays[a, b], delays[a, via] + delays[via, b])
    datagrams = [packet for packet in run.trace() if packet["protocol"] == "udp"]
    assert len({(packet["src"], packet["dst"]) for packet in datagrams}) == 20 and run.warnings == []
    for packet in datagrams:
        due = delays[node_of[packet["src"]], node_of[packet["dst"]]]
        assert 0 <= packet["arrival_ns"] - packet["sent_ns"] - due < SLACK_NS, packet
    simclock("verify", run.dir)


def test_loss_holds_one_way_too(simclock):
    run = all_to_all(simclock, gml({(0, 1): 1000, (1, 0): 1000}, {(1, 0): 1.0}, directed=1), {"a": 0, "b": 1})
    fates = {(packet["src"], packet["fate"] == "delivered") for packet in run.trace() if packet["protocol"] == "udp"}
    assert fates == {("a", True), ("b", False)}


def config(graph, **hosts):
    return {"general": {"stop_time": 2}, "network": {"graph": graph}, "hosts": hosts}


def test_hosts_with_no_way_back_are_refused(simclock):
    hosts = {name: {"network_node_id": node, "processes": [{"path": "true"}]} for node, name in enumerate("ab")}
    scenario = config({"type": "gml", "inline": gml({(0, 1): 1000}, {}, directed=1)}, **hosts)
    said = simclock("check", simclock.scenario_file(scenario), status=2).stderr
    assert "nodes 1 and 0 have hosts, and the directed graph has no path" in said


def glibs_words(text):
    count, words = ctypes.c_int(), ctypes.POINTER(ctypes.c_char_p)()
    ctypes.CDLL("libglib-2.0.so.0").g_shell_parse_argv(text.encode(), ctypes.byref(count), ctypes.byref(words), None)
    return words[: count.value] if words else None


def test_args_are_split_as_glib_splits_them(simclock):
    chance = random.Random(1)
    texts = ["<%s> first " + "".join(chance.choices("ab  ##\n\n\t\r\\\\'\"$;&", k=14)) for _ in range(300)]
    texts = [text for text in texts if glibs_words(text)]
    host = {"network_node_id": 0, "processes": [{"path": "printf", "args": text} for text in texts]}
    run = simclock.run(config({"type": "1_gbit_switch"}, a=host))
    assert len(texts) > 50
    for pid, text in enumerate(texts, 1000):
        expected = b"".join(b"<%s>" % word for word in glibs_words(text)[1:])
        assert (run.dir / f"hosts/a/printf.{pid}.stdout").read_bytes() == expected, repr(text)


def test_a_graphml_nodes_data_does_not_replace_its_id(simclock):
    nodes = "".join(f'<node id="{node}"><data key="d">{node + 1}</data></node>' for node in range(3))
    edge = '<edge source="{}" target="{}"><data key="latency">{}ms</data></edge>'.format
    (simclock.folder / "g.graphml").write_text(
        '<graphml><key id="d" for="node" attr.name="id"/>'
        f'<graph edgedefault="directed">{nodes}{edge(0, 1, 10)}{edge(1, 2, 30)}</graph></graphml>'
    )
    guests = {"a": {"at": "g.1", "run": "bash -c 'echo >/dev/udp/b/9'"}, "b": {"at": "g.2", "run": "sleep 1"}}
    run = simclock.run({"duration": "2s", "network": {"fabrics": {"g": {"file": "g.graphml"}}}, "guests": guests})
    first = next(iter(run.trace()))
    assert (first["arrival_ns"] - first["sent_ns"]) // 1_000_000 == 30
    assert "a directed edge has no reverse (2 edges)" in run.warnings[0]
