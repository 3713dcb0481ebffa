# A disk from when a run had one host forked it

**Found by** a tester of histories of commands, from the list of known issues.

**How it showed.** A measured run began on one host, and grew to three. The first disk was restored from a backup, and `resume` in a new folder went on from it under the same id, with other output for saved time.

**Cause.** `require_second_witness` doubted a restarted host only if it was one of two.

**Fix.** It doubts a cluster's only host too, if the run does not repeat. The run's own folder, or an agent that has not restarted, vouches for the disk.

**Test.** `OldDisks.OneFromWhenTheRunHadOneHostDoesNotForkARunThatDoesNotRepeat`.

**Cost.** A measured run on one host that has lost its folder, and whose agent has restarted, needs `--as-new-run`. Nothing tells it from the restored disk.

**Left.** A detached run's only host still goes on by itself after a restart, restored or not, and so does a `resume` in a folder that is as old as the disk.
