# A stopped run on one host was refused after a restart

**Found by** a tester of archives.

**How it showed.** A measured run was detached on one host and stopped, and the agent was restarted. `resume` in the run's own folder failed with `no majority`. In 0.15.0 it went on.

**Cause.** The new guard against an only host's old disk asks whether the folder has seen the disk's epoch. A folder sees none after `--detach`.

**Fix.** A folder agrees if it has only ever known that one host, and the disk says that no command has taken the run back. A later `resume` in that folder would have left a later epoch there.

**Test.** `OldDisks.AStoppedRunGoesOnInItsOwnFolderOnceItsOnlyHostHasRestarted`.

**Cost.** If the run went on in another folder, this one does not know, as with any folder that is as old as the snapshot.

**Still open.** A detached run's only host goes on by itself from a restored disk. That disk is byte for byte the disk of a host that has only restarted, which must go on, and it knows no other host to ask.
