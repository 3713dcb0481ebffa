# Three old doubts about the cluster

## The coordinator's memory doubles over 100 recoveries
We killed a worker after each checkpoint, with four guests on four local hosts, in 0.10.0.

| Recoveries | 0 | 50 | 100 | 150 | 200 |
| --- | --- | --- | --- | --- | --- |
| The coordinator's private memory, MB | 3.4 | 6.1 | 8.8 | 11.2 | 13.3 |

So it does not go on doubling: each recovery adds about 50 KB. Threads and descriptors stayed few. After 40 recoveries, heaptrack found a peak of 4 MB in use, and no place with over 0.7 MB.
The ledger, the manifest and the bookmark each list every epoch's logs or tapes, which the run needs. We changed nothing.

Each epoch's logs hold a whole ledger, so the disk's use grows with the square of the recoveries. `records/` had 46 MB after 200.

## One of ten cells had not ended
We had [last looked after about 105 s](ceph-on-real-hosts.md#ten-cells). A cell runs for over 12 virtual seconds, ten of them loaded. The ninth, at a loaded slowdown of 8.51, needed 85 s for those ten alone.
The ten cells as one run had 11.4 on the same hosts, which is the pace of the slowest. At that pace the loaded part takes 114 s. So the cell with the slowest host was not yet due, and nothing points to a hang. That is arithmetic; the run was not repeated.

## One schedule hung, and one test of replays failed
[Neither can be repeated](../../bugs/cluster/bug-a-second-stand-in-held-back-its-clocks.md): the build was never released, and the output is lost. [The storm](the-storm.md) fails any seed that hangs, and its one hang had a newer cause. Both stay unexplained.
