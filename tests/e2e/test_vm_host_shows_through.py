"""Instructions with which a VM's program could read its host."""

import pytest

from small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no host traps it, and a VM's translations copy it")
@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_rdrand_repeats(simclock, cpu):
    source = """#include <stdio.h>
        int main(void) {
          unsigned long number;
          asm volatile("1: rdrand %0; jnc 1b" : "=r"(number) : : "cc");
          printf("%lx", number);
        }"""
    scenario = {"duration": "1s", "guests": {"box": {"kind": "vm", "cpu": cpu, "run": compile_c(simclock, source)}}}
    assert simclock.run(scenario).stdout("box") == simclock.run(scenario).stdout("box") != ""
