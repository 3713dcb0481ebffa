"""User-mode Linux has code of its own for signals' frames, debuggers and the ways into the kernel."""

import pytest

from support.open_bugs import check_natively, output_of
from support.small_programs import c_source, compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")
CORNERS = c_source("vms/x86_corners.c")


@pytest.mark.parametrize(
    ("case", "answer"),
    [
        ("other_stack", "1 1"),
        ("no_vectors", "0x1f80"),
        ("impossible_vectors", "caught 11"),
        ("no_way_back", "caught 11"),
        ("impossible_stack", "caught 11"),
        ("impossible_base", "1"),
        ("impossible_base_of_child", "1"),
        ("end_of_exec", "59 0"),
        ("no_code_segment", "5 256"),
        ("cleared_flag", "0"),
        ("childs_base", "4096 256"),
        ("half_a_register", "5 256"),
    ],
)
def test_a_vm_answers_as_linux_on_x86_does(simclock, case, answer):
    program = compile_c(simclock, CORNERS)
    check_natively([simclock.folder / program, case], answer)
    assert output_of(simclock, {"kind": "vm", "run": [program, case]}) == answer


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_32_bit_call_faults_as_on_a_linux_that_has_none(simclock, kind):
    program = compile_c(simclock, CORNERS)
    assert output_of(simclock, {"kind": kind, "run": [program, "call_of_32_bits"]}) == "fault 128 13 0x402 1 20"
