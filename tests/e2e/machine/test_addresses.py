"""Where guests' memory lies, on hosts that place or count memory in their own ways."""

import subprocess

import pytest

from support.harness import PATIENCE, PROGRAMS, SIMCLOCK
from support.small_programs import c_source, compile_c

SCENARIO = {"duration": "10s", "guests": {"a": {"run": "sh -c 'cat /proc/self/maps; sleep 1; ls /'", "count": 2}}}


def run_under(simclock, *wrapper):
    """Gives the exit status, and all that was printed."""
    words = ["run", simclock.scenario_file(SCENARIO), "--cores", "2", "--out", simclock.fresh_path("results")]
    done = subprocess.run(
        [*wrapper, SIMCLOCK, *words], cwd=simclock.folder, capture_output=True, text=True, timeout=PATIENCE
    )
    return done.returncode, done.stdout + done.stderr


def check_same_result_under(simclock, *wrapper):
    status, said = run_under(simclock, *wrapper)
    assert status == 0 and simclock.run(SCENARIO).digest in said, said


@pytest.fixture
def without_personality(simclock):
    return compile_c(simclock, c_source("machine/without_personality.c"))


def test_the_legacy_layout_is_turned_off(simclock):
    check_same_result_under(simclock, "setarch", "-L")


def test_a_host_that_must_randomise_draws_until_the_slots_are_clear(simclock, without_personality):
    library = simclock.folder / compile_c(simclock, c_source("machine/unlucky_addresses.c"), "-shared", "-fPIC")
    check_same_result_under(simclock, without_personality, "env", f"LD_PRELOAD={library}")


def test_a_legacy_layout_that_cannot_be_turned_off_is_named(simclock, without_personality):
    status, said = run_under(simclock, without_personality, "-L")
    assert status != 0 and "vm.legacy_va_layout" in said, said


# This limit counts much as a host does that never overcommits, and is not global.
def test_workers_reserve_little_memory_that_they_do_not_use(simclock):
    check_same_result_under(simclock, "prlimit", f"--data={2 << 30}")


@pytest.mark.parametrize("limit, named", [("--as", "ulimit -v"), ("--fsize", "ulimit -f")])
def test_a_limit_that_is_too_low_is_named(simclock, limit, named):
    status, said = run_under(simclock, "prlimit", f"{limit}={50 << 30}")
    assert status != 0 and named in said, said


def test_go_finds_races_in_a_guest(simclock):
    subprocess.run(["go", "build", "-race", PROGRAMS / "machine/racing.go"], cwd=simclock.folder, check=True)
    guests = {"locked": {"run": "./racing"}, "racing": {"run": "./racing unlocked", "expect": "any"}}
    scenario = {"duration": "10s", "guests": guests}
    run = simclock.run(scenario)
    assert (run.stdout("locked"), run.stderr("locked")) == ("80", "")
    assert "WARNING: DATA RACE" in run.stderr("racing")
    simclock.check_crash_changes_nothing(scenario, run, after=0.1)
