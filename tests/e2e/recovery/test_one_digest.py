"""How a run is carried out changes nothing in its result."""

import os
import subprocess

import pytest

from support.harness import ROOT, Simclock

SMALL = ROOT / "examples/corvid/small.yaml"
GROUPS = ("primary", "second", "third", "client")


@pytest.fixture(scope="module")
def reference(tmp_path_factory):
    run = Simclock(tmp_path_factory.mktemp("reference")).run(SMALL, cores=1)
    assert run.summary["packets"]["delivered"] > 50_000
    assert run.summary["tcp"]["timeouts"] == 0
    assert run.summary["lateness_ns"]["max"] == 0
    return run


@pytest.mark.parametrize(
    "options",
    [
        {"cores": None},
        {"hosts": 2},
        {"hosts": 4, "cores": 1},
        {"set": [f"guests.{group}.isolate=true" for group in GROUPS]},
        {"set": ["rewrite_calls=false"]},
        {"set": ["trace=full"], "hosts": 2, "checkpoint_every": "100ms"},
    ],
    ids=str,
)
def test_the_digest_is_the_same(simclock, reference, options):
    run = simclock.run(SMALL, **options)
    assert run.digest == reference.digest
    assert run.everything_guests_left() == reference.everything_guests_left()
    run.verify()


def test_a_cpu_hog_changes_nothing(simclock, reference):
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(cores)[:2])
    hogs = [subprocess.Popen(["timeout", "300", "sha256sum", "/dev/zero"]) for _ in range(4)]
    try:
        assert simclock.run(SMALL, hosts=2).digest == reference.digest
    finally:
        os.sched_setaffinity(0, cores)
        for hog in hogs:
            hog.terminate()
            hog.wait()


def test_another_seed_gives_another_digest(simclock, reference):
    assert simclock.run(SMALL, seed=2).digest != reference.digest


def test_a_line_that_a_kill_broke_off_is_not_carried_into_a_later_interval(simclock):
    scenario = {
        "duration": "5s",
        "guests": {"g": {"run": ["sh", "-c", "printf half; sleep 3; echo"]}},
        "events": [{"at": "500ms", "kill": "g", "for": "1s"}],
    }
    plain = simclock.run(scenario)
    simclock.run(scenario, until="1s", save="state")
    later = simclock.run(scenario, **{"from": "state"})
    assert later.digest == plain.digest
    plain.verify()
    later.verify()
