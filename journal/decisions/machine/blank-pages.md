# Giving back pages of zeros

## Problem
A MooseFS server clears a table of 128 MiB as it starts, and hardly uses it. 600 of them would take 85 GB.

## The choice
A restore already leaves out the pages of zeros that [a count](counting-pages.md) has recorded, so no guest can tell if they go sooner. Each page is read once, after the count that finds it, and dropped if it is blank.

| When | Why, or why not |
| --- | --- |
| At each checkpoint, which reads the pages anyway | Too late: servers that start together reach their peak first. A buffer that is cleared again and again would also fault after each. |
| At each count | A buffer is often cleared just before it is filled. |
| **Once 8 MiB are waiting,** or 1 MiB while most are blank; and at a checkpoint | Chosen. The worst case is one more fault for each page. |

| Peak of the workers, one run each | Before | After |
| --- | --- | --- |
| MooseFS: 20 servers, a master and 14 small guests | 3,397 MiB | 359 MiB |

MooseFS's digest was the same, and its CPU time fell from 32 to 30 s. A guest under `cpu: free` with no `memory` makes no counts, and one under `measured` would pay for the second fault, so theirs stay.

## Sharing and packing, which were not built
We read every page of corvid-repair's guests. The last column is zlib's fastest level, page by page.

| MiB | Own pages | Zeros | Equal to another's in the worker | The rest, packed |
| --- | --- | --- | --- | --- |
| An OSD that holds nothing yet, before this change | 31 | 5.3 | 3.0 | 3.0 |
| One of ten that hold 128 MB, after it | 31 | 0.3 | 2.3 | 11 |
| A client, after it | 5.2 | 0 | 0.1 | 1.4 |

An OSD's kernel has about 4 MiB more. Much of a small run's memory is its workers' own, about 300 MiB each, so it should not be scaled by guests. These figures give about 35 GB for the full size on 32 workers,
and up to 38 GB more if every OSD fills its cache of 64 MB.

Equal pages are few, since each guest has its own addresses and most pages hold a pointer. The host merges them only if root has turned that on, and mapping each from a file would use up its mappings.

Packing would pay. But a packed page must fault when it is next used. `mprotect` takes two mappings for each run, and userfaultfd is often forbidden, and tells an ordinary user nothing of the host kernel's own accesses.
Checkpoints, forks and moves between processes would each have to know of such pages. We also cannot yet tell which pages are never read, only which are not written.
