# Damaged tars of a root file system ran

**Showed as:** a `.tar.gz` with a wrong CRC ran with wrong bytes, and a tar with a zeroed header ran without its later files.

**Found by:** a tester of connectors, on 0.15.0.

**Cause:** libarchive does not compare gzip's CRC, and takes one record of zeros for a tar's end. It also takes the end of its input between two members for that, and ignores whatever follows a gzip member and is not one. Layers have digests, but a plain tar has none.

**Fix:** zlib undoes gzip. A tar without a digest must end in zeros, and have nothing else after its last member.

**Test:** `test_a_damaged_tar_of_a_root_file_system_is_refused`.

**Cost:** each image is packed once more. Tars that were joined with `cat` are refused, where only the first used to count.
