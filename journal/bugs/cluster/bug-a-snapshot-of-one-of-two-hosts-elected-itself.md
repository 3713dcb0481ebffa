# A snapshot of one of two hosts elected itself

**Showed as:** a run began on two hosts, grew, and was stopped. `host0` was then restored from an early snapshot, and ran the run again by itself.

**Found by:** a tester of the cluster (model-run).

**Cause:** the tie rule makes `host0` a quorum of two hosts, and a disk cannot know that it is old.

**Fix:** the agent can know that it has restarted. A caretaker breaks a tie of two only once its host has accepted a ledger since then. The rule that kept empty disks out of a measured run is gone, since it guarded only this case.

**Test:** `OldDisks.OneFromWhenTheRunHadTwoHostsStartsNothingByItself`, and `OneOfTwoBreaksTheTieOnceItHasCaughtUpOrIfItsUserSaysSo`.

**Failed tries and cost:** if `host0` restarts while `host1` is lost, the run now waits for `host1` or a `resume`. That is two faults, and `attach` says why it waits.
At first the rule also stranded a run whose hosts had been shut down in turn, as a tester found. So a host that had left and is back now vouches for the disk, wrongly if it was away for all of the run's later life.

**`resume` too, since 0.14.0.** We had thought that no rule could close this: a `resume` whose cluster file leads only to the snapshot sees just what it would if `host1` had died. That is true, but it need not then go on.
It now asks for a second witness: the agent, if it has run since its last ledger, or a results folder whose summary has reached that epoch and has no more saved. Otherwise it fails, and names `--as-new-run`.
A folder that `collect` has filled from that disk is no witness, which is why the summary's epoch counts and not the records'. The agent now keeps the fact for caretakers and commands alike.
The tests are the two above, and `OneOfTwoResumesIfItsAgentOrTheFolderVouchesForIt`.

Two cases are left, whose history is set aside once it meets the other. One is a snapshot beside a folder that is just as old. The other is a snapshot from when the run had one host, where nothing was called saved and every restart would be refused.
