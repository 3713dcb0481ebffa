# A new run refused its second archive

**Found by** two testers, one of histories of commands and one of the operator's tools.

**How it showed.** After `free` and `resume A --as-new-run`, the run counted the archives A and B, but B "held another run". With A lost, nothing could be collected.

**Cause.** The new ledger inherits the shelf, but a folder was known only by the run's id in its summary.

**Fix.** A command that names the new run takes a folder over if that run's shelf has the folder's id, and the run goes on from every epoch that the folder has.
See [the decision](../../decisions/cluster/knowing-an-archive.md).

**Test.** `Age.ANewRunIsGatheredInEachArchiveOfTheOldOne`.

**Cost.** A command with the wrong `--run` calls the hosts before it refuses the folder.

**Left.** An archive that has gone further in the old run than the new one's seed is still refused, and still counted.
