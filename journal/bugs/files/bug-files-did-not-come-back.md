# Sent files did not come back to an emptied disk or a tmpfs

**How it showed.** `disk: empty` left a process guest without the `files` on its further disk. Those in a `tmpfs` were missing after a `kill`, and from the start in a VM with an image. A container in
a VM failed the run when it started again in a read-only `tmpfs` with `files`.

**Found by:** testers of guests and of stores (model-run).

**Cause.** All files were put in one step, which ran if the working folder's own file system was new.

**Fix.** Each area of [the layout](../../decisions/files/one-layout.md) gets its own seeds whenever it begins.

**Tests.** `test_drawn_layouts.py`, and in `test_layouts.py` the tests of sent files in memory and of a read-only `tmpfs`.

**Cost.** A VM's copies of sent files now have the date of the originals, as a process guest's have.
