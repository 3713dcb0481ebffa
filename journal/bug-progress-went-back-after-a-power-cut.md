# Progress went back after a power cut

**How it showed.** The coordinator lost power near a run's end, with 31 s of `progress.jsonl` not synced. After `resume`, `wall_seconds` fell from 17.7 to 1.1, and the
summary gave 4.8 s for a run of about 54 s. The digest, the output and the records were right.

**Found by:** the check of the promises (model-run), in seed 13061.

**Cause.** The last line was looked for only in the file's last 64 KiB. If all that was zeros, the run was taken to have made no progress. `status`, and the
checks of whether a folder holds a false start, read it in the same way.

**Fix.** The reader looks twice as far back until it finds a whole line or has read the whole file. No try failed.

**Test.** `StoreErrors.TheLastProgressIsFoundBeforeAnyNumberOfZeros`.

**Cost.** None for a sound file.
