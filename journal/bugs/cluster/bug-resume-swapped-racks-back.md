# After two hosts swapped addresses, `resume` swapped their racks

**Showed as:** a takeover kept both hosts' racks, and a later plain `resume` exchanged them. `collect` without one rack then gave 11.1 of 28.9 s saved.

**Found by:** a tester of the cluster's fixes, a model.

**Cause:** `resume` took each rack from the line of the host's new address, though the user had changed no line.

**Fix:** a host that takes another's address notes that line's rack, as one does that is added with `--rack`. The line counts again once it changes.

**Test:** `Racks.ThoseThatFollowedSwappedAddressesOutlastAResumeWithTheSameFile`.

**Failed tries and cost:** a `resume` that is itself the first to see the swap still believes its file. It cannot tell swapped addresses from disks that were carried between machines of one id.
