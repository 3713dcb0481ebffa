"""The kernel's work follows `cpu.speed`."""

import pytest

from support.busy_work import WORK
from support.open_bugs import on_the_way
from support.small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")


def test_all_of_the_kernels_work_follows_the_speed(simclock):
    program = compile_c(simclock, WORK)
    guests = {name: {"run": [program, "1.01"]} for name in ("plain", "slowed")}
    events = [{"at": "1s", "guest": "slowed", "set": {"cpu": {"speed": 0.001}}, "for": "100ms"}]
    with on_the_way():
        run = simclock.run({"duration": "20s", "guests": guests, "events": events})
    assert float(run.stdout("slowed")) - float(run.stdout("plain")) < 0.1
