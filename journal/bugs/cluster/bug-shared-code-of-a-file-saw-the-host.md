# Code in a shared mapping of a file got the host's answers

**How it showed.** Under `cpu: free`, `xgetbv` in a `MAP_SHARED` mapping of a file gave the host's 0xe7, and the variation "counted" gave another hash. `rdrand` and `lsl`
were no better. A compiler that writes code through one mapping of a temporary file and runs it through another would meet it.

**Found by:** a review of the fix for [doubtful code](bug-doubtful-code-saw-the-host.md).

**Cause.** Private mappings of files are searched, and shared memory runs from translations. A shared mapping of a file on the disk was neither.

**Fix.** It runs from translations too.

**Test.** `conformance.machine.generated_telltales.free_guest`.

**Cost.** Such code is slower under `free`.

**A mapping that is writable too.** One that was shared, writable and executable at once, of a file on the disk, still ran in place: the watch on its stores
set its protection, and let the host run it. That watch now never gives leave to run, and nothing else opens its pages. So such code always runs from translations,
under `measured` too. The test is `test_code_that_can_store_to_the_disk_gets_the_guests_answers`.

**Tries at breaking:** by a tester of the fix, model-run: code that stores to its own file was rewritten 600 times across page ends, through two mappings and `pwrite`, between syncs. It was right under `free` and `modelled`, and the same on one host and on three, isolated, and with a host killed.
