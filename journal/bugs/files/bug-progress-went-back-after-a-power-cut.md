# Progress went back after a power cut

**How it showed.** The coordinator lost power near a run's end, with 31 s of `progress.jsonl` not synced. After `resume`, `wall_seconds` fell from 17.7 to 1.1, and the
summary gave 4.8 s for a run of about 54 s. The digest, the output and the records were right.

**Found by:** the check of the promises (model-run), in seed 13061.

**Cause.** The last line was looked for only in the file's last 64 KiB. If all that was zeros, the run was taken to have made no progress. `status`, and the
checks of whether a folder holds a false start, read it in the same way.

**Fix.** The reader looks twice as far back until it finds a whole line or has read the whole file. No try failed.

**Test.** `StoreErrors.TheLastProgressIsFoundBeforeAnyNumberOfZeros`.

**Cost.** None for a sound file.

**Tries at breaking:** by a tester of the fix, model-run. The script that showed it now goes on from the last line. So did 16 kinds of damage, twice each, among them
zeros at the edges of 64 KiB, 100 MiB of zeros, torn lines and hard links. If no line survives, the wall time starts from 0.
