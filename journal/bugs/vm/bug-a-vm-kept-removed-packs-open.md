# A VM that rewrote its disk filled its host's

**Found by:** a tester of live moves, who counted a worker's descriptors after each move. With VMs they grew without end.

**Showed as:** a VM rewrote and reread 8 MB, 1,500 times, on a host with a disk of 500 MB. `df` showed the disk full while `du` found 40 MB. Checkpoints were dropped, and the run went back again and again.
It took 144 s, where a process guest took 14 s and 17 MB.

**Cause:** a worker keeps the packs that it has read open. A removed pack that a checkpoint shares cannot be emptied, so workers close such packs at each checkpoint. Only a process guest's files did that.
VMs' disks came into the store later, so a worker with only VMs kept up to 4,096 dead packs.

**Fix:** saving a VM's disks closes them too.

**Test:** `test_packs_that_a_guest_has_read_give_their_room_back`, for both kinds.

**Cost:** a VM opens its packs again after a checkpoint, if any pack has been removed.
