# Code that could not be rewritten got the host's answers

The mechanism that this describes has gone: see [Running `cpu: free` from translations](../../decisions/machine/translating-free.md).

**How it showed.** Under `cpu: free` and `measured`, `lsl` on memory gave the number of the host's core. A jump into the middle of an
instruction whose operand held `rdrand` gave the host's random numbers, and another digest in each run.

**Cause.** Such instructions are made to trap by changing a byte. That would damage data, or the outer instruction, so these were left alone.

**Fix.** Their bytes stay, and the host may not run their page. It runs from translations, as doubtful generated code does. That goes for
forms with a memory operand that decoding finds, and under `free` for the rare three-byte forms wherever they lie. Generated code is searched for `lsl` on
memory too.

**Still open.** Under `measured`, an `rdrand` inside another instruction gives the host's numbers. Translating its page would be charged to
every program that has those bytes by chance, and `measured` does not repeat in any case.
`test_rdrand_inside_another_instruction_gives_the_seeded_stream[measured]` is an expected failure. Forms with a memory operand that lie inside another
instruction are not caught under `free` either, since about 2% of all pages have the bytes of `lsl` alone.
`test_lsl_on_memory_inside_another_instruction_does_not_give_the_hosts_core` is an expected failure.

**A failed try for `measured`.** Doubtful pages were withheld as under `free`, and generated code was watched past its first 16 pages. Both tests passed. But a loop in bash was then charged 1.3 s
and not 0.43, one in node 0.83 s and not 0.32, and `javac --help` 1.5 s and not 0.81, as medians of three on a busy machine. Wrong times for ordinary programs are worse than the bug, so it was dropped.

**A failed try for `lsl`.** Every page with its bytes was withheld under `free`, and the test passed. Hot pages are among them, so a trap followed most calls: Python making calls took six times the CPU time,
and Redis 2.6 times. Leaving stubs to run in place gained nothing. Beginning a thread's next 64 runs in translations brought those to 1.5 and about 1.2. It was dropped all the same. Most programs would
then go back and forth between translations and their own code, at places that depend on the grants, and [the two still differ](../machine/bug-translation-shows.md) in the x87 unit's record, which `fegetenv` stores.
That would let the host into ordinary programs, to keep it out of one that jumps into the middle of an instruction.

**Why there is no third way.** User code cannot ask the host to trap `lsl` or `rdrand`. Changing a hidden one's byte changes the instruction that holds it. A breakpoint register could
catch the jump, but there are four for thousands of places. Moving the outer instruction to a stub needs certainty that it is code, and a wrong guess damages a table. That leaves not running the page, which is what both tries did.
`cpu: modelled` does so everywhere, and is right.

**Test.** `tests/conformance/machine/doubtful_pages.c`, `generated_telltales.c` and `tests/e2e/test_host_shows_through.py`.

**Cost.** Of 231,000 pages of installed code, 559 are translated under `free`. Under `measured` 18 are, all in LLVM's libraries. Some are hot. Under `free`,
a loop in bash took 1.5 times the CPU time, Redis 1.3 times, node 1.3 times and Java the same. Those are medians of five runs on a busy machine.
Digests did not change.

**A test that the fix broke.** Two tests of `test_recovery.py` need a guest that does not repeat, and used such an `rdrand`. With the fix their
runs never ended. Their guest now loads its worker's process id from the worker's data. Their assertions are the same.

**Tries at breaking:** a doubtful page kept the guest's answers through forks, threads, `mprotect`, stores, a `read` into it, `MADV_DONTNEED`, `mlock` and `mremap`,
with the bytes across two pages too. [Mapped shared](bug-shared-code-of-a-file-saw-the-host.md), it did not. The fix had also blunted its own tests under `free`: the compiler put
their bytes into `main`, whose page was then doubtful, so the code under test was reached from translations. The bytes are in data now.
