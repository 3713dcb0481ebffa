# A write that was held up landed in the folder that had replaced its own

**How it showed.** A command was held up just before a write, and its results folder was replaced. The write then went into the new folder. Shadow's layout, a report and
a whole run of a study could go there too, since each followed a single check.

**Found by:** a review of [the fix for moved folders](bug-moved-folder-was-written-by-its-path.md), model-run.

**Cause.** The path was checked, and then used. No check can close that gap.

**Fix.** While a `HeldFolder` lives, `base/anchored.h` turns paths below it into paths through its descriptor, at the system call. The change that was under way stays in the
moved folder, and the next check ends the command as before. The folder is held by its lock's descriptor, `report` holds its own, and a study hands its descriptor to each run.
Look-ups that decide a removal go the same way, or the new folder's emptiness would condemn the old one's records.

**Not taken.** Handing out `/proc/self/fd` paths, which would reach messages, `hosts.json` and the agents. A type for a path in an open folder, which is the
cleaner way, but changes every reader's interface.

**Tests.** `test_a_write_that_was_held_up_stays_out_of_the_next_folder_at_its_path` and the two after it. The library that injects disk faults now follows a descriptor's
path before it matches one.

**Cost.** A table for the whole process, and a lock for each file that a command opens. Local agents still reach their own run's folder under `agents/` by path.

**Tries at breaking:** by a tester of the fix, model-run. None broke it. Studies were run, added to, resumed, collected and reported through `.`, `..`, links and doubled slashes,
from inside their own folder, and without root.
