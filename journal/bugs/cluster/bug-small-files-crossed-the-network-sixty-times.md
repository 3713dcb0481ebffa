# Small files crossed the network sixty times

**Found by:** a tester of limits.

**Showed as:** for 80 MB of files that were named by hashes, the command received 5 GB.

**Cause:** files were fetched by name, the packs have them in the order of writing, and each miss read 256 KiB ahead.

**Fix:** files are fetched in the order of the packs. Reading ahead is earned by the bytes that are used, so no order can more than triple the traffic.

**Test:** `test_small_files_cross_the_network_about_once_whatever_their_names`.

**Cost:** a small file is opened twice, and the command keeps about 250 bytes for each until the end.
