"""Programs that are linked at fixed addresses, whose low memory the worker keeps somewhere else."""

import pytest

from support.small_programs import c_source, compile_c

STORES = 20_000

# The first is how clang walks a global array: rax counts up to 0.
COUNTED_STORES = {
    "base": "incb data+%c0(%%rax)",
    "index": "incl data+4*%c0(,%%rax,4)",
    "segment": "incb %%gs:data+%c0(%%rax)",
}


def run_program(simclock, source, *flags):
    program = compile_c(simclock, source, "-no-pie", *flags)
    return simclock.run({"duration": "5s", "guests": {"a": {"run": program}}}, cores=1, hosts=1)


@pytest.mark.parametrize("form", COUNTED_STORES)
def test_a_store_with_a_negative_count_does_not_trap(simclock, form):
    flags = f'-DSTORE="{COUNTED_STORES[form]}"', f"-DSTORES={STORES}"
    run = run_program(simclock, c_source("machine/counted_stores.c"), *flags)
    assert int(run.stdout("a")) == STORES
    assert run.chores("a")["host_signals"] < STORES / 100


def test_a_ring_uses_registered_buffers_in_low_memory(simclock):
    run = run_program(simclock, c_source("machine/low_ring_buffers.c"), "-Wl,--no-as-needed", "-luring")
    assert run.stdout("a") == "5 5 hello\n" * 2
