"""A core file that a scenario asks for is taken without the guest's noticing, even in the middle of computing."""

from support.small_programs import c_source, compile_c

SORTER = c_source("machine/sorter.c")


def test_a_core_in_the_middle_of_computing_changes_nothing(simclock):
    program = compile_c(simclock, SORTER)
    settings = [{}, {"core_at": "5ms"}, {"core_at": "21ms"}]
    runs = [simclock.run({"duration": "9s", "guests": {"a": {"run": program, **keys}}}) for keys in settings]
    assert [len(list(run.files("a").glob("simclock-core.*"))) for run in runs] == [0, 1, 1]
    assert len({(run.digest, run.stdout("a")) for run in runs}) == 1
