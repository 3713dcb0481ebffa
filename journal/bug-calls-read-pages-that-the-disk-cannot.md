# A call gets the bytes of a mapped page that the disk fails to read

This is open, and no fix was tried.

**How it shows.** With `disk.errors` at 100%, a process guest writes an uncached page of a mapped file to a pipe, and all 4,096 bytes go.
Linux gives `EFAULT`. So a program that serves its files in this way never meets the fault.

**Found by:** a reading of the manual for limits that excuse a wrong answer (model-run).

**Cause.** The call has its effect at once, and only then waits for the disk.

**Test.** `test_a_call_gets_no_bytes_from_a_mapped_page_that_the_disk_fails_to_read`, an expected failure that passes in a VM.
