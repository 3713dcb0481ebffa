# A VM's torn disk took a history unseen

**Showed as:** a check passed on a history that had lost sectors. The client had overwritten its file without a sync, on a disk with `crash: torn`, and was killed once Linux had written the pages back. Drawn twins, of which only one was killed, showed it in 4 of about 200 pairs.

**Found by:** a tester of verdicts (model-run).

**Cause:** a file counted as saved once it had no dirty page. But the pages lay in the disk's write cache until the next flush, and an overwrite needs no commit that would bring one. The same went for direct writes.

**Fix:** the worker knows which sectors it undoes, and the kernel already lists each cached file's extents. The authors of a file with such a sector have lost a change. If no listed file has the sector, all who wrote files on that disk have.

**Test:** `test_a_change_in_the_disks_write_cache_is_not_saved`, which also compares the bytes.

**Cost:** a deleted file's torn sector puts the disk's other authors in doubt.
