# A polling io_uring stopped a VM's clock

**Showed as:** one request on a ring with `IORING_SETUP_SQPOLL` held the run until `--stuck-timeout`.

**Found by:** a tester of real programs (model-run).

**Cause:** Linux's polling thread spins until the tick has moved on, and no time passed in that loop.

**Fix:** a turn that finds nothing takes the time up to the next interrupt. With one core, nothing could change before then.

**Test:** `test_a_polling_ring_completes_its_request`.

**Failed tries and cost:** the loop of `IORING_SETUP_IOPOLL` got the same change, which was taken out again: Linux refuses such requests on the VM's disk.
