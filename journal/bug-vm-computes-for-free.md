# A VM computes for free (open)

**Shows as:** a Redis that runs scripts answers 265,000 requests a second in a VM, and 13,400 as a process guest. That
was so even with `cpu: modelled`, and nothing said so.

**Cause:** a VM's programs run natively, and nothing counts their instructions.

**Tried:** a kernel that single-steps programs and charges each instruction. It repeats exactly: a loop of 400,000
instructions was charged 400,516 ns in both of two runs, with one digest. But that took 12 s on a busy machine, against
57 µs natively, so one simulated second would take about a day. The machine had no hardware counters to try, and real
CPU time does not repeat. What is left is to run the translator inside a VM's processes, which was not attempted.

**Done instead:** `cpu: modelled` is refused for a VM. Its programs' real user time is followed as a `free` guest's is,
and `warnings` names load that was hidden; its kernel's work is not counted. `cpu: default` lets the examples keep one
variable for both kinds.

**Tests:** `test_computing_in_a_vm_takes_time` is expected to fail. `test_load_that_a_vm_hides_is_named` and
`Guests.VirtualMachinesRefuseWhatTheyCannotHonour` cover the rest.
