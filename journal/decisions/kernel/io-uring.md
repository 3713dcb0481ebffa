# io_uring in a process guest

**Problem.** Stores such as MariaDB and PostgreSQL 18, and fio, use `io_uring`. It gave `ENOSYS`, so they ran on another
path than the one that a lab deploys. It has about forty operations, nearly all of which are system calls that the kernel has.

**Options.** Only the third was built.

| design | why not, or why |
| --- | --- |
| Write each operation again, as AIO does for its six | The waits for the disk, for mapped sources and for sockets would all exist twice. |
| A hidden thread for each request, like Linux's workers | Every request would pay for two switches, and signals, `exec`, exit and `/proc` would each need to know of such threads. 5,000 idle receives would be 5,000 threads. |
| A request is a call without a thread | A handler here never suspends: it keeps its state in a `CallState` and is called again. So a request keeps its own `CallState` and reasons to wake, and borrows a thread for each attempt. |

An attempt needs the process's memory, which only its own host process has. So it is made at the start of the next step of any of the
process's threads, as Linux runs task work. Other guests pay for one flag at each step and one pointer at each wait.

Linux copies a request's vector, address and paths when it is submitted, and handlers read them at every attempt. A request keeps a copy,
and lays it out in 64 KiB of the process's memory before each attempt. No handler changed, except that three now take the call's file in
place of looking up its descriptor, since a registered file has none.

**Oracles.** Three conformance programs pass on Linux and as guests, also with restores at drawn instants. fio finds the disk's arithmetic at depths
of 1, 4 and 32, within 10% of a VM. The 130 tests of liburing 2.3, without its fuzzer's reproducers, were run as guests:

| state | exit with 0 |
| --- | --- |
| First build | 94 |
| With `SQPOLL` and `IOPOLL`, which many tests insist on | 109 |
| With checks of `ioprio`, an index by user data, and cancelling at a process's exit | 114, of which about 8 skip a part |

Six more skip themselves. Of the ten that fail, six want a refusal that we do not give (`SINGLE_ISSUER`, a wrong `wq_fd` and the like) or a batch that goes on
after a fault. The others want multishot `recvmsg`, no `SIGXFSZ` from `fallocate`, a timeout that outlives its process, and the collection of a ring
that was sent over its own socket.

**Wrong guess.** Looking through all requests for one to cancel seemed good enough. A test with 5,000 polls did not end in 40 s. They are now indexed by user data.

**Review.** Of 25 short programs run beside a VM (requests in flight across fork, `exec`, exit, a stop and a closed ring, and selected buffers), three
differed. A receive with `MSG_WAITALL` left its half-filled buffer on offer, so another request overwrote it; it now takes the buffer with its first byte.
Linux cancels a waiting request when its thread exits, and we let it complete. A linked timeout of 30 us ran out before a sync here, and not in the VM.
