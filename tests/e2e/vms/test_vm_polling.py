"""Where a VM's kernel polls, its clock goes on."""

import pytest

from support.small_programs import c_source, compile_c


@pytest.mark.parametrize("cpu", ["modelled", "free"])
def test_a_polling_ring_completes_its_request(simclock, vm_kernel, cpu):
    source = c_source("vms/polling_ring.c")
    program = compile_c(simclock, source, "-Wl,--no-as-needed", "-luring")
    run = simclock.run({"duration": "3s", "guests": {"box": {"kind": "vm", "cpu": cpu, "run": program}}})
    assert run.stdout("box") == "4096\n"
