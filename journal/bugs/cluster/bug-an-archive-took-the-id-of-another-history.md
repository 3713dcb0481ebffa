# An archive took the id of another history, and a copy of one was refused

**Found by** a tester of archives.

**How it showed.** A measured run's hosts were restored from snapshots, and `resume --as-new-run` went on from them. `collect --run NEW` in an archive with later records of the same epoch failed, but had already given the folder the new id.
`verify` passed the old run's output under that id, and the old id was refused. Also, a copy of an archive of 0.15.0 was refused under the new id.

**Cause.** `is_archive_inherited_by` compared only the epochs' names, and the id was written before the records were compared. An archive of 0.15.0 is known by its inode, which a copy lacks.

**Fix.** The records are compared first. A folder whose id the ledger lacks will do if it has the run's own epochs and all that was freed.

**Tests.** `Age.AnArchiveWithAnotherHistoryThanANewRunsKeepsItsOwnId` and `Age.ANewRunIsGatheredInACopyOfAnArchiveThatHasNoId`.

**Cost.** The archive is read once more when it takes the new id.

**Still open.** An archive that was ahead cannot serve the new run. Cutting it back would destroy what may be the only copy of the old run's later records, and the new run uses those epochs' numbers again.
