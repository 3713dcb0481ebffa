# With little room, an equal file cost a whole fetch, and a wrong mode stayed

**Found by** a tester of the fixes to `files` and `collect`.

**How it showed.** `files --out` fetched nothing, and named no file, if the room ended at the second of two equal files. With little room it also left a program that was no longer executable, and exited with 0.

**The cause.** Only the fetch from a host could give up a file for lack of room, and equal files are copied from the first. A file in place was judged by its id alone.

**The fix.** The unpacker itself leaves out any entry that does not fit, wherever the room ends. A file is in place only if its owner may execute it just when the guest could. The other bits depend on the umask and on hard links, so they are not compared.

**The test.** `test_a_fetch_brings_one_of_two_equal_files_if_only_one_fits` and the test after it.

**The cost.** None.
