# A received folder put its state anywhere

**Found by:** a tester of the fixes to the operator's tools and to room.

**How it showed.** `resume` of a folder from someone else wrote `summary.json` and `agents/` into whichever folder its summary named as `state_folder`, and exited with 0.

**Cause.** `--save` is kept in the summary until the state is delivered, and nothing showed that this user had given it.

**Fix.** The summary also keeps the identity of the results folder, from its inode and birth time. A move keeps that, and a sender cannot know it. Any other folder keeps the state to itself, and says so.

Asking only that the target be absent or empty would still have let a sender make folders anywhere. A marker at the target would have been left behind by each run that fails, and guests may list that folder.

**Test.** `test_only_the_folder_that_was_given_with_save_puts_a_state_anywhere`.

**Cost.** The user's own copy of an interrupted run, or one that was moved to another file system, delivers no state either, and its `resume` exits with 1 once. Where folders have no birth time, the identity rests on the inode alone.
