# A VM's cache misses and its kernel's copies were free

**Showed as:** `xz` took 245 ms in a VM and 639 ms as a process guest, a loop in Python took 83 ms against 49, and a read of 16 MiB took 500 ns.

**Found by:** the tests of [a VM's translations](bug-vm-computes-for-free.md), which had both as expected failures.

**Cause:** a VM paid only its blocks' fixed prices, and one price for each call.

**Fix:** the worker keeps a process guest's `Sampler` for each of a VM's threads.

- The kernel asks it for a factor and a budget whenever a budget is spent, about every 10 µs of computing. It does not ask at each call.
- For a sample, the thread runs in a second translation of each page, which notes each instruction and the registers of its addresses. The
  worker shows those to the sampler before another thread can run.
- Bursts that a sampler wants much shorter than usual are made up to four times as long. That halved the stops of a Redis script, and moved its rate by 0.5%.
- A string's registers are left out, since after a fault they are up to the host's CPU. No factor applies to its length.
- The kernel counts the bytes that it copies to and from a program, and the call pays for them as it returns.

Those two programs now take 668 ms and 48 ms.

**Tests:** `test_a_vm_pays_for_cache_misses` and `test_a_vm_pays_for_what_its_kernel_copies`.

Packets, switches and the rest of the kernel's work were [priced later](bug-vm-kernel-worked-for-free.md).

**Failed tries:** none. Sampling by single steps was not tried: at the 30 µs a step that was measured before, it would take 25 times as long as the work.

**Cost:** a thread stops at least five times as often. On a very busy machine, programs that only compute took from a third more to four times the real
time, and `pgbench` half as much again. The timings and digest of every VM without `cpu: free` change.

**Tries at breaking:** by a review of the fix, model-run. Chains of misses and of multiplications cost what they do in a process guest. Redis, etcd
and Node in VMs kept one digest across placements, a paused agent, a killed one and a `resume`, and PostgreSQL kept all 699 commits across a `kill`.
But long `rep` strings cost a quarter of a process guest's price, and a `memset` of 128 MiB [held off a signal](bug-vm-long-string-held-off-signals.md) for 1.6 ms.
Its author's own tries: Redis, etcd, Go and node had the digest of an undisturbed run after hundreds of pauses of their host, and on four hosts with a crash.
The process guests' conformance programs for misses pass in a VM.

**Tries at breaking:** by a second review, model-run, on a machine with a load average of about 50. 30,000 Redis scripts that had outlasted a limit of 200 s
on a busier machine took 52 s, and the clock never stood still. That is 24 s of real time for each second of computing. The slowest of the VMs' tests took 28 s of its 300.
But on a quarter of a core, the free walk over 20,000 scattered pages took about as long as its `--stuck-timeout` of 15 s, so that was raised to 90 s.
A tester, model-run, checked that this still tells the two apart. The walk took 3.6 s. With the host refusing most of its mappings, it was called stuck at 90 s.
Since the longer limit was less strict, it is 15 s again. The test has passed with that at a load average of over 100 on 32 cores.
A slower machine could still have failed it. So the test now counts the host's stops of the walker, which load does not change, and allows the walk none.
