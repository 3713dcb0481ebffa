# A Shadow host's processes with one `start_time` raced

**How it showed.** `mkdir data`, `touch data/a` and `cat data/a`, listed in that order with one `start_time`, failed in 7 of 8 seeds. So could a
client listed after its server.

**Found by:** a tester of the operator's tools (model-run).

**Cause.** Each process starts up to 100 µs late by its own draw, and then they share the core. Shadow's `host.rs` schedules a task for each
process in the order of the list, which starts it and runs it until it blocks. That is from reading its source; Shadow was not run.

**Fix.** Such a process waits until the one before it has ended or all its threads have blocked (`Supervisor::waits_for_turn`). A wait for the disk
does not count, since Shadow has none. One that never blocks holds up the next for 10 ms. Scenarios with our own keys are as they were.

**Tests.** `test_processes_with_one_start_time_each_run_until_they_block` and `test_a_process_that_never_blocks_holds_up_the_next_only_briefly`.

**Cost.** A Shadow file with such processes gets another digest. Start times that differ by less than a program's start-up still overlap, since calls
take time here.

**Tries at breaking:** by a tester of the fix, model-run. 200 processes of one instant started in order. So did those behind 14 that never block, and behind ones that stop or kill themselves. Three hosts gave the same digest.
