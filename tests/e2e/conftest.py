"""Fixtures that run the real program. `simclock.run(scenario)` is what most tests need."""

import pytest

from harness import Simclock
from rig import Rig
from watched_rig import WatchedRig


@pytest.fixture
def simclock(tmp_path):
    tool = Simclock(tmp_path)
    yield tool
    tool.end_all()


@pytest.fixture
def make_rig(simclock):
    """make_rig(3) gives three agents, as on machines of their own."""
    rigs = []

    def make(hosts):
        rigs.append(Rig(simclock, hosts))
        return rigs[-1]

    yield make
    for rig in rigs:
        rig.close()


@pytest.fixture
def watched_rig(simclock):
    """Like make_rig, and gathers evidence for the checker."""
    rigs = []

    def make(hosts, sync_microseconds):
        rigs.append(WatchedRig(simclock, hosts, sync_microseconds))
        return rigs[-1]

    yield make
    for rig in rigs:
        rig.close()
