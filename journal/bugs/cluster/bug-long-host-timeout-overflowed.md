# A very long host timeout overflowed

**How it showed.** With `--host-timeout 3650d`, a run without faults failed as `hosts keep failing ... it does not vote`.

**Found by:** a tester of the cluster under faults.

**Cause.** A vote is awaited for 96 timeouts, which overflowed 64 bits of nanoseconds.

**Fix.** The flag is refused above 1000h.

**Test.** A case of `test_bad_input_leaves_no_folder`.

**Tries at breaking:** 1000h completes, and 3650d is refused before a summary is written.
