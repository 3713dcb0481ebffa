# A ring could not use another process's private buffer

**Showed as:** a child's request for a buffer that its parent had registered gave `EFAULT` and a warning. A ring of provided buffers was read from the child's own memory, in silence.

**Found by:** a developer, by reading (model-run).

**Cause:** a request is a call of its submitter, which reaches only that process's memory.

**Fix:** the bytes go through a copy in the submitter. Once the owner has ended its pages are gone, and that is still refused by name.

**Test:** `kernel/test_lent_pages_beside_linux.py`.

**Failed tries and cost:** none.
