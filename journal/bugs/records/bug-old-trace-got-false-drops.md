# `trace` of a result from 0.2.0 called packets lost that the guest had answered

**How it showed.** After a `pause`, a `kill` and a `start`, every later packet for that guest was `guest_paused`, beside its replies and a summary with no drops.

**Found by:** a tester of the command-line tools, model-run, with a build of 0.2.0.

**Cause.** Readers work out the fate of a packet that a paused guest kept by replaying the events under today's rules. In 0.2.0 a kill ended a pause.

**Fix.** That replay came with segments of version 3. Older ones keep their recorded fates, which are what their release printed and counted.

**Test.** `test_packets_for_a_paused_guest_keep_the_fates_that_0_2_0_recorded`, on records that 0.2.0 made.

**Cost.** As in their own release, 0.2.0's records call a packet delivered that a paused guest never read.
