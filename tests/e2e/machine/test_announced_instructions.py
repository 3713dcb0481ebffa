"""Under `cpu: measured`, cpuid is the host's, so all that it announces must work."""

from support.small_programs import c_source, compile_c


def test_they_still_work_while_the_guest_is_looked_at_for_a_spin(simclock):
    program = compile_c(simclock, c_source("machine/announced_instructions.c"))
    run = simclock.run({"duration": "600s", "guests": {"a": {"run": program, "cpu": "measured"}}})
    assert run.stdout("a") == "done"
