# A stopped process took wake-ups that were meant for others

**How it showed.** With one of two workers under SIGSTOP, nobody answered a connection that both awaited with
`EPOLLEXCLUSIVE`. A shared semaphore's post was lost in the same way.

**Cause.** Stopping only set a flag. Each thread stayed on its wait queues, so a wake-up for one waiter could go to it.

**Fix.** `stop_process` takes every thread off its wait queues, its futex's queue and its System V semaphore set. A
continued call waits afresh. An epoll set now keeps the threads in `epoll_wait` apart from those that only poll it,
since only the first kind may claim an exclusive event.

**Test.** `conformance.signals.stopped_waiters`, for epoll, futexes and semaphores.

**Failed tries and cost.** Waking each thread for one more attempt, as Linux does, was considered and dropped: the
parent hears of the stop at once here, so an attempt could take data after that. Each epoll set is 24 bytes larger.

**Tries at breaking it.** 24 waits (pipes, sockets, queues, semaphores, locks, futexes, epoll and inotify), in a first
and a second thread, were stopped beside another waiter and compared with a VM guest. No wake-up was lost. What differed
is in [bug-stop-did-not-interrupt-calls.md](bug-stop-did-not-interrupt-calls.md).
