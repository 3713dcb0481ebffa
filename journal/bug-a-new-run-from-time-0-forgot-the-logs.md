# A new run from time 0 forgot the logs that were left

**How it showed.** Both copies of one host's log were lost, and a host's file had changed that a guest on another host had read. `resume --as-new-run` completed with the new version. In a new folder, even
lines that had been saved came out differently.

**Found by:** a tester of [the fix that brought that repeat](bug-a-damaged-last-copy-lost-the-run.md) (model-run).

**Cause.** The new run was compared only with the folder's tapes. Those do not say which versions guests met, and a new folder has none.

**Fix.** It first reads all that is left of the old logs. Workers are held to their answers, and the repeat is compared with their records.

**Test.** `test_what_a_new_run_records_again_is_held_to_the_logs_that_are_left`.

**Cost.** One more reading of the logs.

**Still open.** That knowledge ends with the command, so a `resume` after it goes on with the changed file unless the folder shows a difference:
`test_a_new_run_from_time_0_is_held_to_the_old_logs_after_a_resume` is expected to fail. Putting the checksums into the first manifest was tried, and changed nothing, since hosts store none for time 0.
It needs a new field in the ledger. What only the lost log knew is gone in any case.
