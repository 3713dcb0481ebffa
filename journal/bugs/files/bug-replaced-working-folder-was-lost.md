# A working folder that the guest replaced was lost

**Showed as.** A guest moved a new folder to its `workdir`, and synced. After a `kill` it started in the deleted one, and its results were empty.

**Found by:** a tester of guests' state.

**Cause.** The layout kept the folder's node from the first boot.

**Fix.** Each start, `corrupt` and the export go by the path, and follow links. A start makes a missing folder again, as a VM does.
A later boot also replaced a link or file that stood on the way to a mount. It now follows the link, replaces nothing, and warns if it cannot get through.

**Test.** `test_the_working_folder_goes_by_its_path`, `test_a_working_folder_that_has_gone_is_made_again` and `test_a_boot_mounts_again_over_what_the_guest_has_put_there`.

**Failed tries and cost.** A guest that renames its working folder away, and puts nothing there, now has empty results.
