"""A store to an address that is not the guest's own faults, as on Linux, whatever the worker has there."""

import pytest

from support.open_bugs import on_the_way, open_bug
from support.small_programs import address_in_worker, c_source, compile_c


@pytest.mark.parametrize("linking", ["-pie", "-no-pie"])
@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_no_kind_of_store_reaches_another_guest_or_the_worker(simclock, cpu, linking):
    victim, program = (compile_c(simclock, c_source("machine/wild_stores.c"), flag) for flag in ("-pie", linking))

    def run(*addresses):
        guests = {"victim": {"run": victim}, "wild": {"run": [program, *addresses], "cpu": cpu}}
        return simclock.run({"duration": "5s", "guests": guests}, cores=1, hosts=1)

    address, _ = run("0x10").stdout("victim").split()
    both = run(address, hex(address_in_worker("__data_start")))
    assert both.stdout("wild") == "done\n"
    assert both.stdout("victim").split() == [address, "0"]


@open_bug("the fence does not check these two forms")
@pytest.mark.parametrize(
    "way",
    [
        "wrgsbase %%rdi; xor %%edi, %%edi; movq $1, %%gs:(%%edi)",
        "sub %%rsi, %%rdi; shl $3, %%rdi; bts %%rdi, data(%%rip)",
    ],
    ids=["narrow address in a segment", "bit offset from the code"],
)
def test_a_rare_kind_of_store_reaches_no_other_guest(simclock, way):
    program = compile_c(simclock, c_source("machine/wild_stores.c"), f'-DFURTHER_WAY="{way}"')

    @on_the_way()
    def seen_by_victim(address):
        guests = {"victim": {"run": program}, "wild": {"run": [program, address]}}
        return simclock.run({"duration": "5s", "guests": guests}, cores=1, hosts=1).stdout("victim").split()

    address, _ = seen_by_victim("0x10")
    assert seen_by_victim(address) == [address, "0"]
