# A verdict rests on declared reporters

## Problem
A count of complaints is 0 both if all went well and if nobody looked. Four releases tried to tell those apart by [guessing who is a client](who-is-a-witness.md), from ports, files, buffer sizes and half a second of grace.
0.13.0 still had eight false passes and five false failures. The likeliest was a Python client that ran until its `stop`, with 50 stale reads in its buffer. A sound and a failing run can have the same records, so each better guess only moved the error.

## Options
| Option | Outcome |
| --- | --- |
| One more guess for each case | Not built again. The last one mended three cases and made two regressions. |
| Fail every check whose process was disturbed | Safe, but a search would stop at its first killed client, and `shrink` would shrink towards killing it. |
| The scenario declares who reports, and a third verdict says that somebody was not heard | Built. It deleted `witnesses.cpp`, `own_files.cpp` and the Linux patch's notes of writers. |

[The manual](../../../docs/checks.md#whom-a-check-must-hear) has the rule. `scenario/reporters` says who, `verdict/hearing` says whether each was heard, and `verdict/judge` says what follows.

## Readings of the rule
| Reading | Reason |
| --- | --- |
| Exactly one life | The first life's buffer is gone, and the second may have started its count afresh. |
| An exit after `stop`, or after a signal that was not ignored, is not by itself | `trap 'exit 0' HUP` and `trap true HUP` leave the same records. Any limit in seconds is a guess. |
| All descendants must have ended | That is how "its output is drained" can be known. A complaint may sit in a pipe's reader. |
| `done` must be a whole line, of the last life | Half a line may go on otherwise. An earlier life says nothing of what a later one saw. |
| A process with `done` counts whatever its `expect` | Nobody writes `done` for a process that does not report. It is also the only way to rest on a server's own line. |
| A check's `from` overrides its metric's | One may count panics in all guests, and need only the clients to finish. |
| With somebody unheard, a broken bound fails only if no further line could mend it | A lost write is a bug whoever else was killed. Too little progress is not. A sum with no negative number is taken to go on so. |
| With somebody unheard, a command is not run | Its failure would not tell a bug from a missing history. |
| Under `first` and `last`, any other figure outside the bounds is inconclusive | Children and lives of one process cannot be told from its progress lines. Refusing `last` outright would break the default for clients that print once. |
| Every guest's servers count, whatever `from` says | See below. |
| An earlier release's checks stand. Collected into a new folder, they are judged by today's rule, with a warning | The hosts keep no verdict, and the old rule's code is gone. |

## What the old tests say
The six old test files ran on 0.13.0, and each scenario again, unchanged, on the new rule. That made 499 judgements of a check.

| 0.13.0 | Passes | Fails | Inconclusive | Refused |
| --- | --- | --- | --- | --- |
| 202 failed | 0 | 33 | 160 | 9 |
| 297 passed | 86 | 0 | 167 | 44 |

The 167 include the five known false passes. Those tests disturb clients on purpose, so the share says little about real scenarios. Both examples pass unchanged.
The tables in `tests/e2e/verdict` have each way of ending once without `done` and once with it. A drawn test holds 30 disturbed clients against what arithmetic on their timelines gives.

## What a second reading found
| Find | Mend |
| --- | --- |
| With `from: client`, the commonest form, a check passed while the database failed at every start or never started. Only the named guests' servers counted. | All servers count. The price is that too little progress beside a dead server is inconclusive, and not failed. |
| In a VM, a client that left at a signal for which it waited in `sigwait` passed, if that signal is ignored by default. `/proc` does not show such a signal as blocked. | init sends it first, and sees whether Linux has kept it pending. The first try read `/proc/PID/syscall`, which this kernel lacks. |
| A report to `sdk.jsonl` was lost if its folder was missing or could not be written. | The report is taken even if no file can be made. |
| A client that printed progress under `last` and was then killed counted as the bug. | Only the last figure of a process that was heard is past mending. |
| An assertion's report that a kill cut in two counted as the bug. | It is inconclusive while somebody is unheard. |
| `shrink` broke off when it tried a version without the only `exec` that reports, since that version is refused. | Such versions are skipped. |
| `verify` did not notice `failed` and `inconclusive` swapped in one check. | `verdict.json` lists the inconclusive checks. |
| `collect` added `way` to the failed checks of 0.13.0's summaries. | A converted finding is written as it was. |
| A copy of a run within a study was named as a stranger. | The message names the run that it copies. |
| The message advised `expect: any` to a process that had it, or that had `done`. | The advice depends on what is declared. |
| Our libvoidstar lacked a symbol that the C++ instrumentation looks up. | It has it. |

The Python, Go and C++ SDKs were run from their own sources, plainly, under `env -i`, and beside a stub of libvoidstar. The Rust, Java and other SDKs were not.

## What the rule does not see
- A reporter hides its child's failure, as in `./client &` or `./client | tee log`. Only its own status is judged.
- A client's handler of `SIGCONT` exits with 0.
- A `done` line on standard error says nothing of a buffer of standard output.

[Those were mended since](changes-deaths-and-children.md). So were three more: see [their entry](../../bugs/verdict/bug-events-took-a-report-unseen.md).
