# An image is one packed file

**The problem.** A storage researcher's first trial needed 33 lines of glue to fake an image with `chroot`, and then had no
`/proc`, no owners and a wrong stack in gdb. Without an image, installing an unrelated library on the coordinator could change every
digest, through `ld.so.cache`.

## Options

| Option | Why it lost, or won |
| --- | --- |
| Unpack the layers on each host, and serve that folder as the host's tree is served | Not built. Without root the owners are lost, so they need a side table anyway. Unpacking a hostile layer onto a real file system is where container runtimes have had their escapes. Each file would need the checks that police the hosts' files. |
| Unpack into the scenario's bundle | Not built. The bundle follows links and has no owners, and sends each file of over 4 KiB apart, with its own parity, sync and rereading: tens of thousands for one image. |
| Send the layers, and look through them at each look-up | Not built. Compressed layers have no random access, and every worker would need libarchive and the rules for whiteouts. |
| **Flatten on the coordinator into one file with an index** | It is just one more large file of the scenario, so sending, block sums, parity, sharing by hard link, recovery and `resume` needed no new code. The tree is put together in memory, so no name in a layer ever reaches a real file system. |

The index has each folder's entries together and sorted, and each file's checksum. That checksum is the one by which hosts already
share a mapped file and its translations, so two images that hold the same library share it.

## What a second run cost

A local host lasts for one run, so at first each run copied the image into its results folder. With a Debian tree of 580 MB, a second
run of two guests took 2.3 s. Keeping each local host's copy in the cache, and linking it in, made that 0.9 s. Linking every host to
the packed file itself would save more disk, but one damaged block would then reach all the copies.

A host also read its copy in full when it joined, and again at the run's end if there were two hosts. Workers check each block
anyway, and no result needs the image, so a new run now does neither. That step was not timed by itself.
[Another entry](../../releases/figures-of-parts.md#images) has the figures after both.

## What went wrong

The tests wrote their layers with Python's `tarfile`, which pads them. The benchmark was the first to use `umoci insert`, whose layers
stop at the last file's last byte. Go's reader takes that, and libarchive calls it truncated. A layer that has a digest is now padded.

## Choices that a user meets

- **`run` is the whole command.** `docker run IMAGE ARGS` keeps the entrypoint, but `run` already meant a whole command, and may be
  several. `args` and `entrypoint` give Docker's meaning, which Compose needs.
- **The results get only changes.** An image's working folder is often `/`, or an application of hundreds of megabytes. A VM has the
  changes ready in its overlay's upper layer. A process guest finds them among the nodes that are loaded, so neither walks the image.
- **`/run` is the image's.** Images keep folders there that belong to their servers, such as `/run/postgresql`.
- **The cache goes by the origin's inodes and times, not by its digests.** By digest, a damaged archive would still run from the
  cache on one machine, and be refused on the next. That [ran stale images](../../bugs/scenario/bug-stale-image-ran.md), and it now goes by the contents.

## VMs

The first plan was to copy mounts onto the VM's disk at its first boot, as `files` are. They would then have counted as changes, and
taken room. Instead the worker lays them into the tree that it serves, and with them the files of `/etc`, which init used to write.

A VM formatted its disk with the host's `mke2fs`, which an image need not have, and whose version could reach the digest. Init now
links libext2fs, and asks it for the same features.

## gdb

`solib-search-path` is only a fallback: gdb first opens a library at the path in the core file, and the machine where you look has
another `libc.so.6` there. `set sysroot` cures that, but then cores without an image need another command. So the core file of a guest
with an image has those paths rewritten, in the loader's list and in the note of mapped files.

## The umask in a VM

One script changed an image's files, lost power and listed them, in both kinds of guest. The contents agreed, but in the VM a folder that was made in the place of a
removed name had mode 0777. The overlay leaves the umask to `posix_acl_create` there, which does nothing in a kernel without ACLs. Our patch to Linux now applies it there.
