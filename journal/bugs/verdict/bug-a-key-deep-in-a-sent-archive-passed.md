# A key deep in an archive was sent to the guests

**Showed as:** a key past the first 16 MiB of a gzip file was not refused.

**Found by:** the author of the search, as its known limit.

**Cause:** the search unpacked into one buffer.

**Fix:** the unpackers now give parts, and the command searches all of each archive that it sends.

**Test:** `cluster/test_routes_of_secrets.py`.

**Failed tries and cost:** `run` unpacks each such archive once. A host's own archives keep the limit: every worker would unpack each whole, in each epoch, while the clock stands still. No search finds an encrypted key.
