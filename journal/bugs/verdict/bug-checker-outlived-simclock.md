# A checker's children outlived simclock

**Showed as:** after SIGHUP they ran on, past the check's `timeout`.

**Found by:** a tester of the tools (model-run).

**Cause:** only the command itself was bound to die with its parent.

**Fix:** an orphan in the command's process group waits on a pipe from simclock, and kills the group when that closes.

**Test:** `test_a_commands_children_end_with_simclock`.

**Failed tries and cost:** catching SIGHUP was not built, since it would miss SIGKILL.
