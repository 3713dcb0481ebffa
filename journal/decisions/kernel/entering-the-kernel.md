# Each guest has its own kernel, entered by a jump

## Problem
Sockets, timers, threads and randomness must all follow virtual time, so every system call of every program has to reach
our code. The reference experiment makes several million calls in a simulated second, and static and Go programs make
theirs without a C library that could be replaced.

Figures are CPU time on a virtualised AMD EPYC whose other cores were busy, from `benchmarks/machine/costs.py` unless
another source is named.

## Ways in
| Way | A `getppid` |
| --- | --- |
| The host's own call, for scale | 211 ns |
| Another process answers. Our own turn-passing is one such switch, and a call would need two. | 4.5 µs a switch |
| Syscall User Dispatch, in the same process | 1.9 µs |
| A rewritten site, saving with `xsave` (what a thread that has used the x87 unit gets) | 479 ns |
| A rewritten site, saving `xmm0` to `xmm15` by hand | 153 ns |

We use the last three. On `examples/corvid/small.yaml`, with both runs sharing one core, turning rewriting off raised
the CPU time from 2.9, 4.6 and 5.6 s to 3.9, 6.2 and 7.0 s, with the same digest.

The trap handler never calls `sigreturn`. It copies the frame into the thread's `Context` and jumps to the worker's
stack, so a trap and a jump end in the same place and the kernel has one way of being entered.

## Rewriting safely
A jump is five bytes and `syscall` is two, so a neighbour has to go.

- After `mov $n, %eax`, the `mov` is replaced and the `syscall` stays. Whatever jumps to it, or restarts it, traps.
- Otherwise the `syscall` and the next instruction are replaced. Now a thread may be stopped at that next instruction, a
  signal frame may hold its address, and code may jump to it. So the stub is placed where the jump's third byte is an
  opcode that faults, and the fault handler sends the thread to the stub's copy. No table of sites is kept: the jump
  itself says where the stub is, so `munmap`, `fork` and a restore have nothing to update.

A site is rewritten at its sixth trap, because a patch costs a private page and most sites of a loader run once or twice.
The stop always reports the guest's own `rip`, so unwinders and handlers never see a stub. `rt_sigreturn` is never
rewritten, because unwinders know it by its bytes.

`rdtsc` was at first only trapped. A 100 ms spin on it is four million reads, at 3.1 µs each. The same second shape
brought a read to 84 ns.

The instruction that may be displaced was at first one of six byte patterns. We sampled every trap in the 36 workloads
of `benchmarks/compatibility.yaml` to see what that missed. No system call but `rt_sigreturn` kept trapping: the others'
samples were from the first six traps of each new process. But a third of all samples were one `rdtsc` in MariaDB,
followed by a rip-relative `lea`. Capstone now decides, and any simple instruction that cannot fault may move. MariaDB's
workload took 3.2 and 3.6 CPU seconds, against 3.5 and 4.2 on the same core at the same time. A follower of two bytes,
as in fio, still cannot move: the jump would cover the start of a second instruction, and its last byte is not ours to
choose.

## Which registers to save
Saving only `xmm0` to `xmm15` is wrong if a thread holds x87 or upper AVX state across a call. We considered guessing
from the x87 stack pointer, but the guess would leave one guest's dead x87 registers for the next to `fxsave` onto its
stack. `xgetbv` with `ecx` = 1 says exactly what is in use. It is the dearest instruction of the switch: about a fifth
of a call's samples, with the two `wrfsbase` together a little less. We kept it, since a whole call is 1% of a packet.

## The dead stack is part of the result
Programs send uninitialised bytes, so whatever is left below the stack pointer can reach the digest. That decided several
things, and `tests/conformance/machine/dead_stack.c` checks them together:

- The vDSO is assembly that uses no stack. Our first version still leaked: the flags left by comparing with the grant's
  limit showed in a signal frame.
- glibc's lazy binding runs `xsave` with a mask that includes AVX-512, whatever `cpuid` said. That would write a
  host-dependent area and header to the guest's stack. Reporting a smaller area is unsafe, since the CPU writes what it
  has. So the program's interpreter, and only it, is told of no `xsave` area, and uses `fxsave`.
- We first left `zmm16` to `zmm31` alone, as no guest is told of them. But the worker's `memcpy` fills them, and the scan
  for stray pointers failed about once in a hundred runs on what a signal had saved from them. They are now cleared on
  entry.

## `cpuid` where it cannot be trapped
The two bytes also occur inside other instructions, and in tables that OpenSSL keeps among its code. We decode from
fifteen places before a candidate and let them vote, and require a nearby instruction that sets `eax` and plausible code
afterwards. Against `objdump` on the 229 programs and libraries of our machine that hold the two bytes:

| Rule | Of 799 that `objdump` lists, missed | Wrongly rewritten |
| --- | --- | --- |
| Six plausible instructions after | 9, among them one in `std::random_device` | 1, in a relocation table |
| Also `test %eax, %eax` as setting the leaf, and 24 after | 6 | 1 |
| Also zero bytes as implausible, and stopping at `ret` | 7 | 0 |

Four of the last seven are in OpenSSL's tables, where `objdump` is the one that is wrong. The other three are in Free
Pascal programs.

Searching for the second byte, which is rare, and not the first took a start of node on this path from 95 ms to 82.

That left the JVM, which generates its `cpuid` code: `java -version` gave another hash on this path. Scanning at the
first execution of a page cannot find it, as the JVM runs another routine from the same memory first. So for a process's
first sixteen changes between writing and running generated code, the host allows only one of the two. The JVM, node,
Python, etcd, redis and openssl now give the same hash on both paths.
