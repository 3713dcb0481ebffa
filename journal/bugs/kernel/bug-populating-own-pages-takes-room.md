# Populating a private mapping's own pages took room in `/dev/shm`

**How it showed.** A program wrote to a private mapping, and punched a hole in the file beneath. `MADV_POPULATE_*` or `mlock` then filled that hole, if there
was room. Linux leaves it. The calls' results were right, but the mount had less room.

**Found by:** a tester of [the fix for populating](../files/bug-populating-hid-a-lack-of-room.md), beside a VM's Linux (model-run).

**Cause.** `fill_holes` gave room to the whole range, and looked for own pages only once the room had run out.

**Fix.** Populating, and a call that borrows pages, ask the file only for the runs that are not the mapping's own. That alone left the test failing:
`st_blocks` was the size rounded up, whatever the file held. In `/dev/shm` and `/run` it is now the room taken.

**Test.** `test_populating_a_private_mappings_own_page_takes_no_room`, which passes in a VM too.

**Cost.** One more look at the host's page tables for each such call.
