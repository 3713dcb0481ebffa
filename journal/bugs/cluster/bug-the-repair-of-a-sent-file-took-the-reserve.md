# The repair of a scenario's file took a disk's reserve

**Found by** a tester of ended runs and studies.

**How it showed.** `collect` fetched 150 MiB onto a disk with 100 MiB free, and gave up only when 12 MiB were left. The mender would have done so every day, beside other runs.

**The cause.** Only the repairs of logs and final files asked the account for room.

**The fix.** Each chunk asks for room, since the length of a file with holes says little.

**The test.** `test_a_new_copy_of_a_sent_file_leaves_the_disk_its_reserve`.

**The cost.** A copy that cannot fit is still fetched as far as the reserve.
