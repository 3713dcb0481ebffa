# Holding each ledger against the hosts' receipts

**The problem.** Testers found three ways in which a run called records saved that lacked a copy or a rack, and two in which saving stopped while the clock ran on. Each was a slip in
the bookkeeping of partners, and nothing else looked at the result.

| option | outcome |
| --- | --- |
| Assert on the lists of partners and keepers | Not built: those lists were what had been wrong. |
| Leave it to the rereading | It comes seconds after a commit, and knows no racks. |
| **Keep each host's own answers, and check every file against them** | Built. It shares nothing with the code that places copies but the measure of spread. |

A check that fails does not abort, since a detached run's coordinator is a thread of an agent that has other runs. It withholds the ledger and ends the epoch, and the next begins from what
the hosts have. That could hide a bug, so every seeded schedule fails if a recovery has this cause. No existing schedule met it.

**Stalls.** "`saved_until` has not moved" is no test, since 100 ms can take a slow run many minutes. "Some log is behind" is none either, since on many hosts one always is. So the
coordinator notes at a commit what there is to save, and times how long just that takes. A host says nothing while it copies, so the allowance grows with the files, and doubles
after each stall. It begins at 120 host timeouts, so that any host that is to blame is found first. That is ten minutes by default, so it is a last resort.
