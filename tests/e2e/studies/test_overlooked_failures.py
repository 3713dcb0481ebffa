"""Failures that are in the records, and that a run once took no notice of."""

import signal

import pytest

from checker.evidence import read_progress
from support.asserting import OUTPUT, report
from support.harness import wait_for
from support.printing import shell


@pytest.mark.parametrize("reduce", ["max", "sum", "last"])
@pytest.mark.parametrize("line", ["lost=0 lost=0 lost={}", "lost=0\\rlost=0\\rlost={}\\r\\n"])
def test_a_later_number_in_a_line_is_held_to_the_bounds(simclock, reduce, line):
    def scenario(figure, match="lost=([0-9]+)"):
        return {
            "duration": "1s",
            "guests": {"c": shell(f"printf '{line.format(figure)}'")},
            "metrics": {"lost": {"match": match, "reduce": reduce}},
            "checks": {"safe": {"metric": "lost", "at_most": 0}},
        }

    summary = simclock.run(scenario(5), status=1).summary
    assert "with the later matches in its lines, is 5" in summary["checks"]["safe"]["detail"]
    assert summary["metrics"]["lost"] == 0
    simclock.run(scenario(0))
    simclock.run(scenario(5, "^lost=([0-9]+)"))


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_server_must_obey_its_stop(simclock, vm_kernel, kind):
    def scenario(handler, stop="2s"):
        server = shell(f"trap '{handler}' TERM; sleep 99 & wait", expect="running", stop=stop, kind=kind)
        return {"duration": "9s", "guests": {"db": server}}

    assert "had not obeyed its `stop`" in simclock.run(scenario("sleep 99"), status=1).summary["reason"]
    assert not simclock.run(scenario("sleep 5; exit 0")).summary["warnings"]
    assert "had not obeyed its `stop`" in simclock.run(scenario("sleep 5; exit 0", stop="8500ms")).said


def test_a_report_without_a_newline_keeps_its_time(simclock):
    script = f"exec >>{OUTPUT}; sleep 1; printf '{report(False)}'; sleep 7; printf '{report(True)}'"
    scenario = {"duration": "9s", "guests": {"c": shell(script)}, "checks": {"safe": {"antithesis": "c"}}}
    assert "on c at 1." in simclock.run(scenario, status=1).summary["checks"]["safe"]["detail"]


def interrupted_save(simclock, until):
    with simclock.held_at(1):
        run = simclock.start({"duration": "9s", "guests": {"c": shell("sleep 4")}}, until=until, save="state")
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in read_progress(run.dir)), "the start")
        run.process.send_signal(signal.SIGKILL)
    return run.wait(status=None)


def test_a_resumed_save_that_ends_too_early_fails(simclock):
    run = interrupted_save(simclock, "6s")
    for _ in range(2):
        done = simclock("resume", run.dir, status=1)
        assert "no state is saved" in done.stdout + done.stderr
