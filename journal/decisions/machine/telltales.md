# Instructions that tell of the host

The mechanism that this describes has gone: see [Running `cpu: free` from translations](translating-free.md).

## The problem

`time()` through the vsyscall page gave the real date, and `xgetbv` gave 231 where `cpuid` promised 7. We had assumed that
hiding a feature's flag was enough. But every program runs `xgetbv` in its loader, and the answer stays in memory.
Going through the instruction set for the same kind of leak added `xsave`, `rdrand`, `rdseed`, `rdpid`, `rdpru`, `lsl`,
`sgdt`, `sidt` and `smsw`.

## The vsyscall page

Linux answers a call into the page inside its page-fault handler, so Syscall User Dispatch never sees it. Seccomp does.
A filter of eight instructions turns it into SIGSYS; a host with the page turned off gives SIGSEGV. Both now lead to our
vDSO, so hosts of the two kinds agree. The filter looks at the call's number before the address, which lets Linux cache
"allowed" for every other call.

## Instructions that cannot be made to trap

A translator sees each instruction before it runs, so under `cpu: modelled` this is exact. For code that runs in place:

| Option | Verdict |
| --- | --- |
| Step on from each `cpuid`, since a careful program asks first | Misses just the programs that do not ask. |
| Decode each function from its start, by `.eh_frame` | Exact, but Go and generated code have no such table. |
| Search for the opcodes, and let decodings from 15 earlier starts vote | Chosen. We already had it for `cpuid`. |

The search now runs on every host, so its cost matters. With SSE2 it takes 0.5 ms for libc, 2 ms for etcd and 7 ms for
node. The findings are in memory that a worker shares with its host processes; otherwise each command of a shell
script would search libc again.

We compared it with `objdump` on twelve files (the loader, libc, libstdc++, libgcc, OpenSSL, GnuTLS, libgcrypt, the JVM,
node, etcd, Python and a test). Of 202 sites it found all but three `cpuid` whose leaf is set far away, and nothing
false. The first try also missed the start of `main` in our own test: the zeros between `.plt` and `.text` made every
decoding look like data, so padding is now skipped.

A false find would change a byte of a cipher's table, which is worse than a miss. So `lsl`, `sgdt`, `sidt` and `smsw`, which
match many bytes and which no program needs, are answered only in translated code.

We considered SIGILL for `rdrand`, as the CPU that we claim to be would give. A seeded stream repeats just as well, and
keeps programs running that were built for the host.
