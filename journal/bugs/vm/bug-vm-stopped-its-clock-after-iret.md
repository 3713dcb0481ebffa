# A VM's program left its translations at `iret`

**Showed as:** a program that waited for a signal in a loop after `iretq` stopped the VM's clock, and the run failed as stuck.

**Found by:** a review of the fix for [computing in a VM](bug-vm-computes-for-free.md).

**Cause:** the instruction was copied, so it went to the program's own code, which then ran in place and for free.

**Fix:** its translation is a protection fault, and the kernel carries it out.

Far jumps, calls and returns had the same bug. Their translation now stops, and the kernel runs that one instruction in place with the trap flag set. So the CPU
still checks its segment. Code in a 32-bit segment has no translation, and runs in place.

**Tests:** `test_a_program_still_pays_after_iret`, `test_a_vm_pays_for_the_code_after_a_return` and `test_far_branches_arrive_and_a_loop_of_them_lets_time_pass`.

**Failed tries and cost:** a kernel was built that single-stepped all code in the 32-bit segment, charged half a cycle for each step, and answered a `rdrand`
without prefixes itself. After a loop of 10,000 turns, `rdrand` then gave the same number in two runs, and the loop took 2,127 ns instead of 25. It was dropped for two reasons.
The program's `pushf` showed the trap flag, which is a new wrong answer. And a step took 35 to 40 µs on a busy host, so neither of the two tests below,
with 4 million steps in a run, had ended after 100 s. A fix needs translations of 32-bit code.

**Tries at breaking:** by a review of the fix, model-run. 20,000 `iretq`s under a 30 µs timer each gave the carry flag of their frame.

**Still open.** So code in a 32-bit segment computes for free, and the host answers its `rdrand`, which then does not repeat. The translator knows only 64-bit code.
`test_rdrand_repeats_in_a_vms_32_bit_segment` and the test after it are expected to fail.

**Since then** a VM stops as soon as a program is about to run in the 32-bit segment, and the run fails and names the program. The check is where the kernel enters a program, so it covers far branches,
`sigreturn` and debuggers alike. Test: `test_a_program_that_enters_a_32_bit_segment_fails_its_vm_by_name`.
