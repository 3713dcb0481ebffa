"""Guests move between workers that live on, and hosts are lost in between. Nothing that guests see changes.

MOVE_SEEDS=100..199 tries those hundred seeds.
"""

import contextlib
import os
import random
import signal

import pytest

from support.harness import children_of, wait_for
from support.medley import draw_scenario
from support.recovering import until
from support.vm_harness import kernels_of, vm

FIRST_SEED, LAST_SEED = map(int, os.environ.get("MOVE_SEEDS", "3..4").split(".."))


def reach(run, gate, nanoseconds):
    gate.move_to(max(int(nanoseconds) // 10**8 * 10**8, gate.nanoseconds + 10**8))
    until(run, lambda line: line["virtual_ns"] >= gate.nanoseconds)


def workers_of(run, hosts):
    return {worker for host in hosts for worker in children_of(run.hosts[host]["pid"])}


def drain(simclock, run, host):
    simclock("hosts", run.dir, "drain", f"host{host}")


def add(simclock, run, host):
    simclock("hosts", run.dir, "add", run.hosts[host]["address"])
    wait_for(lambda: run.hosts[host]["guests"], "guests to move there")


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_drawn_programs_go_through_drawn_moves_and_losses(simclock, seed):
    chance = random.Random(seed)
    scenario = draw_scenario(chance)
    plain = simclock.run(scenario, cores=1)
    members = list(range(chance.choice([4, 6, 7])))
    drained = []
    options = dict(hosts=len(members), cores=chance.choice([1, 2]), placement="spread", host_timeout="60s")
    with simclock.held_at(0.1) as gate:
        run = simclock.start(scenario, checkpoint_every=chance.choice(["200ms", "1h"]), **options)
        for share in sorted(chance.uniform(0.05, 0.7) for _ in range(5)):
            reach(run, gate, share * plain.summary["virtual_seconds"] * 1e9)
            if (choice := chance.random()) < 0.3 and drained:
                members.append(drained.pop())
                simclock("hosts", run.dir, "add", run.hosts[members[-1]]["address"])
            elif choice < 0.7 and len(members) > 2:
                drained.append(members.pop(chance.randrange(len(members))))
                drain(simclock, run, drained[-1])
            else:
                for worker in workers_of(run, chance.sample(members, 2)):
                    # The first death may already have ended the others.
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(worker, signal.SIGKILL)
    assert run.wait().digest == plain.digest
    assert run.everything_guests_left() == plain.everything_guests_left()
    run.verify()


WRITER = (
    "perl -e 'for (1..30) { select undef, undef, undef, 0.1; open F, q(>>log); print F rand for 1..5000; close F }'"
)


@pytest.mark.parametrize("hosts", [4, 6], ids=["in one memory", "with relays"])
def test_a_drain_and_an_addition_restart_no_worker_of_another_host(simclock, hosts):
    scenario = {"duration": "1h", "guests": {"g": {"count": 3 * hosts, "run": WRITER}}}
    others = [host for host in range(hosts) if host != 1]
    with simclock.held_at(0.5) as gate:
        run = simclock.start(scenario, hosts=hosts, cores=1, placement="spread", host_timeout="60s")
        reach(run, gate, 1e9)
        before = workers_of(run, others)
        drain(simclock, run, 1)
        reach(run, gate, 2e9)
        add(simclock, run, 1)
        reach(run, gate, 2.5e9)
        assert workers_of(run, others) == before
    assert run.wait().summary["recoveries"] == []
    plain = simclock.run(scenario)
    assert run.digest == plain.digest
    assert run.everything_guests_left() == plain.everything_guests_left()


@pytest.mark.usefixtures("vm_kernel")
def test_vms_that_stay_are_not_booted_again(simclock):
    scenario = {"duration": "1h", "guests": {"g": {"count": 4, **vm(WRITER)}}}
    with simclock.held_at(0.5) as gate:
        run = simclock.start(scenario, hosts=4, cores=1, placement="spread", host_timeout="60s")
        reach(run, gate, 1.5e9)
        before = set(kernels_of(run))
        drain(simclock, run, 3)
        reach(run, gate, 2e9)
        assert before & set(kernels_of(run))
    assert run.wait().digest == simclock.run(scenario).digest


def servers_in_two_racks(**keys):
    ask = "redis-benchmark -h db{{(index + 5) % 12}} -t set,incr -d 3000 -c 2 -n 20 -q"
    client = ["sh", "-c", f"for turn in 1 2 3 4 5 6 7 8 9; do sleep 0.04; {ask}; done"]
    where = {"count": 12, "at": "dc.leaf{{index % 2}}", **keys}
    return {
        "duration": "1h",
        "network": {"fabrics": {"dc": {"leaf_spine": {"leaves": 2, "spines": 2}}}, "link": {"latency": "50us"}},
        "guests": {
            "db": {**where, "run": "redis-server --save '' --protected-mode no", "expect": "running"},
            "client": {**where, "run": [{"command": client}]},
        },
    }


def test_hosts_that_have_copies_of_ports_are_lost_together(simclock):
    with simclock.held_at(0.1) as gate:
        run = simclock.start(
            servers_in_two_racks(), hosts=6, cores=1, placement="spread", checkpoint_every="1s", host_timeout="60s"
        )
        until(run, lambda line: line["checkpoint_ns"] > 0)
        reach(run, gate, 0.2e9)
        assert [host["workers"] for host in run.hosts] == [2] * 6
        lost = run.hosts[2:4]
        for number in (signal.SIGSTOP, signal.SIGKILL):
            for host in lost:
                os.kill(host["pid"], number)
    assert run.wait().digest == simclock.run(servers_in_two_racks(), cores=1).digest
    assert [each["guests_repeated"] for each in run.summary["recoveries"]] == [sum(host["guests"] for host in lost)]
    run.verify()


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 8, reason="fewer cores are not dealt guests")
def test_a_host_whose_guests_are_dealt_is_lost(simclock, make_rig):
    rig = make_rig(3)
    with simclock.held_at(0.3) as gate:
        run = rig.start(servers_in_two_racks(host=0), cores=8, placement="auto", checkpoint_every="100ms")
        until(run, lambda line: line["virtual_ns"] > 0)
        assert run.hosts[0]["workers"] == 8
        until(run, lambda line: line["checkpoint_ns"] > 0)
        reach(run, gate, 0.5e9)
        rig.kill_agent(0)
    assert run.wait().digest == simclock.run(servers_in_two_racks(), cores=1).digest
    assert run.summary["recoveries"][0]["resumed_from_ns"] > 0
    run.verify()
