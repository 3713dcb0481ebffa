# `help` and `--version` gave status 0 when they could not print

**Showed as:** `simclock --version >/dev/full` exited with 0.

**Found by:** a tester of the operator's tools.

**Cause:** they returned before the check that other commands make of their standard output.

**Fix:** they make the same check.

**Test:** `test_a_command_whose_answer_cannot_be_written_fails`.

**Failed tries and cost:** none.
