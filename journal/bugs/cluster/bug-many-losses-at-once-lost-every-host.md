# Losing a hundred hosts at once lost all the others too

**How it showed.** `benchmarks/commits.py faults 1000` kills a tenth of the agents without guests. The progress file then stood still for
the 95 s until we stopped the run, while the coordinator left out one host after another.

**Cause.** Two things together. Each lost host was voted out at once, by a ledger to every voter that also named all the earlier sets. A hundred
of those kept the coordinator busy for longer than the host timeout. Meanwhile the others' heartbeats waited in its mailbox, but its clock went on
ticking between tasks, so it did not count itself as away. It took every host for silent, and voted each of those out in the same way.

**Fix.** Once the uncommitted sets have 512 seats, a further loss calls one election instead. And before any tick that could find a host silent,
the coordinator first works through its mailbox.

**Test.** `Clerks.ManyHostsThatAreLostAtOnceDoNotEachCostEveryVoterALedger` bounds the sets. The schedules' coordinator computes in no time, so
only the benchmark shows the backlog.
