"""A host that takes longer to deliver a signal than the worker's alarm takes to ring again."""

import re

from support.harness import Run
from support.small_programs import c_source, compile_c

# Runs a command, and holds up each alarm of each of its processes for a millisecond.
SLOW_HOST = c_source("cluster/slow_host.c")
CONTENDERS = c_source("cluster/contenders.c")


def test_measured_threads_outlive_alarms_that_are_slow_to_arrive(simclock):
    guest = {"run": compile_c(simclock, CONTENDERS), "cpu": {"model": "measured", "cores": 4}}
    out = simclock.fresh_path("results")
    words = ["run", simclock.scenario_file({"duration": "100s", "guests": {"a": guest}}), "--out", out, "--cores", "1"]
    run = Run(simclock, out, words, [compile_c(simclock, SLOW_HOST)]).wait()
    assert run.stdout("a") == "80" and not run.summary["recoveries"]
    assert re.search(r"held [1-9]\d* alarms", run.said)
