"""The arithmetic of a network that is a tree."""

from collections import defaultdict

FRAMING_BYTES = 38


def best_of(specs):
    """A link that events change counts as the quickest that it ever is."""
    return {
        "latency_ns": min(spec["latency_ns"] for spec in specs),
        "bits_per_second": max(spec["bits_per_second"] for spec in specs),
    }


class Topology:
    def __init__(self, run, network):
        self._guests = run["guests"]
        self._neighbours = defaultdict(list)
        self._paths = {}
        links = network["links"]
        assert len(links) == 3 * (len(network["routers"]) - 1), "the network must be a tree"
        for link, (one, other, first) in enumerate(zip(links[0::3], links[1::3], links[2::3])):
            later = [change["spec"] for change in network["changes"] if change["link"] == link]
            spec = best_of([network["specs"][number] for number in [first, *later]])
            self._neighbours[one].append((other, spec))
            self._neighbours[other].append((one, spec))

    def _between(self, start, goal):
        routes, frontier = {start: []}, [start]
        for router in frontier:
            for neighbour, spec in self._neighbours[router]:
                if neighbour not in routes:
                    routes[neighbour] = [*routes[router], spec]
                    frontier.append(neighbour)
        return routes[goal]

    def idle_time(self, source, destination, size):
        """How long a packet of that IP length takes from one guest to another, if it waits nowhere."""
        if (source, destination) not in self._paths:
            start, goal = self._guests[source], self._guests[destination]
            path = [start["uplink"], *self._between(start["router"], goal["router"]), goal["downlink"]]
            self._paths[source, destination] = [(spec["latency_ns"], spec["bits_per_second"]) for spec in path]
        bits = (size + FRAMING_BYTES) * 8
        return sum(latency - (-bits * 10**9 // rate) for latency, rate in self._paths[source, destination])
