# A mount replaced a link that Docker follows

**Showed as:** a file that was bound onto a link left the link's target as it was. A mount below a link in a bound folder hid what the link led to.

**Found by:** a tester of images (model-run).

**Cause:** a mount's path was resolved in the image alone, and a file's not to its end.

**Fix:** mounts are read from the outside in, and each path is resolved in the tree so far. Programs and the working folder are looked up in the same
tree.

**Test:** `test_a_mounts_path_follows_the_links_that_the_service_sees`.

**Failed tries and cost:** none tried. A link into `/dev` or `/proc`, as a log's to `/dev/stdout`, is still replaced.
