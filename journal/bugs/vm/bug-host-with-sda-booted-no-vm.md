# No VM booted on a host that has /dev/sda

**Cause:** `mke2fs` runs in the host's tree, and looked its device 8:0 up in the host's `/sys`. Those files are shorter
than their sizes, which the worker took for a change.

**Fix:** a VM finds the host's `/dev`, `/proc`, `/run` and `/sys` empty.

**Test:** `test_the_tree_that_a_vm_is_formatted_from_shows_no_device_of_the_host`. The boot itself was checked with a
device 8:0 in a private `/sys`, and not on such a machine. **Cost:** none.

**Tries at breaking.** As root, mounting the host's `/usr/../sys`, `//sys`, `/sys/block`, `/proc/self`, `/dev/../dev` and
`/var/run`. Five were refused and one was empty. No host with a `/dev/sda` was at hand.
