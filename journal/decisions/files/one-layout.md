# One layout of a guest's files

**The problem.** Testers of guests, stores and connectors found a dozen bugs where `files`, volumes, further disks, `copy`, `same_as` and `disk: empty` met. Each step worked the mounts out
for itself: a process guest's boot, its emptying and its export, a VM's lower tree, its init and its export. No step was wrong for the inputs that its author had in mind, and no two agreed on the rest.

**The choice.** `scenario::Layout` cuts a guest's tree into *areas*: the root, each mount, and the folders that every guest has in memory. An area has a disk or none, first contents, *seeds* from `files`,
and a way of being saved. It begins when its disk is blank, or at each boot if it is in memory, and gets its seeds before any area inside it is mounted. So nothing can displace a mount, and the order in
which disks are emptied does not matter. A VM's lower tree shows the first contents of all areas, and init copies those that do not lie in the overlay.

**What was weighed.** Only the first of each group was built.

- *Where the table lives.* It is computed from the scenario whenever it is needed. Storing it would have changed the scenario's format. Splitting sent folders into single `files` while reading would have
  cost an entry for each name and guest, and lost the folders' own modes.
- *A mount inside a sent folder.* One that has no contents of its own gets its part of the folder, and any other hides that part. If every mount hid it, as in Docker, a seeded `db/wal` on its own disk would
  start empty with no word. If none did, a mounted configuration would lose against the one that it was meant to replace. Refusing both would have turned away the commonest way to seed a store.
- *A mount inside a further disk.* It lies on that disk. It used to lie on the guest's own, unless it was a bare volume, so a study could slow or break a disk that its store never touched. Keeping mounts with
  contents on the own disk would have spared a VM the copy, but Compose makes a volume such a mount just when the image has files there, so the disk would have depended on the image.
- *`keep`.* A pattern is translated into the results' names as the scenario is read. Matching anew in `FileChoice` was the first thought, but `verify` would then have missed files in the results of
  earlier releases, which never copied them.

**Wrong guesses.**

- The first design kept an inner mount at its path on the VM's further disk, as a bare volume had been. A trial on 0.16.0 showed that a rename above it then
  [loses the volume](../../bugs/files/bug-a-vms-results-lacked-a-volume.md). Each area now has a folder of its own there.
- Exporting a VM's volumes from the programs' root would have needed no mounts of our own, but would have taken in whatever the guest had mounted, such as `/proc` in a jail.
- The model's first runs failed alike in both kinds of guest, by its own mistakes. It also expected an unsynced file to be lost two lives after a `crash`, by when a VM's journal may keep it.

**The check.** `test_drawn_layouts.py` draws layouts of up to 13 mounts, with sent files, patterns of `keep`, and four lives between kills, crashes, emptied disks and new images. It compares every file after
each boot, and the results, with `support/mount_model.py`, which knows only the manual.
The first 2,000 layouts found [one more bug](../../bugs/files/bug-a-new-image-made-a-mount-count-as-moved.md), and that the test took an unsynced file of zeros for a wrong one. After that, all 2,000 agreed in both kinds of guest.
It does not draw owners, links or renames. `test_layouts.py` has examples of those.

**Costs.** A VM copies a mount's first contents to a further disk, where they take room and wall time, and it used to read them in place. The digests of all VMs change, since init does. So do those of process
guests with a mount inside a further disk, and the results of a guest with an image now have the unchanged files of its further disks, as a VM's had.
