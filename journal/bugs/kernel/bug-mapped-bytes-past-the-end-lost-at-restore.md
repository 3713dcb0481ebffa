# A restore lost what a mapping had stored past a file's end

**How it showed.** A program kept a counter past the size of a shared memory object, but within its last page. Another
stored each record before it grew the file. After a restore those bytes were zeros, and the digest differed.

**Cause.** A checkpoint saved a mapped file with `pread`, which stops at the size. The rest of the last page is state too.

**Fix.** For a file in the host's memory, a checkpoint maps the last page and saves its tail, and a restore stores it back.
A power loss clears the tail.

**Test.** `Storage.ARestoreKeepsWhatAMappingStoredPastTheEnd`.

**Cost.** One `mmap` a checkpoint for each mapped file that ends within a page.

**Tries at breaking it.** Files of 1 byte, of 4,095 in `/dev/shm`, and of a MiB less and more one, one of them unmapped, were
grown after a restore: the result was that of a run with no crash. The unit test fails when the tail is not saved.
