# A VM paid for a string again after each signal

**Showed as:** filling 64 MiB of new memory with `rep stosb` took 9 ms, and 21 ms beside a timer of 1 ms with an empty handler.

**Found by:** a review of the fix for [computing in a VM](bug-vm-computes-for-free.md).

**Cause:** a string pays for its whole length first, and the thread notes that when a page fault interrupts it. Any stop in a signal's
handler wiped the note, so the rest was charged again.

**Fix:** the note lasts until the thread is back at that instruction.

**Test:** `test_a_string_that_signals_interrupt_is_paid_for_once`.

**Failed tries and cost:** none.

**Tries at breaking:** by a review of the fix, model-run. It broke when the handler had a string of its own that faulted, since a thread remembered
only one. Filling 32 MiB under a 200 µs timer then took 1,481 ms, for 4.6 ms with a handler that touched no new page.

**Tries at breaking:** a tester gave the handler a string of its own that faults, which took the note's place. Filling 32 MiB then took 1,481 ms against 4.6.
Now that strings [run in pieces](bug-vm-long-string-held-off-signals.md), only the rest of one piece is paid again, and it takes 5.3 ms.
