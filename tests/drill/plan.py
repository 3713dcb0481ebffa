"""Draws a trial from its seed: the cluster, the experiment and the steps."""

from dataclasses import dataclass
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

SENT_FILE = Random(1).randbytes(1 << 20)
SITE_LATENCY_MS = 4
# The default `epoch`, in seconds since 1970.
EPOCH = 1_893_456_000
STORES = ["store0", "store1"]
STORES_FILES = ["/wal/counter", "/log/counter", "/dev/sdb"]
# Only these ports are cut between these sides. The stores use port 7001 too.
SIDES, CUT_PORTS = [["store0", "client0"], ["store1", "redis0"]], [6379, 7000]
OUTAGE_MS = 1000
# Virtual ones. A step that waits for more to be saved may use more than its half.
SECONDS_PER_STEP = 12
WEIGHTS_OF_STEPS = {
    "one_host": 5,
    "rack_or_pair": 2,
    "fault_in_recovery": 3,
    "blackout": 2,
    "flicker": 2,
    "storm": 2,
    "desk_fault": 2,
    "drain": 2,
    "fault_in_drain": 2,
    "add": 3,
    "other_rack": 2,
    "swap": 2,
    "sigterm": 2,
    "stop": 2,
    "take_back": 1,
    "refused_add": 1,
    "refused_commands": 1,
}


@dataclass
class Plan:
    seed: int
    racks: list[str]  # One for each of the first hosts.
    copies: int
    detached: bool
    placement: str
    guests: str  # What one of the servers is: "process", "measured" or "vm".
    window_ns: int
    sync_microseconds: int
    steps: list[str]
    has_real_disks: bool = False
    clients: int = 4
    sites: int = 6  # They hang on one hub. Guests that share one make a run very slow if they are parted.

    @property
    def seconds(self) -> int:
        return SECONDS_PER_STEP * (len(self.steps) + 1)


def draw(seed: int, steps: int) -> Plan:
    dice = Random(seed)
    hosts = dice.choice([3, 3, 4, 5, 5, 6, 9])
    has_racks = dice.random() < 0.4
    return Plan(
        seed=seed,
        racks=["abc"[host % 3] if has_racks else "" for host in range(hosts)],
        copies=3 if hosts >= 5 and dice.random() < 0.4 else 2,
        detached=dice.random() < 0.65,
        placement=dice.choice(["spread", "spread", "auto"]),
        guests=dice.choices(["process", "measured", "vm"], [7, 2, 1])[0],
        window_ns=dice.choice([0, 0, 100_000]),
        sync_microseconds=dice.choice([0, 2000, 10_000]),
        steps=dice.choices(list(WEIGHTS_OF_STEPS), list(WEIGHTS_OF_STEPS.values()), k=steps),
    )


class Outages(NamedTuple):
    """When each begins, in milliseconds. No two overlap."""

    router: int  # That of redis1.
    partition: int
    rack: list[int]  # That of the stores.


def outages_of(plan: Plan) -> Outages:
    dice = Random(f"{plan.seed} outages")
    slots = dice.sample(range(2000, plan.seconds * 1000 - 3000, OUTAGE_MS + 500), 5)
    router, partition, *rack = (slot + dice.randrange(300) for slot in slots)
    return Outages(router, partition, rack)


def scenario_of(plan: Plan, client: Path, store: Path, sent_file: Path) -> dict[str, Any]:
    dice = Random(plan.seed)
    sites = [f"site{number}" for number in range(plan.sites)]
    servers = ["redis0", "redis1"]
    redis = "redis-server --protected-mode no --appendonly yes --appendfsync always --auto-aof-rewrite-min-size 10kb"
    kinds: dict[str, dict[str, Any]] = {
        "process": {},
        "vm": {"kind": "vm", "memory": "192MiB"},
        "measured": {"cpu": {"model": "measured"}},
    }
    guests = {
        "redis": {
            "count": len(servers),
            "run": redis,
            "at": sites[:2],
            "expect": "running",
            "members": {"redis1": kinds[plan.guests]},
        },
        "client": {
            "count": plan.clients,
            "run": [str(client), "{{index}}", "sent.bin", *servers],
            "at": sites[2:],
            "expect": "running",
            "files": {"sent.bin": str(sent_file)},
        },
        **{
            name: {
                "run": ["./store", str(EPOCH + plan.seconds - 1), peer, *STORES_FILES],
                "at": "shelf",
                "access": {"latency": f"{SITE_LATENCY_MS}ms"},
                "expect": "running",
                "done": " finished [0-9]+$",
                "files": {"store": str(store)},
                "disks": {
                    "wal": {"at": "/wal", "like": "nvme"},
                    "log": {"at": "/log", "like": "hdd"},
                    "raw": {"device": "/dev/sdb", "size": "1GiB", "stalls": {"every": "1s..2s", "for": "20ms"}},
                },
                **kinds[kind],
            }
            for name, peer, kind in zip(STORES, reversed(STORES), ["process", plan.guests])
        },
    }
    events: list[dict[str, Any]] = [
        {"at": f"{dice.randrange(2000, plan.seconds * 900)}ms", action: dice.choice(servers), "for": "700ms"}
        for action in ["kill", "kill", "kill", "pause"]
    ]
    outages, length = outages_of(plan), f"{OUTAGE_MS}ms"
    events += [
        {"at": f"{outages.router}ms", "router": sites[1], "set": {"down": True}, "for": length},
        {"at": f"{outages.partition}ms", "partition": SIDES, "ports": CUT_PORTS, "for": length},
        *({"at": f"{at}ms", "kill": {"at": "shelf"}, "for": "100ms"} for at in outages.rack),
    ]
    routers = [*sites, "shelf"]
    links = [{"between": ["hub", each], "latency": f"{SITE_LATENCY_MS}ms", "bandwidth": "1Gbps"} for each in routers]
    return {
        "duration": f"{plan.seconds}s",
        "seed": plan.seed,
        "window": f"{plan.window_ns}ns",
        "network": {"routers": ["hub", *routers], "links": links},
        "guests": guests,
        "events": events,
        "metrics": {"found": {"from": STORES, "match": " found ", "reduce": "count"}},
        "checks": {"recovered": {"metric": "found", "at_least": len(STORES) * len(STORES_FILES)}},
    }
