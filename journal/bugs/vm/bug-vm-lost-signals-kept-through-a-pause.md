# A VM lost signals that had waited through a pause

**How it showed.** 400 `signal` events and then one of another kind fell in one pause. A process guest got the last, and a VM
did not. A VM whose root programs had filled their queue of pending signals got none at all, pause or no pause.

**Cause.** The worker gave the kernel all waiting orders at one instant, and its queue dropped those past 256. Orders then reach
init as queued signals, which count against root's `RLIMIT_SIGPENDING`. Steps of the clock went the same way.

**Fix.** Init reports each order that it has obeyed, and the worker keeps all but 64 until then. While it keeps any, the kernel
asks before each move of its clock, so that the next is given at the same instant under any plan. Init has no limit on pending
signals, and gives its programs the usual one. [A later fix](bug-vm-lost-an-order-for-lack-of-memory.md) made that needless.

**Test.** `test_all_the_signals_that_wait_through_a_pause_arrive` in `test_vm_programs.py`.

**Failed tries and cost.** None. An order costs init one more system call.

**Tries at breaking.** 2,000 signals, a step of the clock and a last signal in one pause of a VM that was computing, with a
second pause 100 µs after the first. The step and the last signal arrived, with one digest on one host and on two.
