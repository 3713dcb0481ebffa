# How the storm goes on past a run's end

**Problem.** The losses of 0.15.0 were in final files, archives and `discard`, and the storm stopped before any of those mattered.

**Choice.** Four in ten completed runs, and all that have an archive, go on. A host loses its data or stays away, and a command may be killed as it repairs that. An archive's freed tapes are cut short and put back. The run is then discarded, or loses half of its hosts and goes on under a new id. The new steps draw only after the old ones, so old seeds keep their course. The oracle counts the copies on the disks, and trusts no summary.

**What it finds.** Two old bugs were put back. Of 100 seeds, 3 found the manifest that is cut back beside a damaged tape, and 12 found the `discard` that is silent about a host. It also found [a new one](../../bugs/cluster/bug-collect-counted-an-unsynced-copy.md).

**Where the oracle was wrong at first.**

- It counted surplus copies whose removal had not been synced.
- It required a copy of a running coordinator's folder to keep its manifest. That is fitted to the tapes by design, and the folder serves again once they are back.
- It took a run for whole although a host had left since the end.
- It gave `discard` while the hosts still had the ended run in their custody.

**Not covered.** It does not try saved states, the `files` command, or a run with two histories. The final files are the toy guests' small ones.
