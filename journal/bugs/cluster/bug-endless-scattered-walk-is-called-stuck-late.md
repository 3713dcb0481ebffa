# An endless walk over scattered pages is called stuck late

**Mended since,** by taking the tenth away. The two walks cannot be told apart, so the choice was which to serve. A user who sets `--stuck-timeout` now gets it, as for any other slow guest, and the failure names
`vm.max_map_count`. The cost is that a walk which ends needs a timeout as long as itself. Its test, which asked for the leniency, went. What follows is from before.

**How it shows.** A VM with `cpu: free` loops for ever, with no call, over more scattered pages than the host will map. The run fails and names it, but only after about ten
times `--stuck-timeout`, which by default is 20 minutes. The promise is one timeout, which 0.5.0 kept. No result is wrong. Raising `vm.max_map_count` avoids it, and so does the default model.

**Found by:** a tester of the fix for [walks that were wrongly called stuck](../vm/bug-vm-met-the-hosts-mapping-limit.md), model-run.

**Cause.** That fix. While the host's faults slow a VM, the timeout runs at a tenth of its speed.

**Why it is not mended.** When the timeout is up, an endless walk has done exactly what a long one has. Any rule that fails the first then also fails the second, which would take
seconds on a real machine: that was the old bug. Only cheaper faults would mend both, and the host's limit forces them. Of the two, a late failure of a broken program is the lesser harm.

**Failed try.** A limit on the work counted at one instant, in place of the tenth, let the endless walk run for hours.

**Test.** `test_an_endless_walk_over_scattered_pages_is_called_stuck_on_time` is expected to fail. `test_an_endless_walk_over_scattered_pages_is_called_stuck` shows that the run does end.
