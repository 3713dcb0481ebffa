# Each worker saved the same final file again

**How it showed.** Four guests of four workers left one file of 28 MiB, and had written other data in between. Their host kept 4.01 times its size.

**Found by:** a tester of the store of blocks.

**Cause.** A worker copied the blocks out of a pack that its files used under half of. It wrote them into a pack of its own, outside the store, so no other worker could find them.

**Fix.** The worker moves them within the store, as compaction does, and lists them afterwards. It claims the old pack first, so a second worker finds the blocks gone and follows them. A pack that is saved as a final one is marked, and nothing moves its blocks again. The second copier of blocks is deleted.

**Test.** `test_workers_save_equal_final_files_once`.

**Cost.** A worker lists its blocks twice if any have moved, and may wait while another copies one pack.
