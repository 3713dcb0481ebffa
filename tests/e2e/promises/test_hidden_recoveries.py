"""The harness fails a test whose run had to recover from a worker's own crash."""

import os
import signal

import pytest

from support.harness import children_of, wait_for


@pytest.mark.parametrize("blow, is_explained", [(signal.SIGKILL, True), (signal.SIGABRT, False)])
def test_a_recovery_from_an_abort_is_noticed(simclock, blow, is_explained):
    with simclock.held_at(1):
        run = simclock.start({"duration": "5s", "guests": {"a": {"run": "sleep 3"}}}, cores=1)
        wait_for(lambda: any(line["virtual_ns"] >= 1e9 for line in run.progress), "the gate")
        os.kill(children_of(run.hosts[0]["pid"])[0], blow)
    assert len(run.wait().summary["recoveries"]) >= 1
    assert (simclock.unexplained_recoveries() == []) == is_explained
    simclock.expects_own_faults = True
