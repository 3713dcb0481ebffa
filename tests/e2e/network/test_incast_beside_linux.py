"""Servers answer one client all at once through a shallow queue, as process guests and as VMs."""

import math
import random
import statistics

import pytest

from support.harness import BUILD

pytestmark = pytest.mark.usefixtures("vm_kernel")

FLOW = str(BUILD / "benchmarks/flow")


def logs_of_rounds(simclock, servers, size, queue, rounds, cpu="modelled", mtu=1500, seed=1):
    """For process guests, and for VMs. A round takes its bytes' time, a probe's wait or a timeout, hence logarithms."""

    def scenario(kind):
        access = {"bandwidth": "1Gbps", "latency": "25us", "jitter": "5us", "queue": f"{queue}B"}
        common = {"kind": kind, "cpu": cpu, "access": access, "memory": "128MiB"}
        asking = [FLOW, "gather", str(size), str(rounds), *(f"server{index}" for index in range(servers))]
        guests = {
            "server": {**common, "count": servers, "run": [FLOW, "answer", str(size)]},
            "client": {**common, "start": "100ms", "run": asking},
        }
        return {"duration": "1h", "seed": seed, "trace": "off", "network": {"mtu": mtu}, "guests": guests}

    runs = [simclock.start(scenario(kind), cores=1) for kind in ("process", "vm")]
    return [[math.log(float(line)) for line in run.wait().stdout("client").split()] for run in runs]


def test_an_incast_whose_every_round_waits_for_a_probe(simclock):
    """Only the first rounds, since both kinds later fall to one probe a round, at a time that is left to chance."""
    runs = [logs_of_rounds(simclock, 16, 16384, 44_000, rounds=25, seed=seed) for seed in (1, 2, 3)]
    without_timeouts = ([log for logs in kind for log in logs if log < math.log(0.03)] for kind in zip(*runs))
    ours, linuxs = map(statistics.mean, without_timeouts)
    assert math.exp(ours - linuxs) == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("draw", range(4))
def test_drawn_incasts(simclock, draw):
    """One run's rounds are not independent: its mean lies 8% from the next seed's, in either kind. So seeds are compared."""
    chance = random.Random(draw)
    servers, size = chance.randint(4, 12), chance.randint(8000, 32000)
    queue = max(int(servers * size * chance.uniform(0.1, 0.4)), 20_000)
    rounds = 20_000_000 // (servers * size)
    cpu, mtu = ("modelled", "free")[draw % 2], 9000 if draw == 3 else 1500
    runs = [logs_of_rounds(simclock, servers, size, queue, rounds, cpu, mtu, seed) for seed in range(1, 17)]
    ours, linuxs = (list(map(statistics.mean, kind)) for kind in zip(*runs))
    assert abs(statistics.mean(ours) - statistics.mean(linuxs)) < math.log(1.1)
