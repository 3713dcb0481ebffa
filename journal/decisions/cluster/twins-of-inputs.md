# Twins of inputs

## The problem

Hosts and the cache of images knew a large input by its [content id](files-by-content.md), which is made of XXH3 sums with no key. Eight chosen bytes give two files one id.
If such a twin took a file's place, the guests or the results silently got the wrong bytes, in five ways:

- The cache found an image unchanged, and gave its old packed file.
- Two images that packed to one id had one file in the cache, and one name in a scenario.
- A host lent an earlier run's file to a later run.
- A host that joined later took the twin from the original's path.
- `collect` copied the twin into the results, as a file that a guest had left unchanged.

The seven cases of `test_crafted_inputs.py` all fail without the change. The fourth way was only read in the code, and `ASentFileIsKeptOnlyIfItHasTheRunsStrongId` tests its guard.

## Options

| Option | Judgement |
| --- | --- |
| Make the content id itself cryptographic | Records hold content ids, and workers check each block against them. It would change formats, and slow every read. Not built. |
| Put a SHA-256 of the origin inside the packed image, so that twins get different ids | It needs no protocol, but does nothing for plain files. That block's sum has 64 bits, so a search of 2^32 would defeat it. Not built. |
| Check the SHA-256 of whatever is borrowed | It is simplest, but a host borrows an image unread today, and would then read gigabytes at each start. It is kept for a lender that has no such id in its setup. |
| A keyed sum for hosts too | It is four times as quick, but the key would lie in the results, and two runs' sums could not be compared. |
| **A SHA-256 beside each content id in the setup, checked as a file enters a run's folder** | Chosen. After that the sums are enough, since only damage can change the file. A lender's setup says what its files are, so borrowing reads no more than before. Runs that go on from a saved state compare it too. |
| SHA-256 for whether an image has changed | Every run pays for it. At the 1.8 GB/s of `openssl speed`, that is 0.34 s for corvid-ceph's image. Not built. |
| **GMAC for that, with a random key in the cache** | Chosen. `openssl speed` gives 7.4 GB/s. Poly1305 would give every image one sum if a power loss turned the key to zeros, and GMAC does not. |

Both hash a file's blocks that are not zeros, and then their places. So a sparse terabyte still costs nothing, and the sum does not depend on where a file system reports holes.

## What it costs

User CPU seconds, in three alternated runs on two local hosts. The machine had a load of 50 to 90, so wall times say little. The image is corvid-ceph's, a tar of 608 MB.

| Case | Before | After |
| --- | --- | --- |
| `check`, with the image in the cache | 0.02, 0.04, 0.04 | 0.09, 0.12, 0.14 |
| `run`, with the image in the cache | 0.21, 0.31, 0.80 | 0.38, 0.41, 0.42 |
| `run`, with an empty cache | 1.59, 1.73, 2.30 | 2.41, 2.52, 3.59 |
| `run`, which sends a plain file of 500 MiB | 1.97, 2.31, 3.63 | 3.42, 4.08, 5.03 |

So a usual run pays about 0.1 s for that image. A plain file costs one pass of SHA-256 on the coordinator, and one on each host that lacks it.

## What is left

- Two twins within one scenario are refused, since a host keeps one file for each content id.
- A study noticed a changed input between its runs by XXH3. It now uses [GMAC with a key of its own](../../bugs/study/bug-a-study-took-a-twin-for-its-input.md).
- Programs and libraries that guests take from their hosts are compared by XXH3.
- The replay of an earlier release's run has only content ids to go by.
