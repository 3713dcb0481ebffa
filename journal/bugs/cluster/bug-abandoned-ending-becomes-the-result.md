# Records that were never saved bound the epochs after them

**How it showed.** A host's file differed, and the run rightly failed. With the file mended, `resume` either completed with
another guest's files from the false ending (a count of 62 for 6, and `verify` passed), or failed for ever as `repeated
differently` or `differs between`.

**Cause.** Logs enter the ledger as far as each has come, which may be far past what is saved. All of that stayed binding: its
blocks, its answers about the hosts' files and its end. Readers took everything from the earliest tape.

**Fix.** Each epoch's entry in the ledger says where it takes over: what was shown, or the checkpoint if that is later. The
results' manifest has the same instants. Past them an earlier epoch gives no records, files, end or answers. Workers date each
answer by its interval, and a checkpoint's manifest carries only those before it. If two epochs both reach the end on every
worker, their ends and their guests' files are compared before the later one can be committed.

**Tests.** `Takeover.*` and `tests/e2e/test_abandoned_records.py`.

**Rejected.** Cutting the logs themselves: workers cut segments by wall time, so no two end at one instant, and a segment that
straddles the cut holds the fates of saved packets. For those fates an abandoned tape is still read until more is shown.
Cutting where all logs had reached would leave a stretch that binds though nobody has seen it.

**Cost.** A new kind of log frame, and a field each in the ledger and the manifest. After `resume`, a file that guests first
read past what was saved may be of another version, as it may in a run that has not come that far.

**Tries at breaking it.** After the false ending: `collect`, a `resume` with a third version of the file, and then a sound one
without each host in turn. The folder verified at every step, and the result was the undisturbed one.
