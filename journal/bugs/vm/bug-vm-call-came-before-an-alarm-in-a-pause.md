# After a pause, a VM's program made one more call before its alarm's handler

**How it showed.** A program wrote a line every 8.4 µs, and had an alarm whose handler ends it. The alarm came due in a pause. Of ten VMs, paused 1 µs apart,
nine wrote once more, within 3 µs of the pause's end. Most were paused while computing, one 0.9 µs after its last line, so they were not inside the call.
Without the handler, the alarm killed nine of ten before they wrote; the tenth was paused 0.2 µs before its line. With 127 µs between lines, none of four wrote.

**Found by:** a tester of [the fix for process guests](../kernel/bug-call-came-before-a-timer-in-a-pause.md) (model-run).

**What Linux may do.** It finishes a call that it has begun, and a hypervisor may deliver an overdue timer's interrupt late, so no program can count on the order.
But once that interrupt has come in a program's own code, the handler runs before the next instruction. The fatal alarm shows that the timer had fired here.

**Cause,** by reading. A thread runs ahead to its call and then pays for the way there. `simclock_begin_system_call` put that call off only for a fatal signal,
or for one that waited after [an order from an event](bug-vm-went-on-before-a-step-in-its-pause.md). A program's own timer gives no order.

**Fix.** The end of a pause counts as an order does. The kernel also takes every interrupt that fell due in the pause before a thread goes on. Its clock stops for one
thing at a time, so a thread whose computing ended in the pause could else have run ahead again before the timer had fired.

**Test.** `test_an_alarm_that_came_due_in_a_pause_is_handled_before_the_next_call`.

**Failed tries and cost.** None failed. Putting a call off for any signal was not tried, since a timer that is quicker than the call's price would then starve it.
