# Stores through a mapping left the file's times alone

**How it showed.** `mmap` moved a file's time of modification, and later stores did not, so a backup that goes by times would miss
them. Bytes stored past the end of a file also outlived a sync, and appeared when it grew. A VM's Linux does neither.

**Found by:** a review of [the fix for stores](../kernel/bug-stores-took-no-room-and-outran-the-disk.md) (model-run).

**Cause.** The kernel used not to know the instant of a store.

**Fix.** The store that makes a page dirty, or gives it room in memory, sets the times. `mmap` sets them only where stores may go
unseen: in memory, or if some page is dirty already. A sync of the last page wipes what lies past the end.

**Test.** `conformance.files.stores_and_metadata`, which also passed on a VM's Linux.

**Cost.** None. At first a store to a page that `write` had just made dirty set no time, since only clean pages were watched. Now
[each mapping's first store is seen](bug-writeback-saved-changes-early.md), and `mmap` sets no time on the disk.
`test_a_store_to_a_page_that_a_write_made_dirty_sets_the_files_times` passes on a VM's Linux too.

**Tries at breaking:** none broke it. In 1,500 seeded steps, each after a sync, the times moved just when the contents changed: by stores, a
child's stores, `read` into a mapping, private and populated mappings, and after dropping the pages; in own and given files, with and
without `disk.writeback`.
