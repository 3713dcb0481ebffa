# `collect` called a ledger saved that only one host had

**How it showed.** With `cpu: measured`, power failed while a checkpoint's ledger was being synced. `collect` said 11.1 s were
saved; after one host's loss 4.9 s were left, and the folder could not be resumed.

**Cause.** It took the newest ledger of any host, and no host can tell whether its last one was committed.

**Fix.** Each ledger says how far the last committed one reached. One that takes the run further is followed at once by another
that says so, and the coordinator announces nothing before that one is committed too. `collect` shows only what a ledger proves;
if every voter answers, only what two do. The folder overrides that if it shows that more was committed.

**Tests.** `Schedules.CollectShowsAllThatWasAnnouncedAndNothingThatAVoterLacks` asks every subset of the hosts at every step.
`test_collect_shows_nothing_of_a_ledger_that_only_one_host_has` and `..._that_the_absent_hosts_lack` use real agents.

**Cost.** Each commit that moves the saved point is two rounds of syncs. What 0.3.0 and earlier left on hosts has no proof, so
its last ledger is passed over only if all voters answer and only one has it.

**Tries at breaking it.** The first fix passed over a ledger only if a voter that answered lacked it, and no majority had it.
With those voters out of reach, `collect` said 2.7 s where all three hosts gave 1.1 s. By reading, it also showed a ledger that
two of three had, and less after the loss of one of them. The second ledger mends both.

Then 16 runs on two and three agents were killed with one host's vote held back, a random number of ledgers on. Without any one host,
`collect` gave all that had been announced. So it did after the runs on three had been resumed on two and killed again.
