# Tests changed in 0.17.0

For each row, a model that had not written the change read it. All the judgements are model-labelled. Tests that only gained cases, or lost their mark as an expected failure, are left out.

| Test | Change | Judgement |
| --- | --- | --- |
| `test_both_kinds_have_one_tree_after_an_image_of_another_shape` | It expected a chmodded file's old bytes, and no new file in a folder that the guest had made. Both were the bugs. | As strict, with one more assertion |
| `test_hearing.py`: the life that ends in CRLF | It expected a `done` line on standard error to vouch for a client that runs on. | Stricter |
| `test_hearing.py`: three places for VMs | They expected every kill or `exec` to be doubted. They now expect what a process guest gives. | As strict. Dropping the doubt did open a false pass with torn writes, which has its own test now. |
| `test_hearing.py`: the history that is followed by a log | It expected a pass although the client's last writes were lost. | Stricter |
| `test_drawn_outcomes.py`, and a study in `test_missed_events.py` | A `corrupt` counts only if its damage was read. | As strict |
| Three tests in `test_partial_results.py` and `test_silent_rot.py` | They required `verify` to pass after a proven loss. It must now fail for that loss alone. | At least as strict |
| `Age.OneFolderIsOneArchive…`, `Age.AnArchiveThatIsAhead…`, the storm's copy of a folder | Archives keep a trace of a removed id, and one that is ahead serves a new run. | At least as strict |
| `OldDisks.OneFromWhenTheRunHadOneHost…` | Its trial of `collect` did without the only host in its cluster file, which 0.16.0 fails in 2 of 41 seeds. The file now lists all three. | As strict |
| Two expected failures about damage, in `test_damaged_image.py` and `test_damage_under_a_kill.py` | They moved as their bugs were mended, and check exact values. | Stricter |
| The drawn layouts, which are new | An unsynced file may come back as zeros, as the manual says. | Sound, but a stray empty file goes unseen |
| `Horizons.HoldInAnyOrder`, which is new | [Its bound on steps rose, and some runs are shorter](../decisions/engine/schedules-of-horizons.md#what-it-found). | **Looser** than its first draft |

Every end-to-end test now also fails if one of its runs recovered from a worker's own crash. That misses runs that a module's fixture makes, and those that a test starts as a bare command.
