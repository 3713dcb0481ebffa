# Translating always

## The problem

The default CPU model has to count every instruction of every guest. The [first translator](counting-instructions.md) was made for
rare long loops. Left on, it cost 9.1 times with 20 Redis pairs in a worker, 2.4 times for Python and 3.4 to 3.6 for Java and node.
It gave up on AVX-512. Each guest had its own translations, so each woke to cold code as well as cold data, and each host process
started with none.

All figures here are CPU time on a machine with three to six times as many runnable threads as cores. Ratios are medians of
alternated runs, and still move by 5 to 10%.

## Where translations live

| Design | Verdict |
| --- | --- |
| A copy for each guest | The 9.1 times. |
| One copy, mapped into each guest at a fixed distance from its file | Not built. Rip-relative operands would be free, but each guest would still walk its own page tables for code, and each library would cost two more of a worker's 65,530 mappings in every guest. |
| One copy at one address, reaching data through `gs` | Not built. It ties a translation to a library's place in the slot, so each program would have its own libc. It also fails past 2 GiB, and takes `gs` from guests. |
| One copy at one address, with a variable for each module's base | Kept. A rip-relative operand costs one more load. libc is translated once for a worker, the code is on huge pages, and guests never touch their own text. |

The same variable says whether the module is mapped in the running process. So the lookup tables can be shared and need never be
cleaned: an entry leads to code that compares the target with base plus offset, and a stale entry simply fails.

We first named a file by its inode and time, or by a hash if it had changed very lately. Guests that started early and late then had two modules for the same
library at the same addresses, and they evicted each other: 700,000 misses in a small Corvid run, against 2,700 once files were named by checksum.

## Where the count lives

A loop of four additions gave these times for each, on Zen 5:

| | Absolute address | Rip-relative |
| --- | --- | --- |
| Add to a word in memory | 2.1 ns | 0.33 ns |
| Save and restore a register | 2.1 ns | 0.25 ns |

That explained the old translator's slow exits, and we concluded that memory was as good as a register. It was a wrong guess. In real programs
the store that a load depends on differs from one time to the next, the CPU does not rename it, and the count became one chain of eight-cycle steps through
every call and return. Leaving those additions out, as a trial, showed it. So the count moved into r11, and r10 became our scratch register.

| Against Linux | Perl | SQLite | Go | Python | node | g++ | Java |
| --- | --- | --- | --- | --- | --- | --- | --- |
| In memory ("Run metered guests from the shared translations") | 2.6 | 4.0 | 2.1 | 2.3 | 2.6 | 2.0 | 1.5 |
| The same, not counting at calls and returns (wrong, not committed) | 1.8 | 2.4 | | 1.8 | | | |
| In r11 ("Keep the count in a register of translated code, and not in memory") | 1.6 | 2.1 | 1.5 | 2.1 | 1.8 | 1.8 | 1.5 |

Java gained nothing, since its compiler prefers just those two registers. A vector register would be free only on hosts with AVX-512, and moving a value to one and back took 2.1 ns.

## Smaller choices

| Change | Result | Kept |
| --- | --- | --- |
| Huge pages, a shorter test of the budget, `loop` in place of a taken `jrcxz` on AMD, and no hash for jumps | Python 2.0 to 1.8, SQLite 2.3 to 2.1. `loop` alone was about half of Python's gain, and noise elsewhere. | Yes |
| Describe each form of instruction once | Zydis fell from 17% of a JVM's start to 2%. Half of that came back as cache misses in the table. | Yes |
| Callees in another lane, so that a caller goes on in line; with it, no test of the budget in a library's stub | The lanes took Perl from 1.8 to 1.55 and SQLite from 2.3 to 2.1; the others were within the noise. The stubs were not timed alone. | Yes |
| Code that is mapped twice, as Erlang's is, is write-protected in its other mapping, where each block had checked a CRC of itself | An Erlang sort went from 4.3 to 1.45, with the same digest. | Yes |
| Drop everything after a warm-up, to lay out only what still runs | No gain for one guest, and Go and Java lost 10%. | No |
| Stop at a call only if the callee ignores the flags | About 1% to gain, by the profile, and the rule would have had to follow changing code. | No |

Corvid, cut down to 21 servers and 21 clients on one core, took 1.13 and 1.14 times the profile samples of `cpu: free`. Seven alternated pairs gave a median of 1.10
in CPU time, ranging from 0.98 to 1.76. Five shorter pairs, run beside a hundred starting JVMs, gave 1.4.

## Keeping stops repeatable

A stop may not show the shape of translations. Three things nearly let it.

- Flags. A test of the budget may use flags that the next block is about to set. So every stop and fault zeroes such flags, by a rule that reads only the
  guest's code. Faults in code that runs in place follow the same rule, since a `cpu: free` stretch may run either way.
- Lookups. The code behind a table entry tests the budget, but a resumed thread and a mismatched return also come that way, and those are no stopping points.
  They note the count, and a stop at just that count is passed over. We forgot to clear the note between runs, and a JVM on four cores then missed a stop when it was observed.
- Faults of our own, on protected code. The thread goes on in the middle of the same translation, so the block is priced as one.

A fourth got through. A block ends before an instruction that crosses a page or cannot be decoded, but only the block's own bytes were watched. When that instruction was
rewritten, the short block lived on, while a restored run made a longer one at another price. A program that rewrites code at a page's end, resumed forty times, showed it.

## What it replaced

The first translator and Capstone are gone. `cpu: free` still runs in place, with rewritten call sites, single steps and the return to a checkpoint: translating would cost it 14% on Corvid, and
twice the time to start. Its long loops now use this translator, reading the file's original bytes. Long computations there got cheaper (Python 5.6 s from 10.5, Java 21 from 37), but a bare counting loop takes about three times as long to find, since the old translator unrolled it.

`free` has [since been translated](translating-free.md) too.

## What is left

Translations are for one worker, not one host, and are not kept between runs.
Fixed-address programs still need a host process each; `gs` is left free for that. Nothing is inlined, and a call and its return cost 18 more instructions.
