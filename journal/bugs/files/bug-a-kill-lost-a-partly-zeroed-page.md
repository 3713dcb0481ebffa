# A kill lost a page that ext4 had zeroed in part

**Showed as:** after a truncation, a hole or a write past the end, and then a commit, a VM kept that page's unsynced bytes. A process guest lost them.

**Found by:** the drawn comparison with a VM.

**Cause:** ext4 makes such a page ordered data, so the commit writes all of it.

**Fix:** the page becomes an early write once its transaction has ended, with the bytes that it has then. It saves no more of the file's length than the journal has, and a direct write zeroes nothing.
Those two rules were missing from [the first try](bug-replaced-file-came-back-empty.md). Of 300 drawn sequences, those whose bytes differ from a VM's fell from 12 to 3, and none became worse. In those three the VM wrote pages that no sync followed.

**Test:** `test_a_commit_saves_a_page_that_was_zeroed_in_part`.

**Failed tries and cost:** three fault tests had asserted the old answer. One now expects what its program finds in a VM. The model in `failing_syncs.py` now has the rule, and still holds to the byte. One case of `writeback` now starts from a whole page.
