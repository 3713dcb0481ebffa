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

## Within the 500 ms
That still excused a process that survived a signal, went back to its work, and aborted 5 ms later. A tester of the known issues listed it (model-run).

Init now looks at the process each millisecond. Once all its threads sleep, and the first does not block the signal as a handler would, it has survived.
Both kinds of guest can see that, where a VM's init cannot see a handler's return. The test is `test_a_process_that_has_slept_since_its_handler_has_survived_the_signal`.
The cost is that a program which sleeps between its handler and its death, as a shell does whose trap waits for a command, now fails the run.

## A process that never sleeps again
One that only computed until it aborted was still excused. We had thought that it makes the same calls as Python does when it runs a handler late.

We first ended the excuse at the handler's return, for the signals that a program brings on itself, such as `SIGABRT` and `SIGSEGV`. That failed the tested case of Python.
But the calls do differ. A program that puts off dying takes its handler away, and then sends the signal. An `abort` or a fault meets the handler a second time.
So such a signal is spent once its handler has returned, and has then been called again or was gone already. Both kernels remember that handler's frame, and watch for its `sigreturn`.

Looking at the signal mask would not have done. Redis and `faulthandler` use `SA_NODEFER`, so theirs never shows a handler, and an `abort` may come before the first look.
The test is `test_a_process_that_has_computed_since_its_handler_has_survived_the_signal`. The cost is that a late handler of an event's `SIGABRT` that calls `abort` now fails the run.
