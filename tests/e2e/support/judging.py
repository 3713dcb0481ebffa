"""Judging a watched run."""

import os
import signal

from checker.evidence import Evidence
from checker.verdict import violations

FIRST_SEED, LAST_SEED = map(int, os.environ.get("PROMISE_SEEDS", "0..0").split(".."))
SEEDS = range(FIRST_SEED, LAST_SEED + 1)


def judge(trial, reference, reasons):
    """Returns the coordinators that completed the run."""
    for run in trial.coordinators:
        run.wait(status=None)
        assert run.status in (0, 1, -signal.SIGKILL, -signal.SIGINT), run.said
    last_in_each_folder = {run.dir: run for run in trial.coordinators}.values()
    for run in last_in_each_folder:
        if run.status == 1:
            assert any(reason in run.said for reason in reasons), run.said
        if (run.dir / "records/run.json").exists():
            evidence = trial.rig.evidence(run)
            evidence.reference, evidence.leftovers = reference, trial.rig.leftovers()
            assert violations(evidence) == {}, run.said
            if run.status >= 0:
                run.verify()
    return [run for run in last_in_each_folder if run.status == 0]


def collect_without_a_host(trial, done, reference):
    """Whatever the remaining disks hold, `collect` must find."""
    rig = trial.rig
    rig.stop_watching()
    rig.tool.expects_repairs = True  # The fault may have struck after the end.
    trial.mend_everything()
    rig.kill_agent(trial.random.choice(trial.unhurt))
    reach = rig.library.reach(set().union(*map(rig.synced, rig.agents)))
    if all(reach[guest] >= reference.run["duration_ns"] for guest in range(len(reference.names))):
        collected = Evidence(
            rig.collect(rig.tool.fresh_path("collected"), run=done.summary["run"]).wait().dir, rig.library
        )
        collected.reference = reference
        assert collected.completed and violations(collected) == {}
