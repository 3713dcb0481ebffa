# Disks that lost only their last commit took back what was saved

**How it showed.** In the model, with three or more hosts, every disk but one was rolled back by one ledger. `collect` into a new folder then gave less than had been announced, and said nothing,
although the sound host answered too.

**Found by:** a reading of the manual's limits (model-run).

**Cause.** A commit was announced once every voter had a second ledger that proved it. One host with that proof and the rest without is also what a crash in mid-commit leaves, and then
`collect` must not show it, since the loss of that host would take it back.

**Fix.** A third ledger follows before anything is announced, as it already did for two voters. A disk without its last ledger still proves all that was announced. One that has lost more is two
steps behind a sound one, which no crash can cause, so `collect` goes by the sound one.

**What cannot be mended.** If every disk that answers is rolled back further, the hosts are byte for byte as a power cut at that earlier time would have left them. No protocol can tell the two apart.
Only the results folder shows it.

**Test.** `Schedules.DisksThatLoseTheirLastCommitLoseNothingThatWasAnnounced`, at every step of 60 schedules.

**Cost.** Three rounds of syncs instead of two for each commit that moves the saved point.

**Tries at breaking:** A tester of the fix (model-run) ran ten random trials with several disks rolled back. None hid a second history.
