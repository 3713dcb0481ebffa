"""A VM's 32-bit segments, and its floating-point exceptions."""

import subprocess

import pytest

from support.open_bugs import check_natively, output_of
from support.small_programs import c_source, compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")
IN_32_BITS = c_source("memory/in_32_bits.c")


@pytest.fixture
def in_32_bits(simclock):
    program = compile_c(simclock, IN_32_BITS, "-no-pie")
    if subprocess.run([program], cwd=simclock.folder, capture_output=True).returncode != 0:
        pytest.xfail("this host has no 32-bit segment to show it in")
    return {"kind": "vm", "run": program}


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_a_program_that_enters_a_32_bit_segment_fails_its_vm_by_name(simclock, in_32_bits, cpu):
    run = simclock.run({"duration": "10s", "guests": {"box": {**in_32_bits, "cpu": cpu}}}, status=1)
    assert f"{in_32_bits['run'][2:]} has entered a 32-bit code segment" in run.said and run.stdout("box") == ""


def test_a_vms_handler_is_told_the_number_of_an_x87_exception(simclock):
    source = c_source("vms/vms_handler_told_number_x87.c")
    program = compile_c(simclock, source)
    check_natively([simclock.folder / program], "16")
    assert output_of(simclock, {"kind": "vm", "run": program}) == "16"


@pytest.mark.parametrize(
    ("last", "trap"),
    [
        ("divss %xmm1, %xmm0", "19"),
        ("fwait", "16"),
        ("fld1", "16"),
        ("ldmxcsr masked; emms", "16"),
        ("emms", "16"),
        ("pshufb %mm1, %mm0", "16"),
        ("cvtps2pi %xmm1, %mm0", "16"),
        ("fnclex; pcmpeqb %xmm1, %xmm1; cvtps2pi %xmm1, %mm0", "19"),
    ],
)
def test_a_vms_handler_is_told_which_unit_trapped_when_both_have_flags(simclock, last, trap):
    source = c_source("vms/vms_handler_told_which_unit.c")
    program = compile_c(simclock, source.replace("LAST", last), "-no-pie")
    check_natively([simclock.folder / program], trap)
    assert output_of(simclock, {"kind": "vm", "run": program}) == trap


def test_a_loop_of_iretq_lets_time_pass(simclock):
    program = compile_c(simclock, c_source("machine/loop_iretq_stopped_alarm.c"))
    simclock.run(
        {"duration": "1s", "guests": {"box": {"kind": "vm", "cpu": "modelled", "run": program}}}, stuck_timeout="1h"
    )
