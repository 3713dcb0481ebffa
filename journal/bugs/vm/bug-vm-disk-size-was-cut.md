# A VM's `disk.size` was cut to 16 GiB with no word

**Cause:** the default size is 1 TiB, and every size was capped to keep formatting quick.

**Fix:** 16 GiB is only a VM's default. A size that is given holds, up to 1 TiB, and a larger one is refused.

**Test:** `test_the_disk_has_the_size_that_was_asked_for`. **Cost:** a large disk takes longer to format.

**Tries at breaking it:** 1025 GiB is refused, and 129 MiB boots.
