# A replaced host took its successor's number

**How it showed.** A run on A, B and C was resumed on A, B and D. Later B was lost, and `resume` with all four listed failed as `no majority`,
saying that host2 had lost its data. If C answered only after the start, it was refused for good.

**Found by:** a tester of the cluster under faults.

**Cause.** D had taken C's number, so both disks claimed it, and the first in the cluster file won.

**Fix.** The disk with the newer ledger keeps the number. The other gets a free one, also when it answers late.

**Test.** `test_a_replaced_host_that_returns_joins_beside_its_successor`.

**Tries at breaking:** `collect` and `resume` with both disks of one number, in four orders and subsets, and then once more in reverse. All had the right digest.
A new cluster file's [spares were ignored](bug-resume-ignored-its-spares.md). If the coordinator dies within the very commit that replaces C by D, and B is then
lost, [there is no majority](bug-half-replaced-host-costs-a-majority.md).
