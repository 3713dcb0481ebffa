# A check passed on a history with gaps

**Showed as:** a client recorded a stale read, and the check's command passed without that line. It was lost to a reboot, to a kill after a failed sync, to a VM's aborted journal, or with a file that another process had replaced before a kill. Following the kind up gave three more: a failed page's eviction, a `corrupt` event, and a working folder in memory.

**Found by:** a tester of clients and connectors (model-run).

**Cause:** a kill asked for the authors of dirty pages, which is only one way to lose a change. A new start then erased the note, and a VM was not asked at all.

**Fix:** a change counts as unsaved until the disk is shown to have it, in both kinds of guest, and the note of a loss lasts for good. See [the decision](../../decisions/verdict/changes-deaths-and-children.md).

**Test:** `verdict/test_lost_changes.py` and `verdict/test_drawn_pairs.py`.

**Cost:** a client that is killed with unsynced lines and starts again is now inconclusive, whatever its `done` says. A VM's kernel sends one message for each write to a file.
