# The summary claimed two copies too soon

**How it showed.** A host had gone on alone, and the other returned. For a commit or more the summary had `copies` 2, though it showed 4.6 s and only 1.1 s were saved.
A command that ended just then also lost its warning about the single copy.

**Found by:** a tester of the cluster under faults.

**Cause.** `copies` was the number of members, and an epoch's first ledger names them before anything more is saved.

**Fix.** It stays 1 while more is shown than is saved, also as a `resume` begins.

**Test.** `Ledgers.CountTwoCopiesOnlyOnceAllThatIsShownIsSaved`.

**Tries at breaking:** the first script again, with and without interrupts, and `collect` from subsets of four hosts. `copies` was right each time.
