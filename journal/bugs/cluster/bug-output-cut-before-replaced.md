# `collect` and `resume` cut sound output before they could replace it

**How it showed.** With one bad bit in a tape and its hosts gone, `collect` cut the tape and every guest's output back
to that bit. A full results disk took shown output back. For a Shadow scenario `collect` deleted `hosts/NAME/`, and
never synced it.

**Cause.** Opening a folder truncated each tape at its first damage, and closing it trimmed output to what the tapes
then gave.

**Fix.** Tapes and output are mended in place. A file is shortened only if the run's output is complete, or if it was
found to differ and all that was ever shown has been shown again. Output takes its room on the disk before any is
written. Old `files/` give way only to a synced set, which takes over any file that cannot be made again. Shadow's
layout replaces single files and is synced, and a folder that has someone else's `hosts/` is refused. A first try
reserved room for output that was already there, which changed its time of modification.

**Tests.** `DamagedFolder.*` and `ShownOutput.*` in `keeping_test.cpp`, and
`test_collect_removes_nothing_from_shadows_layout`.

**Cost.** After a crash of the coordinator or a full disk, output may be ahead of the manifest. It is saved output all
the same.

**Tries at breaking it.** The unit tests failed when cutting was put back by hand. The sync of Shadow's layout has
gained `test_shadows_layout_is_synced`, which fails without it. A `collect` that could not remove the old files did
harm: see [that bug](bug-collect-leaves-half-the-files.md).
