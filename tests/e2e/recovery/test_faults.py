"""The seeded fault test: a loaded run on a real cluster is hurt at a random instant, and must give the same answer.

FAULT_SEEDS=100..109 tries each kind of fault with those ten seeds, also with more hosts than routers.
CRAMPED_DURATION=20s makes those slower runs longer.
"""

import os
import random
import signal

import pytest
import yaml

from checker.evidence import Evidence
from checker.verdict import violations
from support import faults
from support.faults import GRAVE, HOST_TIMEOUT, NEED_A_RECOVERY, SURVIVABLE, Trial, two_resumes_across_even_split
from support.harness import SCENARIOS, Simclock

SCENARIO = SCENARIOS / "busy.yaml"
FIRST_SEED, LAST_SEED = map(int, os.environ.get("FAULT_SEEDS", "1..1").split(".."))
TAKEN_OVER = "another coordinator has taken over"
HOPELESS = ("no majority", "both copies of")
QUICK = [faults.agent_killed, faults.long_pause, faults.second_fault_during_recovery]
CRAMPED_FAULTS = SURVIVABLE + GRAVE if "FAULT_SEEDS" in os.environ else QUICK


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    return Simclock(tmp_path_factory.mktemp("reference")).run(SCENARIO)


def cramped_scenario():
    """The load on three routers, with twice the connections. Four hosts or more must keep step every 20 us."""
    scenario = yaml.safe_load(SCENARIO.read_text().replace(" -c 10 ", " -c 20 "))
    scenario["duration"] = os.environ.get("CRAMPED_DURATION", "2s")
    scenario["network"] = {"routers": list("abc"), "links": scenario["network"]["links"][:2]}
    for group, routers in {"db": "abc", "load": "cab", "shell": "bc"}.items():
        scenario["guests"][group]["at"] = list(routers)
    return scenario


@pytest.fixture(scope="module")
def cramped_reference(tmp_path_factory):
    return Simclock(tmp_path_factory.mktemp("cramped")).run(cramped_scenario())


def check_progress(run):
    for key in ("wall_seconds", "virtual_ns", "saved_until_ns", "packets"):
        values = [line[key] for line in run.progress]
        assert values == sorted(values), key
    assert all(line["saved_until_ns"] <= line["virtual_ns"] for line in run.progress)


def check_completed(run, reference):
    assert run.summary["status"] == "completed"
    assert run.digest == reference.digest
    assert run.everything_guests_left() == reference.everything_guests_left()
    run.verify()


def check_cut_short(run, reference, reasons):
    """What it said was saved is there, and is how the fault-free run begins."""
    summary = run.summary
    assert (run.status, summary["status"]) == (1, "failed"), run.said
    assert any(reason in summary["reason"] for reason in reasons), run.said
    assert summary["saved_until_ns"] >= run.progress[-1]["saved_until_ns"]
    whole = reference.everything_guests_left()
    assert all(whole[name].startswith(part) for name, part in run.everything_guests_left().items())
    assert violations(Evidence(run.dir)) == {}
    run.verify()


def check_fault(rig, scenario, reference, fault, chance):
    every = f"{chance.randrange(100, 1000)}ms"
    trial = Trial(rig, rig.start(scenario, checkpoint_every=every, host_timeout=f"{HOST_TIMEOUT}s"), chance)
    trial.until_progress("virtual_ns", chance.uniform(0.01, 0.8) * reference.summary["duration_ns"])
    assert trial.run.status is None, "the run ended before it could be hurt"
    fault(trial)

    for run in trial.coordinators:
        assert run.wait(status=None).status in (0, 1, -signal.SIGKILL), run.said
    last_in_each_folder = {run.dir: run for run in trial.coordinators}.values()
    completed = [run for run in last_in_each_folder if run.status == 0]
    assert completed or fault in GRAVE, "\n".join(run.said for run in trial.coordinators)
    assert len(completed) <= 1 or fault is not two_resumes_across_even_split
    for run in last_in_each_folder:
        check_progress(run)
        if run in completed:
            check_completed(run, reference)
        elif run.status >= 0:
            check_cut_short(run, reference, HOPELESS if fault in GRAVE else [TAKEN_OVER])
    if fault in NEED_A_RECOVERY:
        assert completed[0].summary["recoveries"]
    if not completed:
        # At most one disk has lost anything, so the failure must pass with its cause.
        trial.mend_everything()
        check_completed(trial.resume().wait(), reference)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
@pytest.mark.parametrize("fault", SURVIVABLE + GRAVE, ids=lambda fault: fault.__name__)
def test_a_fault_changes_no_result(make_rig, reference, fault, seed):
    chance = random.Random(f"{fault.__name__} {seed}")
    hosts = 4 if fault is two_resumes_across_even_split else 5 if fault in GRAVE else chance.choice([3, 4])
    check_fault(make_rig(hosts), SCENARIO, reference, fault, chance)


@pytest.mark.parametrize("seed", range(FIRST_SEED, LAST_SEED + 1))
@pytest.mark.parametrize("fault", CRAMPED_FAULTS, ids=lambda fault: fault.__name__)
def test_nor_with_microseconds_of_lookahead(make_rig, cramped_reference, fault, seed):
    chance = random.Random(f"{fault.__name__} {seed}")
    hosts = 4 if fault is two_resumes_across_even_split else 5
    check_fault(make_rig(hosts), cramped_scenario(), cramped_reference, fault, chance)
