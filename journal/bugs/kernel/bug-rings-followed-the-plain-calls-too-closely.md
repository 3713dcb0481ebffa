# Three requests of a ring answered unlike Linux's

**Showed as.** Opening a FIFO waited for its other end. A read at a file's end took no provided buffer. `FILES_UPDATE` with `IORING_FILE_INDEX_ALLOC`
gave `EINVAL`.

**Found by.** A tester of programs, beside a VM.

**Cause.** Each was served as its nearest plain call. Linux first opens with `O_NONBLOCK`, gives a buffer back only after a receive, and chooses slots
only for the request.

**Fix.** Each follows Linux.

**Test.** `tests/conformance/uring/fifos_ends_and_free_slots.c`.
