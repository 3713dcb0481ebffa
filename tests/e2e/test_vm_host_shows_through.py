"""Instructions with which a VM's program could read its host."""

from pathlib import Path

import pytest

from small_programs import compile_c
from vm_harness import check_conformance

pytestmark = pytest.mark.usefixtures("vm_kernel")
IN_PLACE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the code runs in place, and no host traps it")


@pytest.mark.parametrize("cpu", ["modelled", pytest.param("free", marks=IN_PLACE)])
def test_rdrand_repeats(simclock, cpu):
    source = """#include <stdio.h>
        int main(void) {
          unsigned long number;
          asm volatile("1: rdrand %0; jnc 1b" : "=r"(number) : : "cc");
          printf("%lx", number);
        }"""
    scenario = {"duration": "1s", "guests": {"box": {"kind": "vm", "cpu": cpu, "run": compile_c(simclock, source)}}}
    assert simclock.run(scenario).stdout("box") == simclock.run(scenario).stdout("box") != ""


def test_rdrand_follows_the_seed(simclock):
    source = """#include <stdio.h>
        int main(void) {
          unsigned long wide, narrow = -1, tiny = 0, flags;
          asm volatile("rdseed %0; rdrand %k1; rdrand %w2; pushf; pop %3"
                       : "=r"(wide), "+r"(narrow), "+r"(tiny), "=r"(flags));
          printf("%lx %lx %lx", wide, narrow, tiny);
          return narrow >> 32 || tiny >> 16 || (unsigned)wide == narrow || (flags & 0x8d5) != 1;
        }"""
    guests = {"box": {"kind": "vm", "run": compile_c(simclock, source, "-mno-red-zone")}}
    first, again, other = (simclock.run({"duration": "1s", "seed": seed, "guests": guests}) for seed in (1, 1, 2))
    assert first.stdout("box") == again.stdout("box") != other.stdout("box")


@pytest.mark.parametrize("name", ["generated_telltales", "segment_limit"])
def test_a_vm_gets_the_answers_of_a_process_guest(simclock, name):
    check_conformance(simclock, f"machine/{name}")


@pytest.mark.xfail(
    not {"avx512f", "mpx", "ospke"}.isdisjoint(Path("/proc/cpuinfo").read_text().split()),
    strict=True,
    raises=AssertionError,
    reason="`xsave` stores all the registers that the host has",
)
def test_xsave_tells_nothing_of_the_host(simclock):
    check_conformance(simclock, "machine/unasked_instructions")
