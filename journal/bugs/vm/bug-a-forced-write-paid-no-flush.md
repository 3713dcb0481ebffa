# A VM paid nothing for a durable direct write

**Found by** a tester of real stores.

**How it showed.** With `fsync: 50ms`, an overwrite through `O_DIRECT | O_DSYNC` took 0.1 ms in a VM and 50 ms in a process guest.

**Cause.** The driver offers forced writes (FUA), so Linux sends one and no flush. The worker saved it for the price of a plain write.

**Fix.** A forced write also waits for a flush's time, and still makes nothing else durable. The journal's forced writes do not, since a
commit has had its flush, and `disk.fsync` is the time of a whole sync.

**First try.** A raw disk then took 100 ms, because Linux follows its forced write with a flush. A flush that has only forced writes
before it now takes no time. To drop FUA from the driver would not have helped: Linux asks for it on a raw disk in any case.

**Test.** `files/test_sync_times_beside_linux.py`: `test_a_direct_synchronous_write_takes_one_flush`.

**Cost.** The digests of VMs that make such writes change.
