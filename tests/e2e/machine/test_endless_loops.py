"""Loops that only a timer can stop."""

import pytest

from support.open_bugs import on_the_way
from support.small_programs import c_source, compile_c


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_a_loop_of_iretq_is_stopped_by_its_alarm(simclock, cpu):
    source = c_source("machine/loop_iretq_stopped_alarm.c")
    with on_the_way():
        scenario = {"duration": "1s", "guests": {"a": {"run": compile_c(simclock, source), "cpu": cpu}}}
        run = simclock.run(scenario, status=None, stuck_timeout="5s" if cpu == "free" else "1h")
        assert run.status == 0 or "--stuck-timeout" in run.said
    assert run.status == 0


@pytest.mark.parametrize("cpu", ["free", "measured"])
def test_two_threads_that_spin_through_several_blocks_are_skipped(simclock, cpu):
    """Wherever in its loop each is stopped, it must be known for the same spin, or an hour would never pass."""
    guest = {"run": compile_c(simclock, c_source("machine/long_waits.c")), "cpu": {"model": cpu, "cores": 2}}
    run = simclock.run({"duration": "2h", "guests": {"a": guest}})
    assert run.stdout("a") == "rang" and not run.warnings
