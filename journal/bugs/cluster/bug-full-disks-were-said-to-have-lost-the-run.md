# Full disks were said to have lost the run

**Found by** a tester of the core, who filled hosts' disks with other files. With two disks full, the run said that both copies of a checkpoint's piece were "gone or damaged".
With all full, it said that no host that could join had the run's data, and advised `resume --as-new-run`. Every file was sound, and a plain `resume` completed the run once there was room.

**The cause.** A host with a full disk is refused before it can say what it holds. Both messages spoke of the hosts that had joined as if they were all the hosts.

**The fix.** A file that no voter has is "out of reach, gone or damaged". If no host could join, the run says just that, and advises `resume`. Each absent host's reason follows, as before.
The test is `test_full_disks_are_not_said_to_have_lost_the_run`.

**Cost.** None. The run still waits for room, and does not read the copies on a full host.

**The first fix missed a case,** which its tester found. If an empty host stood beside the full ones, it could join, and the advice was `--as-new-run` again.
A run that is known to have passed time 0 now advises `resume` for as long as any host is absent. The test is `test_an_empty_host_beside_full_ones_brings_no_advice_to_start_again`.
