# A crash while a host is replaced can cost a majority (open)

**How it showed.** A run on A, B and C was resumed on A, B and D, and that coordinator was killed during its first commit. With B lost and C back, `resume` failed as `no majority`,
though A and C are a majority of the old members, and A and D of the new. The reason also says that hosts have lost their data, which none has.

**Found by:** a review of the fix for [replaced hosts](bug-replaced-host-took-its-successors-seat.md), by reading, and shown on real agents by a review of that review's fixes.

**Cause.** That commit's ledger names both sets of members, with C as host2 in one and D as host2 in the other. A seat is filled by number and disk, and only one host gets the number.

**Way out.** Nothing is lost. `resume` with B back, or `resume --as-new-run` without it, has the undisturbed digest.

**Test.** `test_a_run_goes_on_if_its_coordinator_died_while_it_replaced_a_host`: both ways out pass, and the third case is expected to fail.

**Not tried.** Filling seats by disk alone, or giving a new host a number that no member has. The first changes who a commit is sent to and what counts as its quorum.
The second changes the numbers by which guests are pinned.
