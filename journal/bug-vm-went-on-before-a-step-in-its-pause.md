# After a pause, a VM's program went on before the clock's step

**Showed as:** a VM was paused, and its clock was stepped by an hour in that time. A program then read the old time once, and so believed that it
still held its lease. One that was sent `SIGKILL` during the pause still printed after it.

**Found by:** a tester of guests, with random schedules of kills, pauses and steps.

**Cause:** init carries out steps and signals. At the end of a pause the program's overdue timer fires in the same instant, and the scheduler could
choose the program first. A program could also have been paused in the middle of a call.

**Fix:** while init has an order to obey, no other task begins a call or goes back to its own code. A task that was killed meanwhile does not
make the call that it had come for.

**Test:** `test_what_came_during_a_pause_takes_effect_before_a_program_goes_on`.

**Failed tries and cost:** none failed. Each step or signal holds a VM's programs for the few calls that init makes.

**Tries at breaking:** by a review of the fix, model-run. Up to 15,000 signal events came while a flood of packets and a slow disk exhausted a VM's
memory, and no program stayed held. But a program that was computing as the pause began made one more call before a `SIGSTOP` or `SIGABRT` that had
come during it.

**Tries at breaking, and still open:** a tester found that a thread that has run ahead to a call, and is paying for its computing when the pause comes, still
makes that one call before a `SIGSTOP`, a signal that dumps core, or one that it handles. `test_a_program_that_was_stopped_in_a_pause_makes_no_more_calls` is
expected to fail. Going back over the call if an order came meanwhile should mend it, and was not tried.

Process guests had the same bug, which is [mended](bug-call-came-before-a-signal-in-a-pause.md).
