"""A CPU whose cores give different results, played by a C library that computes differently on one of them."""

import contextlib
import os
import re

import pytest

from support.harness import Run, family_of, live_glob, read_progress, wait_for
from support.small_programs import compile_c

ODD_CORE = """#include <dlfcn.h>
    #include <sched.h>
    double cos(double angle) {
      return ((double (*)(double))dlsym(RTLD_NEXT, "cos"))(angle) + (sched_getcpu() == ODD ? 1e-9 : 0);
    }"""
SCENARIO = {"duration": "10s", "guests": {"a": {"run": "sleep 9"}}}


@pytest.fixture
def cores():
    """The usual one, and the odd one."""
    allowed = sorted(os.sched_getaffinity(0))
    if len(allowed) < 2:
        pytest.skip("this machine has one core")
    return allowed[:2]


def on_cores(simclock, allowed, odd):
    """A wrapper for a command."""
    library = simclock.folder / compile_c(simclock, ODD_CORE, "-shared", "-fPIC", f"-DODD={odd}")
    return ["taskset", "--cpu-list", ",".join(map(str, allowed)), "env", f"LD_PRELOAD={library}"]


def has_begun(out):
    return any(
        line["virtual_ns"] for file in live_glob(out, "**/progress.jsonl") for line in read_progress(file.parent)
    )


@pytest.mark.parametrize("study", [[], ["--seeds", "1,2"]], ids=["run", "study"])
def test_workers_keep_to_one_kind_of_core(simclock, cores, study):
    usual, odd = cores
    out = simclock.fresh_path("results")
    words = ["run", simclock.scenario_file(SCENARIO), "--out", out, "--cores", "1", *study]
    with simclock.held_at(5):
        run = Run(simclock, out, words, on_cores(simclock, cores, odd))
        wait_for(lambda: has_begun(out), "a run to begin")
        for member in family_of(run.process.pid)[1:]:
            with contextlib.suppress(ProcessLookupError):
                assert os.sched_getaffinity(member) == {usual}
    run.wait()


def test_an_agent_that_has_only_the_other_kind_gets_no_guests(make_rig, cores):
    usual, odd = cores
    rig = make_rig(3)
    for host, core in enumerate([odd, usual, usual]):
        rig.kill_agent(host)
        rig.start_agent(host, on_cores(rig.tool, [core], odd))
    run = rig.start(SCENARIO).wait()
    [said] = run.warnings
    assert (run.hosts[0]["state"], run.hosts[0]["guests"]) == ("member", 0)
    assert re.findall(r"host\d", said) == ["host0"] and "could give other results" in said
