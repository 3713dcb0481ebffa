# A crash while a host was replaced could cost a majority

**How it showed.** A run on A, B and C was resumed on A, B and D, and that coordinator was killed during its first commit. With B lost and C back, `resume` failed as `no majority`,
though A and C are a majority of the old members, and A and D of the new. The reason also said that hosts had lost their data, which none had.

**Found by:** a review of the fix for [replaced hosts](bug-replaced-host-took-its-successors-seat.md), by reading, and shown on real agents by a review of that review's fixes.

**Cause.** That commit's ledger names both sets of members, with C as host2 in one and D as host2 in the other. A seat was filled by number and disk, and only one host gets the number.

**Fix.** A seat is filled by its disk, under any number, and commits go to that host too. This is safe because it is the disk that keeps the promise: two quorums of
one set still share a disk. Two things still go by number. A disk id that has two seats, after a data folder was copied, fills only the seat of its number. And an old
set of members is left out of a ledger only if the new one has the same numbers too, since the lowest breaks a tie.

**Tests.** `test_a_run_goes_on_if_its_coordinator_died_while_it_replaced_a_host`. `Quorums` tries every numbering and every subset of five disks.

**Not taken.** Giving a new host a number that no member has. It would change the numbers by which guests are pinned.

**Cost.** None.

**Tries at breaking:** A tester of the fix (model-run) read it for a disk that fills two seats, or a seat that two disks fill, and found none beyond a copied disk, as before.
Another replaced one of three to five real agents 62 times, in any order, and killed the coordinator at the newcomer's first votes. It then resumed without any one host, in a new order, or started two
coordinators on the two halves. No `resume` that lacked only one host was refused, two halves never both went on, and `collect` had all that had been shown.
