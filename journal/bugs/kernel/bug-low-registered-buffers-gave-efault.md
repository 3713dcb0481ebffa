# A ring's registered buffer in low memory gave EFAULT

**Showed as.** `IORING_OP_WRITE_FIXED` and `IORING_OP_READ_FIXED` failed for a static buffer of a program that is linked at a fixed address, and for one from `MAP_32BIT`.

**Found by:** a tester of the fixes to guests. No release had it.

**Cause.** [Pinning](../machine/bug-registered-buffers-were-not-pinned.md) built the request's vector from `Range::data`, which is the host's address. Below 2 GiB, that is not the guest's.

**Fix.** The vector holds the guest's addresses.

**Test.** `test_a_ring_uses_registered_buffers_in_low_memory`, in `machine/test_low_stores_and_buffers.py`.

**Failed tries and cost.** None.
