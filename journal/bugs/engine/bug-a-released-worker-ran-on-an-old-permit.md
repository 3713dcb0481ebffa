# A released worker ran on an old permit

**Showed as.** A move had a recovery at 1 s: `worker 0 was killed by SIGABRT: internal error: guests were kept that are not as in the checkpoint`. It came once, in CI, in a test that nearly always passed.

**Cause.** A move that finds the workers still at the last checkpoint takes no new one. The coordinator holds them, cuts their permit back to that instant, and ends the hold.
A worker keeps a copy of its permit, which it read again only when it had to wait, and every 16 rounds. If both orders came before it woke, it obeyed the release and ran some rounds on the old copy.
Its guests were then past the checkpoint that the new plan began from. Workers seldom stand exactly at a checkpoint, but a test's gate puts them there, and this test opened the gate just as the move began.

**Could it give a wrong answer?** Guests change only in a round, and a round moves the clock, so no guest that had gone on could be kept unseen. But the check was left out for a worker that kept no guest.
Such a one could have sent records of the old plan, or have noted a host's file as reported when it was not. We did not see either.

**Fix.** A worker reads its permit again after it has obeyed any orders. Every worker checks that it stands at its checkpoint as it leaves a plan, whether or not it keeps guests.

**Found beside it, by reading.**

- A hold that took longer than `--checkpoint-every` was followed at once by another, just before the move's election. A host whose workers had yet to answer it refused the new plan, and all workers started anew. No round now begins while the workers stand for a move.
- A worker that left its plan kept its core. Where workers took turns on cores, the others then waited 100 ms for it.
- A worker read a test's gate before its orders, and so could have taken a checkpoint short of its instant.

**Test.** `AHeldWorker.KeepsToAPermitThatWasCutBackBeforeItsRelease` stops the worker while both orders arrive.
