"""A load or store at an address that is not the guest's own faults, as on Linux, whatever the worker has there."""

import pytest

from support.host_cpu import RARE_STORES, WIDEST_VECTORS
from support.small_programs import address_in_worker, c_source, compile_c


@pytest.mark.parametrize("linking", ["-pie", "-no-pie"])
@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_no_kind_of_store_reaches_another_guest_or_the_worker(simclock, cpu, linking):
    source = c_source("machine/wild_stores.c")
    victim, program = (compile_c(simclock, source, flag, WIDEST_VECTORS, *RARE_STORES) for flag in ("-pie", linking))

    def run(*addresses):
        guests = {"victim": {"run": victim}, "wild": {"run": [program, *addresses], "cpu": cpu}}
        return simclock.run({"duration": "5s", "guests": guests}, cores=1, hosts=1)

    address, _ = run("0x10").stdout("victim").split()
    both = run(address, hex(address_in_worker("__data_start")))
    assert both.stdout("wild") == "done\n"
    assert both.stdout("victim").split() == [address, "0"]


@pytest.mark.parametrize("linking", ["-pie", "-no-pie"])
def test_a_guest_can_read_just_what_its_maps_show(simclock, linking):
    """Three guests, since slots are laid out in threes."""
    program = compile_c(simclock, c_source("machine/wild_loads.c"), linking)
    run = simclock.run({"duration": "60s", "guests": {name: {"run": program} for name in "abc"}}, cores=1, hosts=1)
    assert [run.stdout(name) for name in "abc"] == ["done"] * 3
