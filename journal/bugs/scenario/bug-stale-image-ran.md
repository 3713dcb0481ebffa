# A rebuilt image ran as its old build

**Showed as:** after a rebuild the guest got the old files, with the old digest and no warning. It took a layout whose files are links, or a
reproducible squashfs.

**Found by:** testers of images and of outside things (model-run).

**Cause:** the cache knew an image by inodes, sizes and times. `lstat` did not follow the links that the packer did, and a reproducible build repeats
all three.

**Fix:** the key is a hash of all that packing reads: an archive's bytes, a layout's configuration and layers, or a folder's members and contents. It
is taken again after packing, and an image that changed meanwhile is refused. Of two members of an archive with one name, the later now counts for
layers as it did for manifests.

**Test:** `test_a_layout_of_links_is_read_again_when_what_they_lead_to_is_rebuilt` and `test_a_change_is_seen_though_inodes_sizes_and_times_stay`. The
second writes through a mapping on tmpfs, so it needs no root.

**Failed tries and cost:** following links in the stamp would have mended only the first case. Going by a manifest's digests would let a damaged
archive run from the cache on one machine and be refused on the next. Neither was built. Each run now reads its images in full, and a Compose file's
twice.
With a cached folder of 500 MiB in 20,000 files, `check` went from 0.10 s to 0.37 s, and the first from 0.7 s to 1.8 s, on a busy machine.
