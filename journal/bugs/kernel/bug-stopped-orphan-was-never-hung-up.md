# A stopped orphan was never hung up

**Showed as.** A job's leader exited while a child in its group was stopped. The child stayed stopped, with its locks.

**Found by:** a tester of programs.

**Cause.** An exit looked at its children's other groups, but not at its own.

**Fix.** It looks at both ties that it cuts: to its children, and to its parent.

**Test.** `conformance/process/losing_a_parent.c`, which Linux runs too.

**Failed tries and cost.** None.
