# A VM lost the last x87 address on a busy host

`test_a_vm_gives_the_address_of_the_last_x87_instruction` failed once in a loaded CI run. At a load average of 100, its program gave the
wrong answer in 7 of 48 runs, and in 0.7.0 as often.

Between runs the address is kept in the thread's saved x87 state. Code that cannot be fetched is run in place so that it faults, and on that
path the state was taken back from the host as it came. An AMD host drops the address whenever it switches threads. It is now put back after
every run.
