# A hole made by `MADV_REMOVE` kept its room, and a `kill` undid it

**How it showed.** A random program of changes, syncs and kills found other bytes than its model of the file. Neither the disk
nor `/dev/shm` got the room back, so a pool that frees its pages that way would meet `ENOSPC`.

**Cause.** The file was told only of a store of zeros.

**Fix.** It is told of a hole, as by `fallocate`, so the journal saves it.

**Test.** `test_confirmed_syncs.py`, and `test_disk_waits.py`: `test_a_hole_made_through_a_mapping_gives_its_room_back`.

**Cost.** None.

**Tries at breaking it.** Holes made at random among stores, syncs and evictions gave one result across restores and kills. The room was not checked again.
