# Some socket options are accepted and ignored

This is open, and no fix was tried.

**How it shows.** In a process guest, with no warning:

- Under `cpu: free`, a TCP sender with `SO_MAX_PACING_RATE` at 1 MB/s passes 4 MB over the loopback in 6 µs. Linux takes about 4 s.
- A socket that `SO_BINDTODEVICE` has bound to `eth0` gets a datagram from the loopback.
- A read of a Unix stream with `SO_RCVLOWAT` at 4 returns 2 bytes.
- A datagram with a TTL of 1 passes two routers.

**Found by:** a reading of the manual for limits that excuse a wrong answer (model-run).

**Cause.** The first two are only remembered, the third is heeded only by TCP, and routers do not lower a TTL.

**Tests.** `test_ignored_socket_options.py`, as expected failures. The first three pass in a VM. The last was not run on Linux's routers.

**Failed try.** `SO_TIMESTAMP` on TCP gives the time of the newest data. A test sent three pieces of 32,000 bytes a second apart, and read one byte.
Linux gave the newest time too, probably because it had merged them, so the test was dropped. `SO_PRIORITY` has no test either.
