"""Instructions that the CPU refuses."""


import pytest

from support.open_bugs import output_of
from support.small_programs import c_source, compile_c

OVERLONG_INSTRUCTION = c_source("machine/overlong_instruction.c")


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("kind", ["vm", "process"])
@pytest.mark.parametrize("cpu", ["free", "modelled"])
def test_an_instruction_of_16_bytes_raises_sigsegv(simclock, kind, cpu):
    assert output_of(simclock, {"kind": kind, "cpu": cpu, "run": compile_c(simclock, OVERLONG_INSTRUCTION)}) == "11"
