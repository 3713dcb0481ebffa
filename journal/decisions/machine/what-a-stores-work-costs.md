# What a store's work costs the host, and what did not lessen it

All figures are from one worker on a machine at a load of 40 to 85, with no link-time optimisation. A quiet core is up to twice as quick.

## corvid-repair
Ten OSDs of 256 MB loaded 2.0 million packets, or about 2 GB of OSDs' writes, in 15.8 s of the worker's time. This was before files moved to the store of blocks.

| Part | s for each GB |
| --- | --- |
| Ceph's own code, translated | 2.0 |
| The host's kernel, mostly for fresh pages of files | 1.5 |
| Copies, sums and hashes: each byte is copied about five times, and summed or hashed three times | 0.6 |
| Entering and leaving guests' code, and their scheduler; TCP; the network; records; the rest. No function has over 0.14. | 3.8 |

So 600 GB need about 4,700 s, or 150 s on 32 cores. The copies alone would need a thirteenth of that, and Ceph's own code a quarter. The rest is for each packet, since Ceph's messenger wakes for nearly every one.
Taking packets in trains would change what it sees, and so when. In the idle wait, Ceph's code is 40% and no function of ours has 4%.

Translating is 4 s in each worker, nearly all while Ceph starts, so sharing it would save under 1% of the full size. Counting pages is under 1% after the start, and the page cache's model is hardly seen, since BlueStore's I/O is direct.
What did pay was [a clock](../../bugs/kernel/bug-coarse-clocks-were-exact.md) and [fewer stops](brief-bursts.md).

## corvid-wan's lost tenth
We did not win it back. Three sites of it ran in two builds side by side on one core, where equal builds agree to about 1%.

| Tried | CPU time |
| --- | --- |
| A check of two instructions and 11 bytes, in place of three and 23. It loads through `gs` from a table with a page for each step, so the load itself faults. The prototype's table let everything through. | −0.6% in two pairs; −3% for Garage |
| Five cache misses of each call removed or fetched ahead: whether any file is mapped, a file's counts and the call's list of files. They had 1.7% of the samples. | −0.1% in four pairs |

Neither was kept. The first would also have to lend `gs` back to programs that use it. The second repeats [an old lesson](../engine/cost-of-a-packet.md), that the core just waits at the next cold line.
The profile is as flat as it was then: 31% in the programs' code, 11% in prefetching, and no other function over 3.3%.

Huge pages for the parts of a heap that are wholly touched would keep the counts of pages, and shorten the walks. We did not try them, since making one can take [4 ms](fresh-pages.md), for which every worker would wait.
