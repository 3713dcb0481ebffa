"""Graphs in Shadow's format, and hosts that all send to each other over one."""

NODES = range(4)
DATAGRAMS = 8  # Each has its own port, and so its own choice among equal routes.
SLACK_NS = 20_000  # For the time on the hosts' own links.


def gml(latencies_ns, losses, directed=0):
    nodes = [f'node [ id {node} host_bandwidth_up "1 Gbit" host_bandwidth_down "1 Gbit" ]' for node in NODES]
    edges = [
        f'edge [ source {a} target {b} latency "{latency} ns" packet_loss {losses.get((a, b), 0.0)} ]'
        for (a, b), latency in latencies_ns.items()
    ]
    return f"graph [ directed {directed} {' '.join(nodes + edges)} ]"


def all_to_all(simclock, graph, node_of, shortest=True):
    script = f"for to in {' '.join([*node_of] * DATAGRAMS)}; do echo >/dev/udp/$to/9; sleep 0.001; done"
    process = {"path": "bash", "args": ["-c", script]}
    return simclock.run(
        {
            "general": {"stop_time": 2},
            "network": {"use_shortest_path": shortest, "graph": {"type": "gml", "inline": graph}},
            "hosts": {name: {"network_node_id": node, "processes": [process]} for name, node in node_of.items()},
        }
    )
