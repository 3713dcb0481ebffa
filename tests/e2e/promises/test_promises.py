"""The checker watches the witness workload while hosts fail, and must find every promise kept.

PROMISE_SEEDS=100..109 tries every kind of fault with those ten seeds, in place of the quick set.
"""

import contextlib
import os
import random
import signal

import pytest

from checker.evidence import Evidence, Glimpse, read_disk
from checker.verdict import violations
from support import faults, watched_faults
from support.faults import HOST_TIMEOUT, Trial
from support.harness import Simclock, wait_for
from support.judging import SEEDS, collect_without_a_host, judge
from support.watched_faults import GRAVE, SURVIVABLE
from support.watched_rig import WITNESS, WITNESS_PROGRAM

WINDOWS = ["0", "0", "300us"]
HOPELESS = ("no majority", "both copies of")
TAKEN_OVER = "another coordinator has taken over"
RESULTS_DISK = 99
QUICK = [
    faults.long_pause,
    faults.host_cut_off_one_way,
    watched_faults.syncs_fail,
    watched_faults.live_files_changed,
    watched_faults.mapped_program_overwritten,
    watched_faults.syncs_hang,
    watched_faults.syncs_hang_until_left_out,
    watched_faults.worker_stopped_for_good,
    watched_faults.power_lost_everywhere,
    watched_faults.hosts_destroyed_in_turn,
    watched_faults.most_hosts_killed,
    watched_faults.earlier_logs_removed,
    watched_faults.packs_damaged,
]
FAULTS = SURVIVABLE + GRAVE if "PROMISE_SEEDS" in os.environ else QUICK
# These strike while guests load their programs.
AT_THE_START = [
    (watched_faults.scratch_removed, 33),
    (watched_faults.scratch_removed, 43),
    (watched_faults.disk_emptied, 23),
]
TRIALS = [(fault, seed) for fault in FAULTS for seed in SEEDS] + ([] if "PROMISE_SEEDS" in os.environ else AT_THE_START)


@pytest.fixture(scope="module")
def references(tmp_path_factory):
    tool, runs = Simclock(tmp_path_factory.mktemp("references")), {}

    def reference(**options):
        if (key := str(options)) not in runs:
            runs[key] = Evidence(tool.run(WITNESS, **{"set": WITNESS_PROGRAM, **options}).dir)
        return runs[key]

    return reference


def strikes_at_the_end(seed):
    return seed % 5 == 4


def held_for_the_fault(rig, reference, seed):
    """The gate lies past the instant of any fault, but one that is meant to race with the end."""
    seconds = reference.run["duration_ns"] / 1e9
    return contextlib.nullcontext() if strikes_at_the_end(seed) else rig.tool.held_at(0.8 * seconds)


def wait_for_the_instant(trial, seed):
    """Of each five seeds, one strikes at the very start and one at the very end."""
    wait_for(lambda: trial.run.status is not None or (trial.run.dir / "summary.json").exists(), "the run to start")
    duration = trial.run.summary["duration_ns"]
    if seed % 5 == 3:
        trial.wait(0.2)
    elif strikes_at_the_end(seed):
        trial.until_progress("virtual_ns", trial.random.uniform(0.93, 1) * duration)
    else:
        trial.until_progress("virtual_ns", trial.random.uniform(0.02, 0.7) * duration)
        trial.wait(0.1)
    assert trial.run.status is None or strikes_at_the_end(seed), trial.run.said


@pytest.mark.parametrize("fault, seed", TRIALS, ids=lambda value: getattr(value, "__name__", None))
def test_promises_hold(watched_rig, references, record_property, fault, seed):
    chance = random.Random(f"{fault.__name__} {seed}")
    two_are_lost = fault in GRAVE or fault is watched_faults.hosts_destroyed_in_turn
    hosts = 4 if fault is faults.two_resumes_across_even_split else 5 if two_are_lost else chance.choice([3, 4])
    window = chance.choice(WINDOWS)
    reference = references(window=window)
    rig = watched_rig(hosts, sync_microseconds=chance.choice([0, 2_000, 20_000]))
    times = dict(window=window, checkpoint_every=f"{chance.randrange(100, 1000)}ms", host_timeout=f"{HOST_TIMEOUT}s")
    # `auto` leaves some hosts with nothing but copies and votes.
    placement = chance.choice(["spread", "spread", "spread", "auto"]) if seed else "spread"
    with held_for_the_fault(rig, reference, seed) as gate:
        trial = Trial(rig, rig.start(WITNESS, set=WITNESS_PROGRAM, placement=placement, **times), chance, gate)
        wait_for_the_instant(trial, seed)
        record_property("struck", trial.run.status is None)
        fault(trial)
    # Some of the other faults wait for a moment that can be missed, or for more than is left of the run.
    assert not (gate and fault in QUICK and trial.missed), trial.run.said

    reasons = (TAKEN_OVER, *HOPELESS) if fault in GRAVE else (TAKEN_OVER,)
    if not (completed := judge(trial, reference, reasons)):
        assert fault in GRAVE, "\n".join(run.said for run in trial.coordinators)
        record_property("failed_first", True)
        trial.mend_everything()
        trial.resume()
        completed = judge(trial, reference, reasons)
    assert completed, trial.run.said
    assert len(completed) == 1 or fault is not faults.two_resumes_across_even_split
    record_property("recoveries", len(completed[0].summary["recoveries"]))
    record_property("glimpses", len(rig.moments))
    record_property("silences", len(list(rig.silences(trial.coordinators[0].dir))))
    collect_without_a_host(trial, completed[0], reference)


