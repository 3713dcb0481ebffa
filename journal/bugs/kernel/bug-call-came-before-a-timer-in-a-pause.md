# After a pause, a process made one more call before the signal of its own timer

**How it showed.** A busy program had set an alarm to end it, as one may for a lease. The alarm came due in a pause, and the program still wrote a line
when the pause ended.

**Found by:** a tester of [the fix for signals in a pause](bug-call-came-before-a-signal-in-a-pause.md) (model-run).

**Cause.** That fix looked for signals before the overdue timers had fired.

**Fix.** It looks once they have.

**Test.** `test_a_timer_that_came_due_in_a_pause_signals_before_the_next_call`.

**Failed tries and cost.** None tried. Digests change where a busy guest's timer signals in a pause. Three of five VMs that ran the same program also
wrote once more. That is [an open bug](../vm/bug-vm-call-came-before-an-alarm-in-a-pause.md).

**Tries at breaking.** A tester (model-run) tried a handled alarm and a fatal one, with one thread and four, and under `cpu: modelled` also timers that
send `SIGSTOP` or `SIGKILL`. No line came after the pause. With a timer of 50 µs and a pause every 70 µs, each of 3,000 writes was made once.
