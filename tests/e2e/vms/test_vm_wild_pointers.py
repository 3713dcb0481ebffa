"""A VM's program cannot reach what its process on the host has beyond the program's own addresses."""

import pytest

from support.open_bugs import open_bug, output_of
from support.small_programs import c_source, compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")
MIB = 1 << 20
COMMAND_LINE = 0x7FFFFFFFE000


def readable_in(simclock, *ranges):
    program = compile_c(simclock, c_source("vms/wild_pointers.c"))
    return output_of(simclock, {"kind": "vm", "run": [program, *(hex(end) for ends in ranges for end in ends)]})


def test_the_hosts_stack_and_clock_are_out_of_reach(simclock):
    """With fixed addresses, Linux puts the stack at the top, and other mappings from 128 MiB below it."""
    top = 1 << 47
    ranges = [(1 << 46, (1 << 46) + MIB), (top - MIB, COMMAND_LINE), (top - 132 * MIB, top - 127 * MIB)]
    assert readable_in(simclock, *ranges) == "done"


@open_bug("a VM's translated code does not check addresses")
@pytest.mark.parametrize("page", [0x5A5A00000000, COMMAND_LINE], ids=hex)
def test_a_vms_translations_and_command_line_are_out_of_reach(simclock, page):
    assert readable_in(simclock, (page, page + 1)) == "done"
