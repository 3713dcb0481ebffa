# A host that went on alone called saved what the other had never heard of

**How it showed.** Of two hosts, the second died while it synced a ledger. The first went on, and the run said that 9.6 s were
saved on two hosts. With the first then lost, `collect` found 4.6 s. The seeded schedules showed it first.

**Cause.** An epoch goes on from the newest ledger, committed or not. With two members or more its first commit makes that
ledger's `saved_until` true. With one it does not.

**Fix.** A lone host keeps only the `saved_until` that its ledger proves was committed, and no more than the coordinator has
announced or another host's vote proves.

**Tests.** `test_a_host_that_goes_on_alone_calls_nothing_saved_that_the_other_does_not_know_of`, and
`Schedules.CollectShowsAllThatWasAnnouncedAndNothingThatAVoterLacks`.

**Failed try.** Going back to what was announced, whatever the other host had. That took from it a commit that it could prove.

**The same after a `resume`.** A new coordinator could not know whether the last commit had been announced, so it kept it, though
the absent host might lack the proof. With two voters a commit now has a third ledger, which says that both have the proof, and nothing
is announced before that is committed. A lone host that has the third keeps the commit. One that lacks it knows that it was never
announced. `test_nor_does_one_that_is_resumed_alone_between_a_commits_two_ledgers` shows it.

**Not taken.** Asking the results folder what was announced, which does nothing for a `resume` into a new folder.

**Cost.** A third round of syncs for each commit that moves the saved point, with exactly two voters. `collect` from one of the two
alone may still prove one commit more than was announced, and than the other proves.

**Tries at breaking it,** before the third ledger. What remained was older than the second ledger. With 0.3.0's protocol, the coordinator and one host were
killed while that host synced its vote, and the run was resumed on the other. It said 8.9 s were saved, and `collect` from the first
found 4.5 s; two more tries went alike. The second ledger moves that gap from a commit's first round to its second.

**Tries at breaking:** the third ledger, by a review of the fix, model-run. Sixteen runs on two hosts, or three and then two, with syncs of 15 ms. The coordinator
and the second host were killed at random, in either order, and the run was resumed on the first, in its folder or a new one. The saved point never
went back, and `collect` from either host alone reached it. Its tests passed 20 times of 20 on a busy machine.

**The commit more is no wrong answer.** A host proves a commit only once both have synced its records and its first ledger, so no later history can lack it. `CollectWatch` asserts that at every step, for every set of
hosts. Cutting `collect` back to what was surely announced was weighed. It would lose announced records if that host's disk were rolled back by one ledger, which is promised to be harmless. No number of rounds closes the gap.
