"""A load or store at an address that is not the guest's own faults, as on Linux, whatever the worker has there."""

import subprocess
from pathlib import Path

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


@pytest.mark.parametrize("isolate", [False, True])
@pytest.mark.parametrize("through_register", "01")
def test_an_instruction_on_a_global_reaches_just_where_it_does_natively(simclock, isolate, through_register):
    has_movdir64b = "movdir64b" in Path("/proc/cpuinfo").read_text().split()
    command = [
        compile_c(simclock, c_source("machine/far_operands.c"), "-no-pie"),
        through_register,
        f"{has_movdir64b:d}",
    ]
    native = subprocess.check_output(command, cwd=simclock.folder, text=True)
    run = simclock.run({"duration": "5s", "guests": {"a": {"run": command, "isolate": isolate}}})
    assert run.stdout("a") == native == "fault fault 8 4 copied"


@pytest.mark.parametrize(
    "mask, instruction",
    [
        (0, "vpermd (%0), %%zmm1, %%zmm2"),
        (0, "vpaddd (%0), %%zmm1, %%zmm2"),
        (16, "vpcmpeqd (%0), %%xmm1, %%k2"),
        (16, "vpcmpeqd (%0)%{1to16%}, %%zmm1, %%k2"),
        (16, "vpbroadcastd (%0), %%zmm2"),
    ],
)
def test_a_masked_load_from_the_workers_data_faults_as_it_would_from_nothing(simclock, mask, instruction):
    source = f"""#include <signal.h>
      #include <unistd.h>
      static void on_fault(int number) {{ _exit(write(1, "fault", 5) != 5); }}
      int main(void) {{
        signal(SIGSEGV, on_fault);
        #ifdef __AVX512F__
        asm volatile("kmovw %1, %%k1; {instruction}%{{%%k1%}}" : : "r"({address_in_worker("__data_start")}L), "r"({mask}));
        #endif
      }}"""
    program = compile_c(simclock, source, WIDEST_VECTORS)
    native = subprocess.check_output(program, cwd=simclock.folder, text=True)
    assert simclock.run({"duration": "5s", "guests": {"a": {"run": program}}}).stdout("a") == native
