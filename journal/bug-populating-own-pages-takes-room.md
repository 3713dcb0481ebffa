# Populating a private mapping's own pages takes room in `/dev/shm` (open)

**How it showed.** A program wrote to a private mapping, and punched a hole in the file beneath. `MADV_POPULATE_*` or `mlock` then filled that hole, if there
was room. Linux leaves it. The calls' results were right, but the mount had less room.

**Found by:** a tester of [the fix for populating](bug-populating-hid-a-lack-of-room.md), beside a VM's Linux (model-run).

**Cause.** `fill_holes` gives room to the whole range, and looks for own pages only once the room has run out.

**Fix.** None was tried. It would have to skip own pages from the start.

**Test.** `test_populating_a_private_mappings_own_page_takes_no_room` passes in a VM, and is expected to fail in a process guest.
