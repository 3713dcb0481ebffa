"""Instructions with which a VM's program could read its host."""

import subprocess

import pytest

from support.harness import PROGRAMS
from support.open_bugs import output_of
from support.small_programs import c_source, compile_c
from support.vm_harness import check_conformance

pytestmark = pytest.mark.usefixtures("vm_kernel")
on_both_cpus = pytest.mark.parametrize("cpu", ["modelled", "free"])


@on_both_cpus
def test_rdrand_repeats(simclock, cpu):
    source = c_source("vms/rdrand_repeats.c")
    scenario = {"duration": "1s", "guests": {"box": {"kind": "vm", "cpu": cpu, "run": compile_c(simclock, source)}}}
    assert simclock.run(scenario).stdout("box") == simclock.run(scenario).stdout("box") != ""


def test_rdrand_repeats_under_a_single_step(simclock):
    source = c_source("vms/rdrand_repeats_under_single_step.c")
    guest = {"kind": "vm", "run": compile_c(simclock, source, "-mno-red-zone")}
    assert output_of(simclock, guest) == output_of(simclock, guest)


@on_both_cpus
def test_a_single_step_is_one_instruction_and_gets_the_guests_answer(simclock, tmp_path, cpu):
    program = compile_c(simclock, (PROGRAMS / "stepped_telltales.c").read_text())
    guest = {"kind": "vm", "cpu": cpu, "run": program}
    assert output_of(simclock, guest) == subprocess.check_output(tmp_path / program, text=True).strip()
    lines = output_of(simclock, {**guest, "run": f"{program} answers"}).splitlines()
    assert len(lines) > 2 and len(set(lines)) == 1, lines


@on_both_cpus
def test_rdrand_follows_the_seed(simclock, cpu):
    source = c_source("vms/rdrand_follows_seed.c")
    guests = {"box": {"kind": "vm", "cpu": cpu, "run": compile_c(simclock, source, "-mno-red-zone")}}
    first, again, other = (simclock.run({"duration": "1s", "seed": seed, "guests": guests}) for seed in (1, 1, 2))
    assert first.stdout("box") == again.stdout("box") != other.stdout("box")


@on_both_cpus
@pytest.mark.parametrize("name", ["generated_telltales", "segment_limit"])
def test_a_vm_gets_the_answers_of_a_process_guest(simclock, name, cpu):
    check_conformance(simclock, f"machine/{name}", cpu=cpu)


@on_both_cpus
def test_xsave_tells_nothing_of_the_host(simclock, cpu):
    check_conformance(simclock, "machine/unasked_instructions", cpu=cpu)


SAVES = c_source("vms/saves.c")


@on_both_cpus
def test_saved_registers_are_a_process_guests_to_the_byte(simclock, cpu):
    program = compile_c(simclock, SAVES)
    guests = {"vm": {"kind": "vm", "cpu": cpu, "run": program}, "process": {"run": program}}
    run = simclock.run({"duration": "1s", "guests": guests})
    assert run.stdout("vm").split() == run.stdout("process").split() != []


@on_both_cpus
def test_a_signals_frame_tells_nothing_of_the_host(simclock, cpu):
    guest = {"kind": "vm", "cpu": cpu, "run": f"{compile_c(simclock, SAVES)} frame"}
    frame = simclock.run({"duration": "1s", "guests": {"box": guest}}).stdout("box")
    assert frame.split() == ["ffff0000", "00" * 48 + "07" + "00" * 7]
