# A VM's given files had another device than their folder, and another inode in its listing

**Showed as:** in a mount or an image, `st_dev` of a file was not its folder's, and `d_ino` was not `st_ino`. An open file still had a link after its removal, so a store that checks its lock file in that way missed the loss.

**Found by:** a tester of guests (model-run).

**Cause:** an overlay of two file systems gives each a device, since their inodes may collide. The listing hashed a name where `stat` hashed a path. The count of links came from the lower layer.

**Fix:** the worker numbers files for both calls, above all of ext4's numbers. So the overlay can treat its layers as one file system. A file with no name left has no links.

**Test:** `test_a_mounted_files_numbers_agree_with_its_folder`.

**Failed tries and cost:** `xino=on` would need no patch, but by its source sets bit 63 of each number, and programs that keep those in doubles could not tell neighbours apart. It was not built.

**Still open:** once one name of a file over 4 KiB is removed, its other names go on counting it. The overlay keeps a count only in a copy, and [copying at each removal](bug-a-vms-write-parted-hard-links.md) took time and room that ext4 does not.
`test_a_large_given_file_stops_counting_a_removed_name` is expected to fail.