@pytest.mark.parametrize("seed", SEEDS)
def test_promises_hold_with_microseconds_of_lookahead(watched_rig, references, seed):
    """With more hosts than sites, the plan must cut between guests of one router."""
    chance = random.Random(seed)
    cramped = dict(set=[WITNESS_PROGRAM, "vars.sites=3"], duration="1s")
    rig, reference = watched_rig(5, sync_microseconds=0), references(**cramped)
    with rig.tool.held_at(0.8):
        run = rig.start(WITNESS, checkpoint_every="100ms", host_timeout=f"{HOST_TIMEOUT}s", **cramped)
        trial = Trial(rig, run, chance)
        trial.until_progress("checkpoint_ns", 1)
        chance.choice([faults.agent_killed, faults.worker_killed, watched_faults.power_lost_everywhere])(trial)
    assert not trial.missed, run.said
    assert judge(trial, reference, reasons=())


@pytest.mark.parametrize("seed", SEEDS)
def test_a_full_results_disk_loses_nothing(watched_rig, references, seed):
    rig, reference = watched_rig(3, sync_microseconds=0), references(window="0")
    out = rig.add_disk(RESULTS_DISK)
    options = dict(set=WITNESS_PROGRAM, out=out, cores=1, placement="spread", checkpoint_every="500ms")
    with held_for_the_fault(rig, reference, seed):
        trial = Trial(rig, rig.command("run", WITNESS, out, **options), random.Random(seed))
        wait_for_the_instant(trial, seed)
        rig.fill_disk(RESULTS_DISK)
    if trial.run.wait(status=None).status != 0 or not strikes_at_the_end(seed):
        assert trial.run.status == 1 and "No space left" in trial.run.said, trial.run.said
    rig.free_disk(RESULTS_DISK)
    if (out / "records/manifest.json").exists():
        assert "output_is_shown_once" not in violations(rig.evidence(trial.run))
    trial.resume()
    assert judge(trial, reference, reasons=())


@pytest.mark.parametrize("seed", SEEDS)
def test_local_agents_keep_the_promises(watched_rig, references, seed):
    """The rig has no agents of its own here: it only shows which processes are left."""
    chance = random.Random(seed)
    rig, reference = watched_rig(0, sync_microseconds=0), references(window="0")
    out = rig.tool.fresh_path("results")
    options = dict(set=WITNESS_PROGRAM, out=out, cores=1, cluster=None, hosts=3, checkpoint_every="300ms")
    with held_for_the_fault(rig, reference, seed):
        trial = Trial(rig, rig.command("run", WITNESS, out, **options), chance)
        rig.stop_watching()
        wait_for_the_instant(trial, seed)
        for _ in range(3):
            assert trial.run.status is None or strikes_at_the_end(seed), trial.run.said
            trial.run.process.send_signal(chance.choice([signal.SIGINT, signal.SIGTERM, signal.SIGKILL]))
            assert trial.run.wait(status=None).status != 0 or strikes_at_the_end(seed), trial.run.said
            assert rig.leftovers() == []
            trial.resume(cluster=None)
            trial.wait(0.7)
    evidence = Evidence(trial.run.wait().dir)
    disks = {disk.name: read_disk(evidence.library, disk) for disk in out.glob("agents/host*")}
    evidence.glimpses, evidence.reference = [Glimpse("at the end", evidence.claim, disks)], reference
    assert evidence.completed and len(disks) == 3 and violations(evidence) == {}
