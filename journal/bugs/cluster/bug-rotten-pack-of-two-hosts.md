# A rotten pack failed a run on two hosts, though the other copy was sound

**How it showed.** A worker died, and each restore read the same rotten pack, until "workers keep dying".

**Cause.** A file was trusted for as long as its size and times were as when it was checked, and rot changes neither.

**Fix.** Each epoch forgets the checks of the checkpoints' pieces, so the next restore finds the damage and fetches the other copy.

**Test.** `test_a_pack_that_rots_on_one_of_two_hosts_is_taken_from_the_other`.

**Cost.** Every new epoch reads its checkpoint's pieces once more.

**Tries at breaking it.** On either of two hosts, all packs or all network pieces were flipped, cut in half or removed, and the
other host's worker was killed. All twelve runs ended with the right digest and two copies.
