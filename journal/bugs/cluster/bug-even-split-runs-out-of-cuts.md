# An even split failed a run whose coordinator reached every host

**How it showed.** Sixteen hosts, split eight against eight, ended as `hosts keep losing each other`. Once that was mended, 15 of 40 such schedules
ended as `both copies`, and so did four real agents, split two against two.

**Causes.** Each epoch finds one pair that is cut, and sixteen were allowed. The first were also forgotten before the last were found. And the side that
was kept could lack a file whose two copies were on the other.

**Fix.** Up to 256 new pairs do not count, and each report renews the belief in the others, until the run gets further. A file that no member has is read
by way of the coordinator, 1 MiB at a time, and checked like any other fetch.

**Not chosen.** Keeping the side that has every file: when partners lie on the same side, neither has. Reports from the epoch that has just ended would find
the cuts sooner, but a `Prepare` closes links, so they cannot be trusted.

**What cannot be mended.** If the coordinator too is cut off from both copies of a file, it has no way to the records that were saved. The run waits for
12 timeouts, fails as `both copies`, and can be resumed once the sides meet.

**Tests.** `Schedules.AnEvenSplitOfManyHostsLeavesOneSideToGoOn`, in which all 40 must now end, and the first three tests of `tests/e2e/test_splits_and_joins.py`.

**Cost.** It can take dozens of recoveries. Files from a host that is no member always take the slower way, even to a member that could reach it.

**Tries at breaking it.** Before files went by way of the coordinator, sixteen real agents, split eight against eight, completed with the digest of an
undisturbed run, in one try.

**Tries at breaking:** four agents with 640 MiB of guests, split two against two. In mid-fetch an outsider was restarted or paused, or the coordinator was killed or
interrupted and then resumed. All five runs ended with the right digest, but two [named the wrong hosts](bug-recovery-named-members-as-lost.md).
