# The ZooKeeper example seldom ends with another digest

**This is open, and its cause is not known.**

**How it showed.** Two of about 160 runs of `examples/zookeeper/ensemble.yaml`, on two workers of a busy host, ended with digests of their
own, and no warning. In the one that was kept, the client's Java, which starts at 60 s, sent its first packet 7.5 ms early. All before that was
the same. Any small change of a price can move a JVM's start by as much.

**Tries.** None of these changed a digest, in a few runs each: observing random bursts instruction by instruction; stopping half
of all bursts at their first clock read; letting random pages of generated code check themselves; dropping all translations at random; a flood of
ticks; checkpoints in the middle of a JVM's start. Nor did 192 starts of that client alone.

**Suspects.** Both were of a build with `FaultProbes`, and with the timer that collects stores to mapped files. A build from before those had one odd
run in 152, but of another look: a server's Java said "Error occurred during initialization of VM" at 0.07 s. That may be the same fault or a second one.
It went on "Unknown x64 processor: SSE2 not supported", so the stub that a JVM generates to read `cpuid` seems to have misrun. That is the best lead.
Whether 0.3.0 has the fault was not tried. The host's page tables, by which first touches are counted, were not ruled out.

**Later tries.** The JVM that did not start is explained by [the ID flag](bug-a-tick-cleared-the-id-flag.md). That does not explain the
7.5 ms: builds with and without that mend give the same usual digest. With it, 608 runs on two workers all agreed: 260 plain, 24 with a
checkpoint every 10 ms, 192 at 48 at a time while the host was made to migrate 9 million pages, and 132 beside other work. So did 211
more. A wrong guess: that `count_pages` compares counts of faults across a move to another host process. A move resets the count.

**Test.** `test_zookeeper_survives_its_leader` in `tests/e2e/test_network_programs.py` fails when it strikes. No test makes it strike.
