# A VM with no memory free lost an order, and its programs never ran again

**Showed as:** a root program filled a VM's memory with queued signals, and slept. After a `signal` event or a step of the clock, no program in that VM
ran again. Without the event, it woke on time.

**Found by:** a review of [the fix that holds programs for orders](bug-vm-went-on-before-a-step-in-its-pause.md), model-run. An earlier try with a flood of
packets had not shown it: the queue's own slab has to be full too.

**Cause:** an order reached init as a queued signal, whose entry was allocated in an interrupt. When that failed, the order was dropped. The worker
then waited for init to obey it, and held the programs meanwhile.

**Fix:** the kernel keeps an entry for each of the 64 orders that can be open, as it does for a timer's signal. No limit counts those, so init no longer
lifts its own. Init now obeys only signals of that kind: a root program that sent it signal 40 could step the clock and upset the count of open orders.

**Tests:** `test_the_clock_is_stepped_though_no_memory_is_free` and `test_init_takes_no_signal_from_a_program_for_an_order`.

**Failed tries:** the first test expected the program to live. But init needs a page to obey, and Linux rightly kills the largest process for it.

**Cost:** a VM's programs start one call sooner, so its digest changes. That moved a ping of `test_a_vm_that_spins_answers_packets_and_timers_on_time`
into Python's start, where it waited 451 ns for a call or a fault to end. The test had passed by luck, and now pings once Python has gone.
