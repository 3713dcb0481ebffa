# A VM's programs read the host's `rdrand`

**Open.** Two runs of a VM whose program prints the result of `rdrand` have different output, with no warning. Only a
recovery notices, as `repeated differently`.

**Cause:** no host can trap the instruction, and a VM's translations copy it unchanged. The CPU model says that it is
absent, so most programs leave it alone. Where the host cannot trap `cpuid` either, as on AMD before Linux 6.17, they are
told that it is there, and C++'s `std::random_device` then uses it or `rdseed`.

**Not tried:** translations could raise a protection fault in place of `cpuid`, `rdrand` and `rdseed`, for the kernel to
answer as it does `rdtsc`. That would leave `cpu: free`, whose code runs in place.

**Test:** `test_vm_host_shows_through.py`, which is expected to fail.
