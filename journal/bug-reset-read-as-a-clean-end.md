# A reset during a blocked write read as an orderly end

**How it showed.** The write returned its count, the next read returned 0, and the next write raised SIGPIPE.

**Cause.** The woken write took the socket's error, and then returned its count instead.

**Fix.** A send that has begun leaves the error where it is. Each caller says whether it has: the call's own progress would
be wrong for `sendmmsg`, where it counts messages.

**Test.** `conformance/peers/reset_during_a_write.c`.

**Cost.** None.
