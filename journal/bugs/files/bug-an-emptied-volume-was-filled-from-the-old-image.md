# An emptied volume was filled from the old image

**How it showed.** A Compose service got a new `image` with `disk: empty`, and its volume came back with the files of the old one.

**Found by:** a tester of connectors (model-run).

**Cause.** A `from_image` with no `image` was bound to the guest's first image as the scenario was read.

**Fix.** It names no image now, and takes the guest's whenever its disk is blank. A new image whose links would move that folder is refused, if the disk is ever emptied.

**Tests.** `test_drawn_layouts.py`, and the two tests of refilled mounts in `test_layouts.py`.

**Cost.** None.
