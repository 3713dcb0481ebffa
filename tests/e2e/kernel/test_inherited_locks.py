"""Priority-inheritance locks across a restore."""

from support.small_programs import c_source, compile_c

# Each holder ends with the lock, which is on no robust list.
HEIRS = c_source("kernel/heirs.c")


def test_waiters_that_were_restored_inherit_the_lock_of_a_holder_that_ends(simclock):
    scenario = {"duration": "2s", "guests": {"a": {"run": compile_c(simclock, HEIRS), "expect": 0}}}
    plain = simclock.run(scenario)
    assert plain.stdout("a").splitlines() == ["0 0 0", "1 0 1", "2 0 1"]
    simclock.check_crash_changes_nothing(scenario, plain)
