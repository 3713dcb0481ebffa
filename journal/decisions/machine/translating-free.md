# Running `cpu: free` from translations

## The problem

`free` ran a program's code in place, yet had to repeat. Everything that could show the host had its own remedy, and each remedy had a corner:

| Remedy | What was left |
| --- | --- |
| Searching files for `rdrand`, `xgetbv` and their like, and patching them | An `lsl` inside another instruction gave the host's core. Hot pages were "doubtful", and took 1.3 faults a packet in Corvid. |
| Rewriting call sites into jumps | A program that read its own code saw them. |
| Single steps, to find spins | A loop of `fnsave` was called stuck. |
| Translating only some pages | `fnstenv` had to give zero, since which pages those were did not repeat. |
| Counting a long loop only after 110 ms | The whole cluster went back to a checkpoint for one guest's loop. |

[Translating always](translating-always.md) had kept this design because translating `free` cost 14% on Corvid. The remedies had since cost more than that.

## What was chosen

`free` runs the default model's translations, with no sampler. `measured` is the only model that runs in place. It does not repeat, so it gets the host's CPU, and each call traps.
About 1,800 lines went, with `cpuid` faulting. `Machine::Options` has one enum where it had four flags.

- **The count lasts through clock reads.** Whether a read stops the thread depends on the grants, so the first million instructions of a burst are counted across reads, as a modelled burst's budget is.
  Only after that does the next read always stop. Stopping every read, as counted bursts did, would have made each as dear as a call.
- **A spin is named by its loop.** The old search left the thread at the loop's least state, so that its registers named the spin. A thread can now stop anywhere, and with its registers as the name two spinners
  would wake each other for ever at one instant. The name is now the least hash among the loop's states.
- **`measured` looks for spins from translations too.** The look stops at an instruction that tells of the host, since our answer would disagree with the host's earlier ones.
- **What the worker carries out counts as 1,024 instructions.** Only `iretq` and the x87 environment had such counts, and a loop of `cpuid` would have taken hours to seem long.
- `rewrite_calls` is still read, so older scenarios run. No code is rewritten, which is what `false` asked for, and `true` never changed a result.

Keeping `cpuid` faulting for `measured`, where the host has it, was not built. A program that is told of no AVX-512 sizes its `xsave` area for none, and the host's `xsave` would overrun that unless it were patched too.

## What it costs

CPU seconds against 0.6.0, as medians of three to five alternated pairs, on a machine with up to twice as many runnable threads as cores.

| Under `free` | 0.6.0 | Now | Ratio |
| --- | --- | --- | --- |
| Corvid's `small.yaml`, 10 s on one core | 10.0 | 6.9 | 0.70 (0.44 to 0.82) |
| 10 million calls; 3 million switches of thread | 2.85; 0.95 | 2.15; 0.76 | 0.75; 0.74 |
| 500 commands from a shell; 2,000 forks | 1.82; 3.02 | 1.42; 3.14 | 0.77; 1.02 |
| Starting 40 of C, Perl, node, Java, Go, Python, Redis | | | 0.50, 0.78, 0.76, 0.84, 0.96, 0.99, 1.00 |
| Starting one of C, Perl, node, Java, Go, Python | | | 0.88, 0.96, 0.70, 0.94, **1.34, 1.73** |
| One burst of multiplying | 1.08 | 1.11 | 1.02 |
| Java at its maps and sorts (one pair) | 31.7 | 15.0 | 0.47 |
| Computing between calls, in node (one pair), Go, Python, Perl | | | **1.13, 1.33, 1.41, 1.67** |
| 50 million clock reads; 5 million `rdtsc` | 0.27; 1.12 | 0.61; 1.52 | **2.23; 1.31** |

So servers, shells and crowds are quicker, and an interpreter that only computes is slower, by what translated code costs. A worker's first Python pays 50 ms for translating.
Winning that back by running some code in place would bring back the remedies above.

## A wrong guess about `measured`

We expected trapping every call to cost only real time, since a trap's time is measured and left out. But a call then added -60 to -280 ns to a program, where its price is 156. A trap's time takes in entering the thread, and so did the
overhead that each burst leaves out. That had cost about 150 ns with `rewrite_calls: false`, and doubled once the C library used AVX-512, whose registers must be restored.
It is now left out once: a call adds 275 to 330 ns, against 200 to 240 through a rewritten site. Redis served 140,000 to 145,000 requests a second, against 133,000 to 145,000 in 0.6.0 (three runs each, before that mend).

## Tests

The expected failures for `lsl`, `fnstenv`, `fnsave`, rewritten sites and `mincore` are ordinary tests, in `tests/e2e/machine` and `tests/e2e/memory/test_residency.py`. Every conformance program gives one hash under `free` with random grants,
an observer, lost translations and restores. Run once under `measured`, eight more of them fail than in 0.6.0, and each asks for the guest's own CPU model.
