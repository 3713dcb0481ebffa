# A new run from time 0 forgot the logs that were left

**How it showed.** Both copies of one host's log were lost, and a host's file had changed that a guest on another host had read. `resume --as-new-run` completed with the new version. In a new folder, even
lines that had been saved came out differently.

**Found by:** a tester of [the fix that brought that repeat](../cluster/bug-a-damaged-last-copy-lost-the-run.md) (model-run).

**Cause.** The new run was compared only with the folder's tapes. Those do not say which versions guests met, and a new folder has none.

**Fix.** It first reads all that is left of the old logs. Workers are held to their answers, and the repeat is compared with their records.

**Test.** `test_what_a_new_run_records_again_is_held_to_the_logs_that_are_left`.

**Cost.** One more reading of the logs.

**Second fix.** That knowledge ended with the command, so a `resume` after it completed with the changed file unless the folder showed a difference. The checksums, and the answers to look-ups, links and
listings, now go into the new run's first manifest, which hosts store although it is for time 0. Each manifest hands them to the next. They are marked entries of `files_read`, so no format changes, and other runs store nothing more.

**Test.** `test_a_new_run_from_time_0_is_held_to_the_old_logs_after_a_resume`, with other contents and with another size. It also restarts the agents and makes a second new run. No test resumes from a later checkpoint.

**Failed try.** Putting the checksums into the first manifest had changed nothing by itself, since hosts stored none for time 0. The guess that it needed a new field in the ledger was wrong.

**Limits.** What only the lost log knew is gone. A manifest carries 4,096 files and 16,384 other answers, and nothing is stored before the new run's first commit. A manifest for time 0 that is
removed passes for one that was never written. The old logs' records are compared only by the first command.

**Tries at breaking:** by a tester of the fix, model-run. Sound new runs, killed twice and resumed from time 0 or from a checkpoint, gave the plain run's digest, also with a VM and with 5,000 files.
A later `resume` refused a changed link, listing, mode or absent file, and a changed file after all pieces had rotted. Each completed once the change was undone.
A manifest for time 0 that rots costs its host's vote, as any other does: three hosts went on, and two needed `resume --as-new-run`, which gave the right digest.
