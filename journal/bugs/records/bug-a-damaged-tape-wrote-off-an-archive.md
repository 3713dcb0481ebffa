# A damaged tape wrote off an archive

**Found by** two testers, one of histories of commands and one of the operator's tools.

**How it showed.** After `free`, one `collect` or `resume` beside a damaged or absent tape cut the manifest back. With the tape restored, every command still refused the folder.
A failed `resume` also lowered `saved_until_ns`, from 238 s to 5 s, and `verify` then passed.

**Cause.** `ResultsWriter`'s constructor wrote a manifest that ended at the damage, before anything had asked the hosts. `describe_shown` made the summary agree,
and `lack_of_freed_records` went by the manifest and not by the tapes.

**Fix.** The writer withholds any manifest that shows less than the folder's does, and writes none at first if that is lost. The summary stays as it is meanwhile, and its saved time is not lowered.
The one exception is `collect` once every undrained host has answered, and their ledger still says how much was saved. Freed records are looked for in the tapes, which also mends a folder that 0.15.0 has cut.
A copy of a live run may still be cut to what its readers show already.

**Not taken.** Never cutting back: the sound part of a folder whose records are really gone could then not be read. Keeping a high-water mark in a manifest that is cut: `logs` would still stop early with status 0,
and the mark would be wrong once a later epoch had gone on from the cut.

**Tests.** `Age.AnArchiveServesAgainOnceItsDamagedFilesArePutBack` and `Age.CollectWritesNothingOffThatASilentHostMayHave`.

**Cost.** While a host is silent, a damaged folder stays unreadable past its damage. `collect` into a new folder gives what the other hosts have.
