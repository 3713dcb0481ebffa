"""Test commands, drawn and aimed faults, second cards and a VM go through a saved state, moves and losses together.

TOGETHER_SEEDS=100..199 tries those hundred seeds.
"""

import os
import random
import signal

import pytest

from support.harness import children_of, signal_family
from support.recovering import until

FIRST_SEED, LAST_SEED = map(int, os.environ.get("TOGETHER_SEEDS", "1..1").split(".."))
SET_UP = """echo '{"antithesis_setup": {"status": "complete"}}' >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl"""
# A fault may strike a server under any of them, so a pipe hides the client's status.
COMMANDS = {
    "first_fill": "redis-cli -h db0 set count 0",
    "parallel_driver_add": "timeout 0.5 redis-cli -h db0.back -r 20 incr count | tail -n 1",
    "serial_driver_rewrite": "timeout 0.5 redis-cli -h db1 bgrewriteaof | cat",
    "anytime_read": "timeout 0.5 redis-cli -h db2.back get count | tee -a seen",
    "eventually_report": "for db in db0 db1 db2; do timeout 0.3 redis-cli -h $db get count; done | tee counts",
}


def drawn_store(simclock, chance):
    template = simclock.folder / "commands/main"
    template.mkdir(parents=True)
    for name, script in COMMANDS.items():
        (template / name).write_text(f"#!/bin/sh\n{script}\n")
        (template / name).chmod(0o755)
    server = "redis-server --protected-mode no --appendonly yes --appendfsync always --repl-diskless-sync-delay 0"
    replica = {"run": f"{server} --replicaof db0.back 6379"}
    placed = {"at": "front", "cards": {"back": {"at": ["west", "east"]}}, "expect": "any"}
    return {
        "duration": "6s",
        "seed": chance.randrange(10**6),
        "network": {
            "routers": ["front", "west", "east"],
            "links": [{"between": ["west", "east"], "latency": "1ms", "loss": chance.choice(["0%", "1%"])}],
        },
        "guests": {
            "db": {
                **placed,
                "count": 3,
                "run": server,
                "access": {"latency": "200us"},
                "members": {"db1": replica, "db2": {**replica, "kind": "vm", "memory": "96MiB"}},
            },
            "client": {
                **placed,
                "count": 2,
                "run": ["sh", "-c", f"sleep 0.3; {SET_UP}; sleep 99"],
                "access": {"latency": "200us"},
                "mounts": {"/opt/antithesis/test/v1": str(template.parent)},
            },
        },
        "test_commands": {"from": "1s", "until": "4s", "quiet": "300ms"},
        "faults": {"among": ["db", "client1"], "kinds": ["usual", "reorder", "duplicate", "clock"]},
        "events": [
            {"at": "1s", "upon": {"packet": "received", "by": "db0", "within": "400ms"}, "hold": "300ms"},
            {"at": "2.1s", "upon": {"call": "disk", "by": "db1", "within": "400ms"}, "kill": "self", "for": "200ms"},
            {"at": "1s..3s", "reseed": 7},
            {"at": "3.3s", "guest": "db2", "set": {"cards": {"back": {"access": {"down": True}}}}, "for": "300ms"},
        ],
    }


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_no_state_move_or_loss_changes_the_result(simclock, seed):
    chance = random.Random(seed)
    scenario = drawn_store(simclock, chance)
    plain = simclock.run(scenario, cores=1)
    assert (plain.files("client0") / "counts").exists() or (plain.files("client1") / "counts").exists()

    saved, *tenths = sorted(chance.sample(range(1, 40), 5))
    simclock.run(scenario, until=f"{saved}00ms", save="state")
    options = dict(hosts=4, cores=1, placement="spread", host_timeout="60s", **{"from": "state"})
    with simclock.held_at(0) as gate:
        gate.move_to(tenths[0] * 10**8)
        run = simclock.start(scenario, checkpoint_every=chance.choice(["100ms", "1h"]), **options)
        mover = chance.randrange(4)
        steps = ["drain", "add"]
        for _ in range(2):
            steps.insert(chance.randint(0, len(steps)), "lose")
        for tenth, step in zip(tenths, steps):
            gate.move_to(tenth * 10**8)
            until(run, lambda line: line["virtual_ns"] >= gate.nanoseconds)
            if step == "lose":
                for worker in children_of(run.hosts[chance.randrange(4)]["pid"]):
                    signal_family(worker, signal.SIGKILL)
            else:
                simclock("hosts", run.dir, step, run.hosts[mover]["name" if step == "drain" else "address"])
    assert run.wait().digest == plain.digest and "goes on from the saved state" in run.said
    assert run.everything_guests_left() == plain.everything_guests_left()
    assert run.summary["events"] == plain.summary["events"] and run.summary["checks"] == plain.summary["checks"]
    run.verify()
