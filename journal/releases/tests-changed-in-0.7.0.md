# The tests that were changed for 0.7.0

**The problem.** A test that is changed along with the code may pass only because it now asks for less. So a reviewer who wrote none of the changes
read every changed or removed test. The verdicts are model-labelled. A star marks a change that its author had not listed.

| test | verdict | what was done |
| --- | --- | --- |
| A host's third return | Weaker: 5 restarts with no limit of their own, for 11 within 10 s each. | The old form is back, and is expected to fail: the wait still doubles without end. |
| A free VM's finite scattered walk | Weaker: 0.6.0 passed it. Only a quicker walk could serve both it and the endless one. | It is back, and is expected to fail. |
| The late TCP reader | Weaker: 0.6.0 passes the new mean of 21 transfers. | The old form is back too, as an ordinary test. It passes, where 0.6.0 has ratios of 1.29 and 0.80. Other single paths can still miss. |
| `when` against `at` | Weaker: the twin was given an event that made it record alike. | A plain twin must have the same trace and output. A full downlink shows two digests for one trace, and is expected to fail. |
| The sum that 0.4.0 took | Weaker: it asked for the rounding error. | The expected failure is back. |
| A wild store | Weaker: it covered only the first 4 GiB. | The store to the worker's data is back, and is expected to fail. |
| Disks rolled back under a live coordinator | Stricter in its reason, but the coordinator no longer ran meanwhile. | A third case leaves it running. |
| What a new run records again | As strict, with less left on the hosts. | The case with no refill keeps its pieces again. |
| `rewrite_calls=false` gives one digest | Weaker: the key is still accepted, and nothing tried it. | It is back. |
| The checker's rule for pauses | As strict: the counts of kept packets catch what the old rule did. But no test planted the new fault, and it condemned a sound run of 0.6.0.* | It goes by the segments' version again, and has a test of each. |
| The checker's cues | As strict. It works out printed lines itself, and takes `ready` from the guests' notes. | |
| The endless walk: under 5 s of 3, for 4 of 2* | As strict: the same 2 s to spare, and no longer expected to fail. | |
| A mount that hangs after its first answer | As strict: the 6 s limit went, but the call never returns. | |
| Answers that wait for their work, TCP's timers, `ss`, TTLs, GML's errors, the x87's address, digests, spinning*, bare locks* | As strict or stricter, with exact values. | |
| Locks, the failed try, the SYN that comes twice, control groups*, the inbox*, `alive`*, moved addresses*, a trap's cost* | As strict. `alive` now waits for every thread. | |
| Rewritten sites, `cpuid` without faulting, the idle partner, searching for home-made keys, a VM's 32-bit segment | Rightly removed with their mechanisms. The last two are refused, which is tested. | |
| `measured` hides the host | Removed with its mechanism. Users lose that, and no promise covered it. | |

**One seed cannot judge a small incast.** 24 servers answer 16 KiB each through 64 KB, and the median rounds of the two kinds should be within 20%.
Each seed has 121 rounds, and was run once. Times are in ms, for process guests against VMs.

| build and seeds | seeds with a median under 7.5 | pooled median | pooled geometric mean |
| --- | --- | --- | --- |
| 0.6.0, 7001 to 7008 | 8 against 0 | 4.58 against 10.04: fails | 4.92 against 10.72 |
| 0.7.0, 7001 to 7008 | 3 against 0 | 8.95 against 9.45 | 8.47 against 9.41 |
| 0.7.0, 7009 to 7016 | 2 against 1 | 9.01 against 9.41 | 8.84 against 9.17 |
| 0.7.0, 7017 to 7024 | 4 against 5 | 8.91 against 6.98: fails | 8.37 against 8.28 |
| 0.7.0, all 24 | 9 against 6 | 8.98 against 9.02 | 8.56 against 8.94 |

The first eight seeds passed, but showed no quick VM, so we ran sixteen more. Linux's own median runs from 6.1 to 10.5 ms. We had guessed that eight seeds
would steady the median, and they do not, since it lies between two peaks. The geometric mean, chosen after seeing this, is within 10% in each eight.
