# While checkpoints did not fit, a host that had restarted was never taken back

**How it showed.** On disks too small for a checkpoint, one agent restarted and stayed `waiting`. Of three hosts, the next crash failed the run. Of two, nothing more was saved.

**Found by:** a tester of the cluster under faults (model-run).

**Cause.** Hosts were added only after a checkpoint that had been committed.

**Fix.** After one that was dropped, a run with fewer than three members goes back to the older checkpoint to take in a host that waits. A larger one survives the next loss anyway, and takes it in then.

**Test.** `RoomSchedules.AHostThatIsNeededIsTakenBackAlthoughNoCheckpointFits`.

**Cost.** The work since the older checkpoint is repeated, as it was when the host was lost.

**A disk that was full for a moment,** from the same tester. It counted as full for the rest of the command, so a run could fail as `does not fit` beside 3 GB. When records do not fit, the host's last
figure of free room is taken off all later ones, in case a quota is the cause; but that figure could be from before the disk filled. It now falls to the least that the host reports:
`StockBook.ADiskThatWasFullForAMomentHasItsRoomAgain`.

**Tries at breaking:** by a tester of the fix, model-run. A host that failed again each time [kept the run at its start](bug-a-failing-host-kept-the-run-at-its-start.md), which is mended. With three disks that were each full
in turn, a run with `cpu: measured` went on.

The going back has since been [replaced](../../decisions/cluster/hosts-that-come-and-go.md).
