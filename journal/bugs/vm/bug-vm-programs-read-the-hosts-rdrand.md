# A VM's programs read the host's `rdrand`

**Showed as:** two runs of a VM whose program printed the result of `rdrand` had different output, with no warning. `rdpid` and `lsl`
gave the number of the host's core, and `xgetbv` told of its AVX-512.

**Found by:** `rdrand` was listed in the manual as a limit; the other three came from a review of a VM's translations.

**Cause:** no host can trap these instructions, and a VM's translations copied them unchanged. So they did `cpuid`, which AMD hosts
before Linux 6.17 cannot trap either.

**Fix:** translations give a process guest's answers. `rdrand` and `rdseed` read a number that the kernel draws from the seed each time that
a thread goes on. `cpuid` becomes a protection fault, which the kernel answers. What reads the real core's counters faults, and what
the guests' CPU lacks, such as `xbegin`, is an invalid instruction.

**Tests:** `test_vm_host_shows_through.py`. The host at hand traps `cpuid` itself, so no test tells the two ways apart.

**Failed tries and cost:** for `cpu: free`, we ran programs as translations and charged nothing. `rdrand` then repeated. But six workloads, from a shell to Java and Redis,
took 1.6 to 4.4 times the CPU time, in single runs on a busy machine. It also made two right answers wrong: the warning of hidden load gave 8 s for 2 s of work, and
`fnstenv` gave a translation's address. So it was dropped. Translating only pages that hold such an instruction's bytes was not tried: it would take in all generated code.
The fix itself has no cost. The third fix below mends `cpu: free`.

**Tries at breaking:** by a review of the fix, model-run. Node, Go and Java gave one digest in two runs each. `xsave` and `fxsave` still told of the host: 2,432 bytes
with AVX-512, and its MXCSR mask. [`rdtsc` with a prefix](bug-vm-faulted-on-a-prefixed-rdtsc.md) was a `SIGSEGV`.

**Second fix:** a translation runs every form of `xsave` as the plain one, for the guest's three components alone, and then writes over what CPUs fill in as they like.
A signal's frame had the same leaks under either model, and the host's size and protection keys too. The kernel now clears those. The tests are
`test_xsave_tells_nothing_of_the_host`, `test_saved_registers_are_a_process_guests_to_the_byte` and `test_a_signals_frame_tells_nothing_of_the_host`.

By a tester of the second fix, model-run: [lazy binding then lost half of an AVX-512 argument](bug-vm-xrstor-cleared-avx-512.md).

**Third fix:** under `cpu: free` programs now run as translations after all, and nothing is charged. What had sunk that is mended too.

- `fnstenv` gives the program's own address, and a branch to an impossible address faults at the branch: see [translation shows](../machine/bug-translation-shows.md).
- The warning of hidden load no longer goes by real time, but by what the default model would have charged. A thread has 16 of that model's bursts, and then
  one that is 16 times as long as all of them, at their mean correction. It gave 2.72 s for a pointer chase that the model prices at 2.7 s, and 1.58 s for an `xz` of 1.48 s.

Each test of `test_vm_host_shows_through.py` that asks about these instructions now runs under both models.

**Its failed tries:** with bursts of 4 ms that the sampler was told of, the chase came to about 1 s. With bursts of 8 ms at the last correction it came to less: one cheap
moment stood for millions of cache misses.

**Its cost:** real time. In single runs on a busy machine, a shell loop took 1.4 times as long, Open MPI 1.3, `gofmt` 2.5, Perl 3.7, starting Java 4.2 and a loop in node 6.6.
So a long computation with no call meets `--stuck-timeout` that much sooner.

**Tries at breaking the third fix:** by a tester of the fix, model-run. A Perl loop that took 0.5.0 under 6 s on a busy machine was called stuck at a `--stuck-timeout` of 15 s. That is the cost above, and stays:
more time for translated code would be more time for every spinning VM. VMs of both models that printed `rdrand`, stepped and watched kept their digest and files through two crashes of agents and a `resume`, and free ones through a move.
The hidden load of a Perl loop was 2 s, as the default model has it. The VMs' tests passed at a load average of 140.

**Fourth fix:** a single step ran in place under either model, so the host answered an instruction that a debugger stepped over. Now the kernel asks the worker whether the
next instruction tells of the host. If so, it steps through the translation to the start of the program's next, as it does after [a watchpoint](bug-vm-watchpoints-never-fired.md).
A step over `rdtsc` or `cpuid`, which the kernel answers, now ends there too. The tests are `test_rdrand_repeats_under_a_single_step` and
`test_a_single_step_is_one_instruction_and_gets_the_guests_answer`. No try failed. Each single step costs one more question to the worker.

By a tester of the fourth fix, model-run. A debugger stepped over faulting `xsave`, `xrstor` and `xgetbv`, and over `rdrand` before `ud2` and `syscall`. Under both models the
steps, signals and addresses were the native ones, and a host's crash changed no digest.
