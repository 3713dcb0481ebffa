"""A drawn scenario gives one result on one core, and on drawn hosts and cores that fail in a drawn way.

PLAN_SEEDS=100..199 tries those hundred seeds. A quarter of all seeds draw a crowd, which takes minutes.
"""

import os
import random

import pytest

from checker.evidence import Evidence
from checker.verdict import violations
from support import faults
from support.faults import HOST_TIMEOUT, Trial
from support.harness import BUILD
from support.medley import draw_scenario
from support.rig import Rig

FIRST_SEED, LAST_SEED = map(int, os.environ.get("PLAN_SEEDS", "3..5").split(".."))
# Each leads to a restore.
FAULTS = [
    faults.agent_killed,
    faults.agent_restarted,
    faults.worker_killed,
    faults.long_pause,
    faults.coordinator_killed,
    faults.coordinator_interrupted,
    faults.cluster_killed,
]


class UnevenRig(Rig):
    """Each start of an agent draws its cores, and whether its peers seem distant."""

    def __init__(self, tool, chance):
        self._chance = chance
        super().__init__(tool, chance.randint(3, 4))

    def start_agent(self, host):
        cores = self._chance.choices(sorted(os.sched_getaffinity(0)), k=self._chance.randint(1, 3))
        distant = self._chance.choice([[], ["env", f"LD_PRELOAD={BUILD}/tests/checker/libdistant.so"]])
        super().start_agent(host, ["taskset", "--cpu-list", ",".join(map(str, cores)), *distant])


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
def test_no_plan_or_fault_changes_the_result(simclock, request, record_property, seed):
    chance = random.Random(seed)
    scenario = draw_scenario(chance)
    plain = simclock.run(scenario, cores=1)
    assert plain.summary["packets"]["delivered"] > 10_000
    assert "::ffff:10." in plain.stdout("web0") + plain.stdout("web1")

    rig = UnevenRig(simclock, chance)
    request.addfinalizer(rig.close)
    options = dict(cores=chance.choice([None, 1, 3]), placement=chance.choice(["spread", "spread", "auto"]))
    trial = Trial(rig, rig.start(scenario, checkpoint_every="50ms", host_timeout=f"{HOST_TIMEOUT}s", **options), chance)
    trial.until_progress("checkpoint_ns", chance.uniform(0.01, 0.5) * plain.summary["duration_ns"])
    assert trial.run.status is None, "the run ended before it could be hurt"
    chance.choice(FAULTS)(trial)

    evidence = Evidence(trial.run.wait().dir)
    evidence.reference = Evidence(plain.dir)
    assert evidence.completed and violations(evidence) == {}
    trial.run.verify()
    record_property("recoveries", len(trial.run.summary["recoveries"]))
