# Splicing into a packet pipe lost bytes

**Showed as.** After a `sendfile` of 100 bytes into an `O_DIRECT` pipe, a read of 60 dropped the other 40. From pipe to pipe, two packets became one.
`SPLICE_F_MORE` was ignored, so one datagram left as two. Reading also found that `vmsplice` dropped the rest of a packet.

**Found by.** A tester of programs, beside a VM.

**Cause.** All of these calls went through the plain `read` and `write`.

**Fix.** Files have `take_spliced`, by which a pipe makes no packets and a socket learns of `SPLICE_F_MORE`. Between pipes, pages are copied one for
one with their kind, and either pipe's `O_NONBLOCK` holds for both.

**Test.** `tests/conformance/ipc/splice_and_packets.c`.

**Failed tries and cost.** As on Linux, each spliced piece now takes a page of the pipe, so small ones fill it sooner.
