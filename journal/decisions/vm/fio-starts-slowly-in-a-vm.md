# `fio` starts slowly in a VM

A tester saw `fio --name=a --size=1M` take 100 s of wall time for 96 ms, on a busy machine. It does not hang: left alone it completed in 65 s, where a process guest took 0.8 s.

By its source, `fio` first calibrates the time stamp counter, in 51 loops of 1.28 ms on the clock. That is about two million reads, and in a VM each is a stop under `ptrace`. This fits the time, but was not profiled.
`--clocksource=clock_gettime` did not end within 15 s either.

Two ways out were weighed, and neither was built. Dearer reads in a tight loop would trade accuracy for speed. A clock that translated code reads by itself could run ahead of the next thread's, since a thread runs before it pays.

Since [VMs run without `ptrace`](vms-without-ptrace.md), the same command takes 11 CPU seconds, and 4.5 with `rdtsc` as a jump into the kernel, both on a busy machine. Neither way out was needed.
