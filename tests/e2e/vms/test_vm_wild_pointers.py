"""A VM's program cannot reach what its process on the host has beyond the program's own addresses."""

import subprocess

import pytest

from support.open_bugs import check_natively, open_bug, output_of
from support.small_programs import c_source, compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")
MIB = 1 << 20
COMMAND_LINE = 0x7FFFFFFFE000
KERNEL = 0x59B700000000


def readable_in(simclock, *ranges):
    program = compile_c(simclock, c_source("vms/wild_pointers.c"))
    return output_of(simclock, {"kind": "vm", "run": [program, *(hex(end) for ends in ranges for end in ends)]})


def test_the_hosts_stack_and_clock_are_out_of_reach(simclock):
    """With fixed addresses, Linux puts the stack at the top, and other mappings from 128 MiB below it."""
    top = 1 << 47
    ranges = [(1 << 46, (1 << 46) + MIB), (top - MIB, COMMAND_LINE), (top - 132 * MIB, top - 127 * MIB)]
    assert readable_in(simclock, *ranges) == "done"


def test_the_kernel_and_the_translations_are_out_of_reach_in_every_way(simclock):
    translations = 0x5A5A00000000
    # Its code, variables and memory; the link, the translations, the probes, the directory and the shared programs.
    ours = [KERNEL + size * MIB for size in (1, 9, 100)]
    ours += [translations + size * MIB for size in (-1, 0, 4 << 10, 8 << 10, 136 << 10)] + [COMMAND_LINE]
    program = compile_c(simclock, c_source("vms/wild_ways.c"))
    assert output_of(simclock, {"kind": "vm", "run": [program, *map(hex, ours)]}) == "done"


def test_a_program_has_the_registers_that_its_translations_borrow(simclock, tmp_path):
    program = compile_c(simclock, c_source("vms/borrowed_registers.c"))
    native = subprocess.check_output(tmp_path / program, text=True)
    assert native.count("signal") == 5
    assert output_of(simclock, {"kind": "vm", "run": program}) == native.strip()


@pytest.mark.parametrize(
    ("case", "answer"),
    [
        ("strings", "0"),
        ("masks", "0"),
        ("gather", "7"),
        pytest.param("stack_pointer", "0", marks=open_bug("the stack pointer is checked when it is loaded")),
    ],
)
def test_an_address_of_the_hosts_does_not_fault_until_it_is_reached_for(simclock, case, answer):
    program = compile_c(simclock, c_source("vms/unmade_accesses.c"), "-mavx2")
    check_natively([simclock.folder / program, case, hex(KERNEL)], answer)
    assert output_of(simclock, {"kind": "vm", "run": [program, case, hex(KERNEL)], "expect": "any"}) == answer
