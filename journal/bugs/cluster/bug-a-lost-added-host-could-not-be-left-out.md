# A lost host that had been added could not be left out

**Showed as:** after both copies of a checkpoint's piece were lost, `resume` without the lost hosts always failed if one of them had come by `hosts add`.

**Found by:** a tester of hosts, and a tester of recovery (model-run).

**Cause:** `resume` listed every added host again, and a checkpoint is given up only once every listed host has answered.

**Fix:** with `--cluster`, an added host that the file lacks is never awaited. It is used only if it answers and the file lists just the run's first hosts, since that file leaves
nobody out.

**Test:** `ChangedHosts.AnAddedOneThatTheClusterFileLeavesOutIsNeitherAwaitedNorUsed`.

**Failed tries and cost:** never to use such a host would break the promise that `resume` into a new folder needs no new cluster file.
