# A reset during a blocked write read as an orderly end

**How it showed.** The write returned its count, the next read returned 0, and the next write raised SIGPIPE.

**Cause.** The woken write took the socket's error, and then returned its count instead.

**Fix.** A send that has begun leaves the error where it is. Each caller says whether it has: the call's own progress would
be wrong for `sendmmsg`, where it counts messages.

**Test.** `conformance/peers/reset_during_a_write.c`.

**Cost.** None.

**Tries at breaking it.** A blocked `send`, `writev` and `sendmsg`, each followed by `recv`, `send` or `SO_ERROR`, answered
as on Linux. After a short `sendfile` we report the reset too, where Linux swallows it.
