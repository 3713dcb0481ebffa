# Ctrl-C was ignored while hosts joined

**How it showed.** With a needed host's disk hung on a sent file, a run took 62 s to end after two interrupts, and then called it bad input.

**Found by:** a review of the fix for [hung joins](../files/bug-hung-join-held-up-the-start.md).

**Cause.** Interrupts were counted from the start, but first looked at once every host had joined.

**Fix.** The hosts join on another thread. A second interrupt stops that at once, and a first after 5 s, in which the hosts can store the setup for `resume`.

**Test.** `test_an_interrupt_ends_a_join_that_hangs`.

**Tries at breaking:** an interrupt of a `resume` whose join hung. The summary kept its `saved_until_ns`, and the folder verified.
