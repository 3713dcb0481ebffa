# A crowded plan left final files no room for their copies

**Found by:** a tester of the fixes to the operator's tools and to room.

**How it showed.** Three guests left 20 MiB each on three disks of 60 MiB. After a pause of one host, two of them shared a host, and 19 of 27 runs failed with `does not fit`. Release 0.15.0 completed them, after up to 11 recoveries.

With disks of 200, 60 and 60 MiB, and no fault, six guests with 9 MiB each stayed on the large disk. The run left out both small hosts in turn, and failed or ended with one copy, as it did in 0.15.0. With `--placement spread` it fitted.

**Cause.** All the final files of a host go to one partner, but a plan weighs only whether they fit where they are written. A refusal of their copies changed nothing that the planner sees.
Release 0.15.0 booked the refusing disk as full, which shuffled the guests until some plan fitted.

**Fix.** Such a refusal now asks for a comfortable plan, as a shortage of the guests' own does. While it stands, the largest disk counts only as much as the next, unless the files could not have two copies even so.

The first try at that last condition kept 24 MiB of each disk free, as a checkpoint must, and so never applied to the second case. Copies of final files must leave only 8 MiB.

**Test.** `ARefusalOfFinalFiles.PartsGuestsWhoseFilesHaveFittedTogether` and `test_guests_are_parted_if_no_other_disk_could_take_all_of_their_final_files`.

**Cost.** After such a refusal, guests may be parted that would be faster together. The plan still does not choose the partners, so files that fit only with one choice of them may not fit.
