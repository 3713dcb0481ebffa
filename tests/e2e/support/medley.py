"""Draws a scenario: a network of some shape, a mixed load on it, and faults inside the experiment."""

from support import busy_disks
from support.harness import BUILD, PROGRAMS

FLOW = str(BUILD / "benchmarks/flow")
PREFORK = {"prefork.py": str(PROGRAMS / "prefork.py")}
DURATION_MS = 2000


def link(chance, ends, latencies_us):
    oddities = [
        {},
        {},
        {"loss": "0.3%"},
        {"jitter": "30us"},
        {"queue": "60KB"},
        {"ecn": "30KB"},
        {"paths": 3, "via": 2},
    ]
    speed = {
        "bandwidth": chance.choice(["1Gbps", "10Gbps", "100Gbps"]),
        "latency": f"{chance.randint(*latencies_us)}us",
    }
    return {"between": ends, **speed, **chance.choice(oddities)}


def ring_of_fabrics(chance):
    sites = [f"site{number}" for number in range(chance.randint(3, 6))]
    shapes = [{"fat_tree": 4}, {"leaf_spine": {"leaves": 4, "spines": 2}}]
    links = [link(chance, [site, sites[at - 1]], (200, 3000)) for at, site in enumerate(sites)]
    return {"fabrics": {site: chance.choice(shapes) for site in sites}, "links": links}, sites


def two_data_centres(chance):
    fabrics = {name: {"fat_tree": 6, "link": {"latency": "10us"}} for name in ("east", "west")}
    return {"fabrics": fabrics, "links": [link(chance, list(fabrics), (50, 500))]}, list(fabrics)


def tangle(chance):
    """A random tree, with some more links."""
    routers = [f"r{number}" for number in range(chance.randint(8, 60))]
    pairs = {(chance.randrange(at), at) for at in range(1, len(routers))}
    pairs |= {tuple(sorted(chance.sample(range(len(routers)), 2))) for _ in range(len(routers) // 2)}
    links = [link(chance, [routers[one], routers[other]], (50, 1000)) for one, other in sorted(pairs)]
    return {"routers": routers, "links": links}, routers


def guests(chance, places):
    def group(count, *commands, start="0ms", **more):
        processes = [{"command": command, "start": start} for command in commands]
        at = chance.choices(places, k=count)
        tcp = {"congestion": chance.choice(["cubic", "reno", "dctcp"])}
        return {"count": count, "at": at, "run": processes, "expect": "any", "tcp": tcp, **more}

    burst = f"{FLOW} send sink{{{{index % 2}}}} {chance.randrange(20_000, 400_000)} 1000 {chance.choice([33, 99])}"
    web = "/usr/bin/python3 prefork.py"
    return {
        "db": group(3, "redis-server --save '1 1' --protected-mode no"),
        "load": group(3, "redis-benchmark -h db{{index}} -t set,get -r 300 -d 900 -c 5 -n 500 -l -q", start="50ms"),
        "sink": group(2, f"{FLOW} sink", access={"bandwidth": "1Gbps", "queue": "100KB"}),
        "sender": group(chance.randint(4, 16), burst, start="50ms"),
        "web": group(2, web, f"{web} ::1", files=PREFORK),
        "visitor": group(2, f"{web} web0 web1", files=PREFORK, clock={"drift": "50ppm"}),
        "pinger": group(3, "ping -i 0.01 -s 2000 sink{{index % 2}}", isolate=chance.random() < 0.5),
        "store": {**busy_disks.GUEST, "count": 2, "at": chance.choices(places, k=2)},
        # So many need more workers than a host has cores.
        "idler": {**group(10, "sleep 1"), "count": chance.choice([1, 1, 1, 1400])},
    }


def event(chance, network, places):
    ends = chance.choice(network["links"])["between"]
    change = chance.choice([{"down": True}, {"latency": "40us"}, {"bandwidth": "100Mbps"}, {"loss": "5%"}])
    anyone = {"any": chance.choice(["db", "sink", "web", "sender"])}
    actions = [{"link": ends, "set": change}] * 3 + [{"kill": anyone}, {"pause": anyone}]
    actions.append({"partition": [anyone, ["load", "visitor", "pinger"]]})
    place = chance.choice(places)
    rack = {"at": {"any": "*"}, "among": ["db", "sink", "web", "sender"]}
    actions += [{"router": {"any": place}, "set": {"down": True}}, {"kill": rack}]
    actions.append({"partition": [rack, ["load", "visitor"]], "ports": [6379, "1-1023"]})
    actions.append({"guest": anyone, "set": {"cpu": {"quota": "0.02..0.5"}}})
    actions.append({"kill": {"any": "db"}, "run": "redis-server --protected-mode no --hz 50", "disk": "empty"})
    actions += chance.sample(busy_disks.faults_of({"any": "store"}), 4)
    return {"at": f"100ms..{DURATION_MS}ms", "for": "10ms..300ms", **chance.choice(actions)}


def draw_scenario(chance):
    network, places = chance.choice([ring_of_fabrics, two_data_centres, tangle])(chance)
    return {
        "duration": f"{DURATION_MS}ms",
        "seed": chance.randrange(10**6),
        "window": chance.choice(["0", "0", "70us", "1ms"]),
        "network": network,
        "guests": guests(chance, places),
        "events": [event(chance, network, places) for _ in range(chance.randint(0, 8))],
    }
