# An addition was reported before the folder knew of it

**Showed as:** hosts were replaced one by one beside an `attach`. After a power cut, `collect` in that folder found only drained hosts.

**Found by:** the storm, in 1 of 18,000 seeds.

**Cause:** `hosts` leaves `hosts.json` to the command that has the folder, and `attach` was waiting 5 s for a host that had been switched off.

**Fix:** `hosts` returns once the file lists every member, or the folder is free for it to write.

**Test:** `Hints.AreInTheFolderOnceAnAdditionIsReportedThoughAttachIsBehind`.

**Failed tries and cost:** with two writers, `attach` could put an older list back. `hosts` waits no more than 15 s for a suspended `attach`, and `--cluster` is then the way to the run.
