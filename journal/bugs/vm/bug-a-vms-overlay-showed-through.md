# A VM's overlay lost data that ext4 keeps

**Showed as:** four ways, in a VM's mounts and image.

- `syncfs` returned 0 after the disk had failed a write, and the page was gone after a `kill`.
- A given file that was replaced by `rename`, or emptied and written, came back empty.
- After a `kill`, 20 MB were read from a disk of 10 MB/s in 2 ms. `O_DIRECT` gave `EINVAL`.
- A private mapping never showed a later write.

**Found by:** a tester of guests (model-run).

**Cause:** those files lie under an overlay, which does not pass all of ext4's behaviour on. `syncfs` looked for errors on the overlay's own super block. ext4 saw no file that a `rename` replaced.
The copy's file was closed only as the call returned, and so used up the write at the first close after `O_TRUNC`. hostfs never met the disk. Only shared mappings moved to a copy.

**Fix:** each is passed on. A cold or direct read of a given file makes a request of its size to the VM's disk, so that it shares the queue.

**Test:** five cases in `vms/test_vm_mounts.py`, on which both kinds must agree.

**Failed tries and cost:** copying mounts to ext4 at the first boot would have mended all four, but not for images, and a large data set would be copied for every VM. A given page that leaves the cache in the first boot still comes back at a fixed price.

**Tries at breaking,** by a tester of the fix (model-run). The scenario's program had become cold too, so a failing disk failed the run at a restart. ELF files now never wait. Asynchronous direct reads went one by one, and now overlap.
A read by a descriptor from before the copy also used up the write at the first close.
Reading ahead still holds up its reader, so a cold mount gave half the rate of the VM's own disk at a latency of 2 ms.
