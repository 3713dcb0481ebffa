# A pause of the host ended a booting VM

**Cause:** the kernel's checks of `ptrace` took any unexpected stop of their child for a failure. Starting a program
also asked to hear of stops from before it was traced, and could then resume it past the stop that it awaited.

**Fix:** they share one wait, which hears only of traced stops and passes over SIGSTOP and SIGCONT. The checks stay,
since they show that the host catches calls.

**Test:** `test_pauses_of_the_host_while_a_vm_boots_change_nothing`. **Cost:** none.

**Tries at breaking.** About 140 stops, 3 ms long, of all the processes of two VMs that booted, computed and started
programs, one of which was also killed and started again. The digest was the same, with no recovery.
