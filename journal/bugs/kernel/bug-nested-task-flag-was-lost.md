# A guest lost its nested task flag at instants of real time

**How it showed.** Under `cpu: free`, a program that set bit 14 of its flags found it cleared now and then, and had another
digest in each variation. Under `modelled` the flag could not be set. No real program is known to use it.

**Cause.** The CPU lets `popf` set it, but it was not among a guest's flags, so any stop cleared it. Like the ID flag, it is
also left out by Linux's `sigreturn`, so a tick cleared it too.

**Fix.** It is one of a guest's flags, and the worker's signal handler keeps it. It makes `iretq` fault, so a translated `iretq`
faults too, and the worker clears its own flags before the `iretq` with which it steps a thread.

**Test.** `conformance.machine.nested_task_flag`, which failed before the fix under both models.

**Cost.** One `popf` for each instruction that is stepped with the trap flag.

**Tries at breaking it.** Two processes of two threads set and cleared the flag around `fork`, sleeps, clock reads and long loops, with
and without a timer's signal. They printed what they do on Linux. Under each of `free` and `modelled` there was one digest: on one to
three hosts, with checkpoints, `--strace` or `isolate`, and without `rewrite_calls`. No restore was tried.
