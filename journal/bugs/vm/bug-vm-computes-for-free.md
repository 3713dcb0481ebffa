# A VM computed for free

**Showed as:** a Redis that runs scripts answered 265,000 requests a second in a VM, and 13,400 as a process guest. A loop that made
no call stopped the VM's clock.

**Cause:** a VM's programs ran in place, and nothing counted their instructions.

**Fix:** they run as translations that count, unless the guest has `cpu: free`.

- The worker translates, with the decoder and block prices of process guests, into memory that the kernel and its programs map above
  any address that a program can use. A translation belongs to a page's contents, so processes share it. It finds its data through the
  page's address, and other pages through a directory that each process has.
- The kernel turns each stop back into the program's own registers, with a table of sites, before anything else sees it. It then lets
  the counted time pass, one interrupt at a time. A thread stops at the latest after 50 µs.
- A page that can change only through the page tables is forgotten when its entry changes, when its file is opened for writing, or when
  `ptrace` or `/proc` writes to memory. Any other page's blocks check their own bytes, as does an instruction across two pages.
- It repeats because each stop follows from the program's code and the VM's own page tables. The one kind of stop that depends on the
  host, for [a mapping that it dropped](bug-vm-met-the-hosts-mapping-limit.md), resumes inside the translation and changes nothing. A
  `rep` copy pays in advance, since how far it has come at a fault is up to the CPU. A recovery replays from boot, so no translation is saved.

**Tests:** `test_vm_computing.py`. By hand, Java, node, Go's `gofmt`, `xz` and Redis gave the same answers as in place, and one digest
in two runs. Of the programs in `tests/conformance/machine` that passed in place in a VM, all but `translated_state` passed translated: it
reads the address of the last x87 instruction. Only one kind of CPU was at hand.

**Failed tries:** a kernel that single-stepped repeated exactly, but took 12 s for 57 µs of work. Real CPU time does not repeat, and
there were no hardware counters. The process guests' translator was not used whole, since it lives in the address space that it serves.

**Tries at breaking:** a second reader ran Java with four threads, node with WebAssembly, Go with its profiler, `gcc`, `gdb`, `strace`, PostgreSQL
and etcd, each on one host and on two with checkpoints. Each had one digest, and the first four had Linux's answers. So had generated code in three
threads under a timer of 97 µs, with more pages than there is room for. 111 conformance programs ran in a VM, and only `translated_state` failed
translated but not in place. The new tests passed 20 times in a row on a busy machine. The tries found that
[a string was paid for again](bug-vm-paid-for-a-string-again.md), that [`iret` left the translations](bug-vm-stopped-its-clock-after-iret.md), and that
[handlers were told of an earlier fault](bug-vm-handlers-were-told-of-an-earlier-fault.md). The test of scattered pages had been cut short with an alarm,
and its expected failure dropped, though that still fails under `cpu: free`. Both are back.

[Misses and copies](bug-vm-misses-and-copies-were-free.md) were priced afterwards.

**Cost:** real time, memory and address space: see [the figures](../../releases/figures-of-parts.md#vm-guests). Every VM's timings and digest change.
A VM that spins now runs to the end of the scenario, and is no longer called stuck.
