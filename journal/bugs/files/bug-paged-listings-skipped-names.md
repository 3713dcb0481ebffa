# A folder that was listed in pages lost names

**Showed as.** A program that opened a folder again, and went on from the last `d_off`, saw 502 of 1,000 files if it deleted those that it had seen.

**Found by:** a tester of programs.

**Cause.** An offset was an index into a sorted copy, and each open took another copy.

**Fix.** A name's position no longer depends on other names that come and go. The host's names count through their unchanging list, and others go by a hash of 62 bits, as on ext4. In `/proc`, a number is its own position. A seek takes a fresh copy.

**Test.** `conformance/files/listing_in_pages.c`, which Linux runs too.

**Failed tries and cost.** A guest's own files are no longer listed in order of name. Keeping that order would mean remembering every name that was ever listed and deleted.
