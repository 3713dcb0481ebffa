# A state's damaged summary refused the run

**How it showed.** `run --from` ended with status 2 if the state's `summary.json` was cut short. With damage to any other file of the state, it began at time 0, as the manual says.

**Found by:** a tester of upgrades and saved states.

**Cause.** A summary that cannot be parsed is bad input to other commands, and `--from` took that for a state of another experiment.

**Fix.** Here it counts as damage.

**Test.** `test_a_state_whose_summary_is_damaged_is_done_without` in `test_saved_states.py`.

**Cost.** None.
