"""Process guests, a VM and their faults go through a saved state, moves and losses together.

TOGETHER_SEEDS=100..199 tries those hundred seeds.
"""

import os
import random
import signal

import pytest

from support.harness import children_of, signal_family
from support.recovering import until

FIRST_SEED, LAST_SEED = map(int, os.environ.get("TOGETHER_SEEDS", "1..1").split(".."))
# A fault may strike a server under any command, so a pipe hides the client's status.
CLIENT = """sleep 1
    for round in 1 2 3 4 5 6; do
        timeout 0.5 redis-cli -h db0 -r 20 incr count | tail -n 1
        timeout 0.5 redis-cli -h db1 bgrewriteaof | cat
        timeout 0.5 redis-cli -h db2 get count | tee -a counts
        sleep 0.4
    done
    sleep 99
"""


def drawn_store(chance):
    server = "redis-server --protected-mode no --appendonly yes --appendfsync always --repl-diskless-sync-delay 0"
    replica = {"run": f"{server} --replicaof db0 6379"}
    placed = {"at": ["west", "east"], "access": {"latency": "200us"}, "expect": "any"}
    return {
        "duration": "6s",
        "seed": chance.randrange(10**6),
        "network": {
            "routers": ["west", "east"],
            "links": [{"between": ["west", "east"], "latency": "1ms", "loss": chance.choice(["0%", "1%"])}],
        },
        "guests": {
            "db": {
                **placed,
                "count": 3,
                "run": server,
                "members": {"db1": replica, "db2": {**replica, "kind": "vm", "memory": "96MiB"}},
            },
            "client": {**placed, "count": 2, "run": ["sh", "-c", CLIENT]},
        },
        "events": [
            {"at": "1s..3s", "pause": {"any": "db"}, "for": "300ms"},
            {"at": "1s..3s", "kill": {"any": "db"}, "for": "200ms"},
            {"at": "1s..3s", "partition": ["db0", "db1"], "for": "400ms"},
            {"at": "3.3s", "guest": "db2", "set": {"access": {"down": True}}, "for": "300ms"},
        ],
    }


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_no_state_move_or_loss_changes_the_result(simclock, seed):
    chance = random.Random(seed)
    scenario = drawn_store(chance)
    plain = simclock.run(scenario, cores=1)
    assert (plain.files("client0") / "counts").read_text().split()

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
    assert run.summary["events"] == plain.summary["events"]
    run.verify()
