# A state hid a lost history from a new done line

**Showed as:** a run from a state gave a server a `done` line, and passed on a history that a `kill` had cut.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** lost changes were noted only for processes that could report in the saved scenario.

**Fix:** a run that saves a state notes them for every program.

**Tests:** `test_a_run_from_a_state_that_adds_a_done_line_knows_what_a_kill_undid`, in both kinds of guest.

**Cost:** a few more notes in a state.
