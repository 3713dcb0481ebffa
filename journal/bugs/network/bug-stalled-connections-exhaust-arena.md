# Stalled connections exhausted a guest's kernel and aborted its worker

**How it showed.** A server wrote to 2,600 clients that had stopped reading, and the worker aborted on every retry.

**Cause.** Each connection could buffer 4 MiB, and nothing limited all of them together.

**Fix.** `TcpMemory` counts all buffers against Linux's default `tcp_mem`. Past it a connection keeps an equal part and
always 4 KiB, and polls as writable only when it may send.

**Test.** `test_all_tcp_buffers_together_keep_to_a_part_of_the_guests_memory` in `test_guest_kernel_limits.py`.

**Failed tries and cost.** The first try also dropped received data at that limit. The one live connection then paid a
timeout for every few kilobytes, and did not move 4 MiB in 600 s. So data is refused only past 3 GiB.
A guest with little `memory` and many bulk flows has smaller send buffers than before. Pipes and Unix sockets
have [a limit of their own](../kernel/bug-pipes-and-unix-sockets-exhaust-arena.md).

**Tries at breaking it.** Beside 200 stalled connections, blocking, edge-triggered, `sendfile` and `MSG_WAITALL`
transfers of 1 MiB took 6 ms. [Corked ones crawled](bug-corked-sender-crawled-without-memory.md), and past 3 GiB
[connections timed out](bug-refused-data-ended-stalled-connections.md); both are mended. So is
[a slow reader with `SO_RCVLOWAT`](../kernel/bug-low-water-mark-crawled-without-memory.md).
Over the network, a guest of 64 MiB sent 600 KB to each of 150 stalled readers, edge-triggered and half of them corked.
All of it arrived, with the same digest across a crash.
