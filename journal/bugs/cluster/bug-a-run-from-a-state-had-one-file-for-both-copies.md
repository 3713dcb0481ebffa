# A run from a state had one file for both copies

**Found by:** a tester of the store of blocks.

**How it showed.** A run on two local hosts went on from a state of one. It claimed two copies, but damage to either took both.

**Cause.** Both hosts took hard links to the state's files, and the final packs were links to those.

**Fix.** The second host gets real copies, which are checked as it takes them.

**Test.** `test_a_run_from_one_host_s_state_has_two_copies_that_are_apart`.

**Cost.** Such a run copies the state once as it starts, and needs the room for that.
