# A refused call had changed its file

**Showed as.** `FALLOC_FL_ZERO_RANGE` past `RLIMIT_FSIZE` failed with `EFBIG`, but had zeroed the file.

**Found by:** a tester of programs.

**Cause.** It zeroed before it checked the limit and the seals. A refused append also moved the file's position, and `mq_open` made its queue before it found that it had no descriptor.

**Fix.** All three check first. In memory, `fallocate` now refuses to zero a range, and counts room past the end as growth, as tmpfs does.

**Test.** `conformance/files/refusals_change_nothing.c` draws 1,500 calls on its own few files, and compares all their state round each refusal. Linux runs it too.

**Failed tries and cost.** None.
