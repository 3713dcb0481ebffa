"""Fixtures that run the real program. `simclock.run(scenario)` is what most tests need."""

import pytest

from harness import Simclock


@pytest.fixture
def simclock(tmp_path):
    tool = Simclock(tmp_path)
    yield tool
    tool.end_all()
