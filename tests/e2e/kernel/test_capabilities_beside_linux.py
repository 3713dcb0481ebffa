"""Drawn changes of ids and capabilities, beside Linux in a VM."""

import pytest

from support.open_bugs import output_of
from support.small_programs import c_source, compile_c

ROUNDS, STEPS = 300, 12


@pytest.mark.usefixtures("vm_kernel")
def test_a_process_holds_and_may_do_what_it_would_on_linux(simclock):
    program = compile_c(simclock, c_source("kernel/drawn_capabilities.c"), "-static")
    guest = {"run": f"{program} {ROUNDS}", "user": "root", "cpu": "free"}
    linux, ours = (output_of(simclock, {**guest, "kind": kind}).splitlines() for kind in ("vm", "process"))
    assert len(linux) == ROUNDS * STEPS
    for before, expected, line in zip(["", *linux[:-1]], linux, ours, strict=True):
        assert line.split() == expected.split(), before
