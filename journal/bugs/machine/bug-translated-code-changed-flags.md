# Translated code changed a program's flags, and the word that `ret N` pops

**How it showed.** Under `cpu: modelled`, a fault's handler saw the carry flag clear after `stc`, if the code there was about to set all the
flags. So did a timer's handler. A VM's handler saw what paying for the block had left. In a process guest, `ret 8` overwrote the word that it popped.

**Found by:** a reading of the manual for limits that excuse a wrong answer (model-run). The timer and the VM came up while mending it.

**Cause.** Both were short cuts for speed. A test of the budget used the flags if the next block set them all, and the flags were then zeroed at a stop
or fault, so that a result did not depend on which translations there were. `ret N` put the translation's own return address in the last word.

**Fix.** No translation changes a flag, in either kind of guest. `ret N` looks its target up, as an indirect jump does.

**Test.** `test_translations_leave_flags_and_the_stack_alone`, which checks its answers natively. Four of its six cases failed before.

**Not taken.** Keeping the short cut for blocks that cannot fault before they set the flags would have left the timer's case. Most blocks begin with a load, so it
would have saved little.

**Cost.** On a busy machine, the medians of three runs of gzip, Python and xz took 16%, 18% and 24% more real time, with a spread as large as that.
Virtual times do not change.
