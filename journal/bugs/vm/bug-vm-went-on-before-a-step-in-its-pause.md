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

**Second fix:** that thread had run ahead to its call, and was paying for its computing when the pause came. Now a thread that has a signal
waiting, and has missed an order since it last ran, takes the signal first and goes back over the call.
`test_a_program_that_was_stopped_in_a_pause_makes_no_more_calls` and `test_a_call_that_a_signal_event_put_off_is_made_once_after_the_handler` show it.
A call that is put off costs 500 ns twice. As on Linux, the process's other threads stop only once the one that got the signal has run.

**Tries at breaking:** by a second review, model-run. A program that took the memory reserved for interrupts [lost an order, and stayed
held](bug-vm-lost-an-order-for-lack-of-memory.md).

Process guests had the same bug, which is [mended](../kernel/bug-call-came-before-a-signal-in-a-pause.md).
