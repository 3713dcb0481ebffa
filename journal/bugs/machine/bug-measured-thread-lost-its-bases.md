# Under `cpu: measured`, `wrgsbase` and `wrfsbase` did not last

**Showed as.** A thread found another thread's base in `gs`, and its old one in `fs`, after its next stop.

**Found by:** a tester of programs.

**Cause.** Only translated code tells the kernel of these instructions, and a stop did not read the bases back.

**Fix.** Each stop of code that runs in place saves both.

**Test.** `test_a_thread_keeps_the_bases_that_it_sets_by_instruction`.

**Failed tries and cost.** None.
