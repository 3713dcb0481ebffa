# A checkpoint that was still being written took the room that guests needed

**How it showed.** By reading. On a disk of 400 MiB, a checkpoint that could not fit then left 24 MiB free before it gave up, while a guest's write ends its worker below 50.

**Cause.** A checkpoint had two rules. Each write had to leave 24 MiB, and the whole had to leave more than guests' files need. That was enough while guests stood still
until the second check. Since agents write packs in the background, they do not.

**Fix.** `CheckpointRoom` holds every write to the second rule, and the checks at the end are gone. It measures the guests' files only when the disk is low, and then once.

**Test.** `test_a_checkpoint_leaves_guests_their_room_even_while_it_is_written` in `tests/e2e/cluster/test_room.py`.
