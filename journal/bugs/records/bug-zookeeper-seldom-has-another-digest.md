# The ZooKeeper example seldom ended with another digest

**How it showed.** Two of about 160 runs of `examples/zookeeper/ensemble.yaml`, on two workers of a busy host, ended with digests of their
own, and no warning. In the one that was kept, the client's Java, which starts at 60 s, sent its first packet 7.5 ms early. All before that was
the same.

**Cause.** [A tick cleared the ID flag](../kernel/bug-a-tick-cleared-the-id-flag.md). A JVM changes that flag twice as it starts, 6 ms apart, to learn
whether there is a `cpuid`. If the first try is struck, it does not start. The second is for the CPU's name. If that is struck, it goes on without the
name and says nothing, but has run fewer instructions.

Clearing the flag by hand at the second try of that one JVM made it send its first packet 7.508 ms early. Real signals do it too. A
short Java program ran 300 times with a timer's signal every 120 µs. With the old handler, one run had the digest of a struck second try,
and one that of a struck first. With the mended handler all 300 agreed.

**Fix.** That of the ID flag. Both odd runs were of builds from before it, and over 900 since have agreed.

**Test.** `conformance.machine.identification_flag` computes with the flag set until ticks have come.

**Wrong guesses.** The ID flag was ruled out because builds with and without its mend gave the same usual digest, and because only the first
try was known. `FaultProbes`, the timer that collects stores to mapped files, and the host's page tables were suspected instead. So was
`count_pages` comparing counts of faults across a move to another host process, but a move resets the count.

**What else was forced.** A build for the purpose recorded the instant, registers, budget and touched pages at each of the example's stops, and all
private memory at each `connect`, `execve` and exit. None of these changed a byte of that, alone or together:

- stopping clock reads as if at a horizon, and observing bursts, at random;
- letting pages of generated code check themselves, emptying the lookup tables, and dropping all translations, at random;
- filling the kernel's new blocks and its stack with random bytes, and moving its blocks about;
- moving guests out of the worker at random, by copy and by fork; closing watched mappings; ignoring the count of faults;
- a timer's signal every 250 µs. One every 40 µs comes faster than a busy host can deliver it, and overflows the worker's signal stack.

Killing workers every few seconds, with a checkpoint every 200 ms, kept the digest in 12 runs. So did 192 runs while the host migrated 9 million pages.
A worker remembers its first look at each of the host's files, and maps only copies in memory, so neither a package's installation nor
eviction from the host's cache was tried. Nor was the host's merging of equal pages, which takes a setting of the whole machine.
