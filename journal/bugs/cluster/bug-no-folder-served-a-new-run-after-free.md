# After `free`, no folder served a new run

**Found by** the storm, in seed 3317934.

**How it showed.** A run with `cpu: measured` on two hosts had freed records. `host0` went on alone, the archive was filled again, and `host0` lost its disk. `resume --as-new-run` in the archive said "the run has two histories", and advised a new folder. A new folder was refused for lacking the freed records.

**Cause.** An archive that is ahead of the hosts could serve a new run only once that run had begun in another archive.

**Fix.** If the new run needs the folder's freed records, and those agree with the hosts' ledger, the old results move to a folder inside it, and the run begins. That happens only once the hosts are known to have the other logs.

**Test.** `Age.ANewRunBeginsInAnArchiveThatHasWhatALostHostRecordedAlone`.

**Cost.** The archive keeps the old run's later results, and its guests' output twice.

**A related seed.** In seed 3313805 nothing had been freed, so a new folder works, as the manual and the message say. The storm had always used a copy of the archive. It now follows that advice, and the run must then complete.
