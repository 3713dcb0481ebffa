# A kill's lost pages delayed the next start

**How it showed.** A guest with 1 GiB of shared memory was killed for 1 ms. Its program started again 9 ms later than one with none. In 0.5.0 that program was on time.

**Found by:** a tester of the prices of faults on shared memory (model-run).

**Cause.** A kill ends processes by the code that ends them at an exit, which now [charges for unmapping](bug-freeing-pages-in-memory-was-free.md). The charge fell on a core, as an interrupt.

**Fix.** Whatever a kill charges is dropped.

**Test.** `test_the_pages_that_a_kill_takes_do_not_delay_the_next_start`.

**Failed tries and cost.** None failed. Modelled runs with a kill may have other digests.
