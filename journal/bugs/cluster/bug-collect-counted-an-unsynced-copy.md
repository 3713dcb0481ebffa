# `collect` counted a copy that was not synced

**Found by** the storm, in seed 3410883, once it went on past the run's end.

**How it showed.** A `resume` of an ended run was killed while a wiped host fetched its files again. `collect` then counted that host's copies, which a power cut would have taken.

**Cause.** A host called a copy sound if it could read it, and it read this one from the page cache.

**Fix.** For a run that has stopped or ended, a host syncs each copy before it calls it sound.

**Test.** `Age.CollectCountsACopyOfARunAtRestOnlyOnceItIsSynced`.

**Cost.** `collect` of such a run has the hosts sync each file and its folders, which nearly always have nothing to write.
