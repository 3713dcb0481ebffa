# A VM lost a synced overwrite of a file from a mount or an image

**Showed as:** `fdatasync` or `O_DSYNC` returned 0, and a `kill` brought the old bytes back. `sync_file_range` on such a file wrote nothing and told of no failure.

**Found by:** a tester of guests; the second part by the drawn comparison of power losses with a VM (model-run).

**Cause:** the overlay syncs its copy of a file and only then gives it its name. An overwrite's `fdatasync` commits nothing, so the name was lost. And `sync_file_range` looked at the overlay's file, which has no pages.

**Fix:** the patch commits the journal once the copy has its name, and hands `sync_file_range` the file beneath.

**Test:** `files/test_drawn_power_losses.py`.

**Failed tries and cost:** the first version committed after the copy could be opened, and a second opener's `fdatasync` overtook that. The cost is a second commit for each file that is copied. Leaving the commit to the file's next `fdatasync` was weighed, but a direct write needs only another file's flush. Copying whole mounts at boot would take `disk.size` for unchanged files.
