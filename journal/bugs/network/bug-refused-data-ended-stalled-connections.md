# Stalled connections timed out once a guest's TCP buffers held 3 GiB

**How it showed.** A guest filled 9,000 connections whose readers had asked for large buffers, and began to read 2,000 s later.
6,095 of them never gave the rest of their bytes.

**Cause.** Past 3 GiB a segment with data was dropped whole and unanswered. Its sender took that for a dead path and gave up, and
the acknowledgement that the segment carried was lost too.

**Fix.** Only the data is refused, and the answer closes the window, as Linux's does. The next read opens it.

**Test.** `Timers.AReceiverWithoutMemoryKeepsItsPeerWaitingAndCanStillSend`. The run above needs over 3 GiB, so it was made by
hand: all 9,000 connections complete.

**Failed tries and cost.** None. A sender resends refused data at its next timeout, which may be 120 s after the read.

**Tries at breaking it.** 400 seeded transfers both ways, with loss, reordering and memory that comes and goes, found
[a window that stayed closed](../kernel/bug-closed-window-outlasted-the-lack-of-memory.md).
