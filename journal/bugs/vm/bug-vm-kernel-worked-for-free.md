# A VM's kernel worked for free

**Showed as:** datagrams on the loopback were three times as quick as in a process guest. Every call cost 500 ns and its copies, be it `getppid` or `fork`, and packets
and switches cost nothing.

**Found by:** the tests of [a VM's misses and copies](bug-vm-misses-and-copies-were-free.md), which had it as an expected failure.

**Cause:** only the worker had the prices, and nothing in the kernel noted its work.

**Fix:** the worker prices calls and packets with the code that process guests use, and hands the kernel the rest of the profile. One line in Linux notes each other kind of work.
A thread pays its own debt before it goes on, and can lose the core meanwhile. The work of interrupts keeps the core from all programs, and is rationed in a flood
as a process guest's is. `cpu: free` keeps its flat 500 ns.

| Microseconds for each | VM | Process guest |
| --- | --- | --- |
| `getppid` | 0.159 | 0.158 |
| A byte to another process and back, by pipes | 14.7 | 14.7 |
| A TCP connection on the loopback | 34.5 | 36.0 |
| A signal to a handler | 2.67 | 2.39 |
| `fork`, exit and `wait` | 226 | 207 |
| A datagram from another guest and its answer | 53.0 | 52.9 |

**Tests:** `test_a_vm_pays_for_its_packets` and `test_vm_kernel_work.py`.

**Failed tries:** none. Charging each packet as it is handled was not tried, since time cannot pass inside an interrupt. So what the kernel answers by itself leaves at once.

**Still open:** that held for a process guest too, and [is mended only for ICMP](../verdict/bug-answers-left-before-their-work.md).

**Cost:** the timings and digest of every VM without `cpu: free` change. A loop on the clock makes three times as many calls, and takes that much more real time.
Waking from a sleep now takes 9.6 µs, which `test_the_cpu_tells_only_simulated_time` has to allow for.

**Second fix:** User-mode Linux's vDSO makes a system call for every clock, so a read cost 159 ns where a process guest pays 24. A call from the vDSO now has the price
of `clock_read`, except for the clocks that a process guest has to ask its kernel for. The three cases for clocks in `test_vm_kernel_work.py` check it. A loop on the clock makes
six times as many calls again, and takes that much more real time.

**Tries at breaking:** by a tester of the fix, model-run. Four VMs and a process guest ran Redis, its benchmark, forks and disk writes for 75 s, with 61 pauses from 7 µs
to 5 s, kills, and changes of `disk.writeback`. One worker gave the same digest as two hosts with an interruption and a `resume`.

By a tester of the second fix, model-run: on a busy host, 30 ms of spinning on the clock took 46 s, and 5 s in 0.4.0. It was not called stuck, even with `--stuck-timeout 5s`.
A busy Redis in a VM and in a process guest took 180 s in all, and 194 s in 0.4.0.
