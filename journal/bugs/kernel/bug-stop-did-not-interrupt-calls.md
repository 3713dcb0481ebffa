# A stop did not interrupt calls

**How it showed.** After SIGSTOP and SIGCONT, `epoll_wait` and `semop` waited on where Linux gives `EINTR`. A stopped opener of a
FIFO counted as its reader, and a second thread's long write was not cut short.

**Cause.** A stop only took threads off their wait queues. On Linux each thread leaves its call, as for any signal.

**Fix.** A stop ends a call that has made progress with that result. It gives `EINTR` to `epoll_wait`, `semop`, `sigtimedwait`,
`io_getevents` and socket calls with a timeout, and the opening of a FIFO begins again. A thread that was already woken first has
one more attempt, since its semaphore may have been taken for it.

**Test.** `conformance.signals.stopped_calls`, in a first and a second thread.

**Cost.** None.

**Tries at breaking.** Beside a VM guest: a stop that is ended at once, one that outlasts the call's timeout, ignored signals, and
thousands of stops among `msync`, `fsync` and cold reads all agreed. Two calls did not, and are now mended and in the same test. A
lingering `close` waited on, where Linux's returns. And `epoll_pwait` lost its own mask at the stop, so a signal that came meanwhile
was not handled as it returned.

A review of that (model-run) stopped `epoll_pwait` in seven more ways: past its timeout, with data, with handled, ignored and fatal signals, and twice. The
results, masks and pending signals were Linux's.
