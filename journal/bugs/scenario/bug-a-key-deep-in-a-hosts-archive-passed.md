# A key deep in an archive on a host reached the guests

**Showed as:** a guest could read a gzip file of its host that held the cluster's key past the first 16 MiB, and so put the key into the results.

**Found by:** the author of the search, as its known limit.

**Cause:** a worker searched only the start of an archive, to spare the time. Sent files and images were already searched whole.

**Fix:** all four readers of files now end with `KeyFinder::has_found_in_whole`. It replaces the search of the start, which sent files and images had as well, so each archive is unpacked once.

**Test:** `test_a_key_is_known_deep_in_an_archive_of_the_hosts`, in both kinds of guest.

**Failed tries and cost:** we had twice put this off for its cost, without measuring that. These are CPU seconds for a run in which one guest reads one byte, from one run each on a busy machine:

| Archive | Before | Now |
| --- | --- | --- |
| ZooKeeper's jar | 0.20 | 0.22 |
| Java's `src.zip`, 53 MB | 0.32 | 0.92 |
| Linux's source, 152 MB of xz | 0.59 | 11.7 |

The digests stayed the same, and the last run passed with `--host-timeout 2s`. With `--stuck-timeout 3s`, though, our first version called its guest stuck, and a beat of the worker's pulse from inside the search crashed, since a guest's forked process does not map that memory.
So the worker shows this work as a task of its own, `host_files`, which the watchdog does not count.
Each worker pays this once in each epoch, and only for archives that its guests open. A note in each host's cache, under the file's checksum, would
make it once for each machine. We did not build that, since a worker writes nothing outside its run's folder, and no known workload opens so large an archive.

**What is left:** a compressed file within a compressed file is still searched only at its start, since the unpackers read from memory. No search can find a key that is encrypted. Only keeping the key in a file that
the guests' worker cannot read would close that, and a copy that the user has made is beyond even that.
