# A signal that was survived excused a later death

## The problem
A process handled a `signal` event's `SIGABRT`, went on, and called `abort` two seconds later. The run completed. Init kept a bit for
each signal that an event had ever sent, and excused any death by one of them.

## Options
- **Excuse only a signal that is not caught.** Redis, Go's runtime and Python's `faulthandler` catch such a signal, report it, and
  raise it again. They do die of it.
- **Excuse a death before the handler returns.** A shell's trap and the JVM return first, and a VM's init cannot see the return.
- **Excuse a caught signal for a short time.** This is what we do: 500 ms, not counting pauses. `SIGTERM`, `SIGINT` and `SIGQUIT` ask
  a process to leave, which may take it minutes, so they have no limit. Nor has a signal that is not caught, since it may be blocked.

A process that survives a signal and then dies of the same one within 500 ms is still excused.
