# In a VM, a write parted a file from its hard links

**Showed as:** after a write through one name of a volume's file, its other name still had the old bytes. A given file that had been changed also had another inode number after a power loss.

**Found by:** a tester of guests (model-run).

**Cause:** the overlay copies a file to the disk at its first change. Without its index it copies that name alone, and the index needs handles, which hostfs did not have.

**Fix:** hostfs gives handles, and the overlay is mounted with `index=on`. A handle holds the inode's number, mode and count of links. The overlay decodes one only for a file that it has copied, and asks nothing else about it, so the worker needs no way from a number back to a path.

**Test:** `files/test_drawn_links.py` draws writes, links, renames and removals through three power losses. The same commands on the host are the referee.

**Failed tries and cost:** none failed. Copying every linked file at the first boot was weighed, but a large data set that is only read would then fill the disk. VMs' digests change.

**Tries at breaking,** by a tester of the fix (model-run). The results lacked a changed file's other names, so both kinds now look for those.
And `rm` of one name first copied the whole file, to have somewhere to count its links. Now only a file of one page is copied for that, so a larger one's other names may count too many.
Copying just the inode, with `metacopy`, was weighed and not tried: it adds a second way to copy data, which would need each of [the overlay's fixes](bug-a-vms-overlay-showed-through.md) again.
