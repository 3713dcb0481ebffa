# Checkpoints that borrow their pages from the store of blocks

## The problem

corvid-repair at full size had 21 GB of checkpoints on each of its two hosts, 28 s into the run. Each checkpoint of its load added 5 to 6 GB. That alone would pass a disk of 60 GB.
We blamed pages that several workers have, since each worker stores its own. The plan was to put all of memory into the host's store of blocks, and to delete the packs of memory, their index and the spool.

## What the packs held

Before building that, we read the packs of the running 0.15.0, and sorted a 37th of their chunks by what they were. Figures are MB, with each chunk compressed alone by LZ4.

| The chunk | All packs at 25 s | A third of the packs of two checkpoints in the load |
| --- | --- | --- |
| Is in another worker's pack too | 813 | 56 |
| Is a block of a file | 1,333 | 902 |
| Is the end of one block of a file and the start of another | not told apart | 1,345 |
| Is a patch | 773 | 622 |
| All else | 9,010 | 1,012 |
| In all, each alone; as stored, in frames of 64 KiB | 11,929; 10,658 | 3,937; 3,776 |

So the guess was wrong. Other workers' pages were 7%, and the store compresses each block alone, which costs 12%. The plan would have gained nothing on them.
But 57% of what the load wrote was files' bytes, in Ceph's messages and caches. Most of those began at an odd address.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where pages go | All into the store; only those that it has | Only those. Frames compress better, patches need packs of their own, and a worker empties its packs without reading them. So there are still two kinds of pack. |
| Finding a block at any address | Try all 4,096 offsets against a filter; anchors | Anchors. A filter takes 4,096 probes a page, and each misses the cache once the store is large. An anchor takes one probe for each KiB, and the next page tries the same shift first. The first way was not built. |
| Who notes anchors | The guest's write; the agent, as it writes the pack | The agent, since the clock waits for the worker. Reading the table before writing to it took 2% of a fill's CPU time, so it now only writes. |
| Pages that several workers have | An index of all pages; a sample | A sample of one in 16, in 1 MiB. Two hits in a row send the following pages to the store. Such pages are then stored twice on a host, and not once for each worker. |
| Compressing | LZ4; zstd; zstd only for cold pages | zstd once the checkpoint takes a 16th of the free disk. On these packs level 1 left 73% of LZ4's bytes, and 87% in the load, before the borrowing took the random bytes out. Level -1 left 76%. |

With 30 OSDs of 400 MB on two hosts and a checkpoint every 10 s, the results folder peaked at 3.5 GB, against 5.6 GB for 0.15.0. Of each, 1.4 GB is the image. That is one run each, with equal digests, and the disk was too large for zstd.
By the table, the load's checkpoints at full size should shrink by a factor of three. We did not run that.

## What went wrong

The first version asked for a shared page's place as soon as it had put it into the store. Asking seals the pack, so each page got a pack of its own. Places are now asked for at the end of a guest's image.

The newest blocks had no anchors, since the agent had not written them yet, and those are the likeliest to be in memory. A worker now notes its own at the start of a checkpoint.

A review showed shared pages staying in the store after their checkpoint had not fitted, where they took the room of guests' files and counted as those. They now belong to no guest, and take at most a 16th of the free disk.

## Sums that can be made to collide

Chunks of memory were known by their XXH3-128, and final files by ids made of XXH3 sums. Six lines make two pages with the same of both, so a restore could have given one guest another's page, and results one file for another.

| For | Options | Chosen |
| --- | --- | --- |
| Chunks | | The store's keyed names, which the borrowing needs anyway. |
| Final files | SHA-256; a key for each run; no trust in ids | No trust. SHA-256 would add half a second for each GiB. With a key, two runs' ids could not be compared. A catalog now finds a file by its guest and number, and files are linked only once their slots or bytes have proved equal. |
| Large files of a scenario | The same | Twins within a scenario are refused. Between runs, hosts and the cache of images still go by the sums, which is a known issue. |

## Sending only what the other host lacks

A copy counts by its file's checksum, and we wanted to keep that. So the fetching host rebuilds the very file from its own packs and the rest. In a test, a pack of 1,100 blocks of which it had 1,000 took under 105 blocks' bytes.
That spares the network, but not the disk. Nor does it spare a host the blocks that lie beside those of the guest that it takes over. For that a copy would have to be a part of a pack, which the ledger cannot yet say.
