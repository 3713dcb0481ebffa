"""What a fork leaves out is gone from the child at once, and not when its host process first runs."""

from support.small_programs import c_source, compile_c

# At every instant at which there can be a checkpoint, a child has yet to run.
SOURCE = c_source("memory/fork_omissions.c")


def test_a_checkpoint_before_a_childs_first_step_changes_nothing(simclock):
    scenario = {"duration": "5s", "guests": {"a": {"run": compile_c(simclock, SOURCE, "-w")}}}
    plain = simclock.run(scenario)
    simclock.check_crash_changes_nothing(scenario, plain)
    rounds = [line.split()[:2] for line in plain.stdout("a").splitlines()]
    assert len(rounds) == 10 and ["1", "0"] in rounds and all(has_file == "0" for _, has_file in rounds), rounds
