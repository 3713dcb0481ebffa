# Summaries said what no longer held

**Found by** a tester of full disks, and a run on 40 real hosts.

**A member was still called left out.** The warning "host2 is left out" stayed in the summary after the host was back, and passed from coordinator to coordinator.
A summary's warnings are a record of the whole run, so it now says that the host *was* left out, and `hosts.json` says where it stands. The live message is unchanged.
Taking the warning back was not chosen: it would hide that the host had been away, and each folder that follows a detached run has its own copy.
The test is `test_no_warning_says_that_a_host_which_is_back_is_left_out`.

**`collect` on a full disk left `running`.** It names the run in a new folder with such a summary, and wrote no other if it failed. It now keeps room for a last summary, which says `failed`
and why. The next `collect` takes that back. The test is `test_collect_onto_a_full_disk_says_that_it_failed_and_can_be_given_again`.

**Cost.** 64 KiB of the disk while `collect` fills a new folder.
