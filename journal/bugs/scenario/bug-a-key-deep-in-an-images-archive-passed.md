# A key deep in an image's archive reached the guests

**Showed as:** an image was not refused if a key lay past the first 8 MiB of a tar file in it, or the first 16 MiB that a gzip file unpacks to.

**Found by:** the author of the search, as its known limit.

**Cause:** an image's files come as streams, and the search kept only the start of each.

**Fix:** once an archive is in the packed image, all of it is searched there, as [a sent file](../verdict/bug-a-key-deep-in-a-sent-archive-passed.md) is.

**Test:** `test_a_key_is_known_deep_in_an_archive_of_an_image`.

**Failed tries and cost:** each archive is unpacked once, when its image is first packed. Padding each archive to a block would have been simpler, but would give images new ids.
