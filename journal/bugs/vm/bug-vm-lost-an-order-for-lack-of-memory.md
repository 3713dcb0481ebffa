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

**Tries at breaking:** by a tester of the fix, model-run. Four VMs each got 1,200 to 1,550 real-time signals, up to 70 at an instant, among pauses, stops and steps of the
clock. Their threads used pipes, `vfork` and the vsyscall page. Each signal arrived once and no call was lost or repeated, with one digest on one host, on three, and across
a crash. A `kill` just after 201 orders fell due left the next boot with the right clock.

One try broke it. A root program that called `rt_sigqueueinfo` with a timer's code still had init take signal 40 for an order. Orders now have the code `SI_KERNEL`,
which no program may send: `test_init_takes_no_signal_that_is_made_to_look_like_a_timers_for_an_order`. The first try queued them with that code, and
lost them all, since `send_sigqueue` takes only a timer's. So the code is changed once the signal is queued.

The later pings are checked as strictly, and the test still fails if the spinner's computing is free. Python has gone by 34 ms. But no ping now comes while two tasks share the core.

One loop of these tests had failed once, and its output was not kept. The programs under test were being linked again in those seconds, which is the likely cause.
52 more rounds passed: 20 as they are, 20 with other seeds, and 12 with the five tests on one core.
