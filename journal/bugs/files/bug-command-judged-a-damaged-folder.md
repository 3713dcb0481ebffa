# A check's command passed a folder that lacked a file

**Showed as:** a client's history was missing when `resume` ran the checker. The pass outlived the `collect` that brought the file back.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** nothing looked at the folder before the command ran.

**Fix:** the folder is audited before and after each command. Unless it is whole both times, the check stays pending.

**Test:** `test_a_command_judges_only_a_whole_folder`.

**Failed tries and cost:** a run with commands is read twice more. A checker that changes a guest's file, as SQLite does when it recovers, must work on a copy: nothing tells its change from damage.
