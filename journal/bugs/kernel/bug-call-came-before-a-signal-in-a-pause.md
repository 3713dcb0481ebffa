# After a pause, a process made one more call before a signal that had come during it

**How it showed.** A busy program was paused for a second, and sent `SIGSTOP` halfway. It wrote a line when the pause ended. So it did before the
handler of a `signal` or `stop_signal`, and so did the other threads of a stopped process.

**Found by:** a tester of VM guests, who ran a process guest as a control (model-run).

**Cause.** A thread runs ahead to its next call and then pays for the time, so a pause nearly always finds it about to make one. Signals were looked at after that.

**Fix.** When a pause ends, a pending stop holds its whole process at once, and a thread with any other signal goes back over the call that it has not begun.

**Test.** `test_a_signal_that_came_in_a_pause_is_taken_before_the_next_call`.

**Failed tries and cost.** None tried. Doing so for every signal could starve a program under a fast timer, so outside pauses a call may still
come first, by at most one burst. Digests change where a busy guest is signalled in a pause.

**Tries at breaking.** A tester (model-run) [broke it with the program's own timer](bug-call-came-before-a-timer-in-a-pause.md). The digest held on one, two
and four hosts, without rewritten calls, and through a restore within the pause.
