"""The checker watches clusters that have racks, three copies or clerks, and hosts that are drained. PROMISE_SEEDS applies."""

import itertools
import random
from contextlib import contextmanager

import pytest

from checker.evidence import Evidence
from support import faults, watched_faults
from support.faults import Trial
from support.harness import Simclock
from support.judging import SEEDS, collect_without_a_host, judge
from support.watched_rig import WITNESS, WITNESS_PROGRAM

pytestmark = pytest.mark.parametrize("seed", SEEDS)
SHORT = dict(set=WITNESS_PROGRAM, duration="2s")


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    return Evidence(Simclock(tmp_path_factory.mktemp("reference")).run(WITNESS, **SHORT).dir)


@contextmanager
def judged(rig, reference, seed, **cluster):
    """A run that is under way, and cannot end before the block does. Hosts after the fourth are spares."""
    rig.file = rig.cluster_file(rig.hosts[:4], spares=rig.hosts[4:], **cluster)
    with rig.tool.held_at(1.5):
        run = rig.start(WITNESS, checkpoint_every="100ms", host_timeout="1h", **SHORT)
        trial = Trial(rig, run, random.Random(seed))
        trial.until_progress("saved_until_ns", trial.random.uniform(0.1, 1) * 1e9)
        yield trial
    assert judge(trial, reference, reasons=()) and not trial.missed, trial.run.said
    collect_without_a_host(trial, trial.run, reference)


def lose_some_together(trial):
    hosts = trial.random.choice(trial.rig.may_fail_together)
    for host in hosts:
        trial.rig.agents[host].kill()
    for host in hosts:
        trial.rig.kill_agent(host)


def test_what_is_saved_outlasts_any_rack(watched_rig, reference, seed):
    rig = watched_rig(6, sync_microseconds=0)
    # Without racks, just these hosts would keep each other's copies.
    rig.may_fail_together = [(0, 3), (1, 4), (2, 5)]
    with judged(rig, reference, seed, racks="abcabc") as trial:
        lose_some_together(trial)


def test_three_copies_outlast_any_two_hosts(watched_rig, reference, seed):
    rig = watched_rig(5, sync_microseconds=0)
    rig.may_fail_together = list(itertools.combinations(rig.hosts, 2))
    with judged(rig, reference, seed, copies=3) as trial:
        lose_some_together(trial)


def test_what_clerks_have_saved_outlasts_a_loss_of_power(watched_rig, reference, seed):
    with judged(watched_rig(10, sync_microseconds=0), reference, seed) as trial:
        watched_faults.power_lost_everywhere(trial)


def test_a_host_may_crash_while_another_is_drained(watched_rig, reference, seed):
    rig = watched_rig(5, sync_microseconds=2_000)
    with judged(rig, reference, seed) as trial:
        drained = trial.victim()
        rig.agents[drained].terminate()
        trial.wait(0.1)
        faults.agent_killed(trial)
        assert rig.agents[drained].wait(120) == 0
        rig.kill_agent(drained)
