# A backup's log was cut back where links are not counted

**Found by:** a developer, by reading.

**Showed as:** a log that a backup had linked to lost its end when the run's next epoch pruned it.

**Cause:** pruning took a link count of 1 for proof, and sshfs always gives 1.

**Fix:** `may_have_other_names` makes a trial link beside the file. Logs and `progress.jsonl` are not cut where that shows no count. The trial uses a file of its own, since a link changes the timestamps by which logs are watched. A linked log can still grow with the run's own, which takes nothing from it.

**Test:** `test_no_log_is_cut_back_under_a_backup_where_links_are_not_counted`.

**Cost:** on such a file system, the unsaved ends of old logs keep their room.
