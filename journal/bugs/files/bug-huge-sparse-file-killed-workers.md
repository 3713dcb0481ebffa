# A huge sparse file of the scenario killed workers

**Found by:** a tester of limits.

**Showed as:** reading four bytes of 4,095 GiB ended in "workers keep dying". At 256 GiB that took 1.5 GB of memory, and the first write took 33 s.

**Cause:** a sum was loaded for every block, holes included, into the guest's arena. The first write read every block.

**Fix:** a worker keeps only the stretches of sums that are no holes, and reads them straight into its table. The first write copies only blocks whose sums are not 0.

**Test:** `test_a_guest_reads_and_changes_a_sent_file_of_terabytes_of_holes`.

**Cost:** a binary search for each block that is read, most often among one stretch.
