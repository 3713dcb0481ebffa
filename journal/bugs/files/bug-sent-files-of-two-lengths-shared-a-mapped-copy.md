# Sent files of two lengths shared a mapped copy

**Found by:** a tester of sparse files, who compared a guest's reads of drawn files with the same program's on Linux.

**Showed as:** a process guest died of `SIGBUS` within a mapped file of the scenario, if a shorter one had been mapped first that differed only in the zeros at its end. Two preallocated logs were enough. 0.15.0 and 0.16.0 do the same.

**Cause:** a host maps one copy for each checksum. A sent file's checksum was the hash in its id, which leaves out blocks of zeros, and so the length.

**Fix:** the checksum is a hash of the whole id, with the length.

**Test:** `test_files_that_differ_only_in_their_last_zeros_are_mapped_whole`.

**Cost:** none.
