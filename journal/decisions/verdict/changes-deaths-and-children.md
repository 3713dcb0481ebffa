# A verdict follows changes, deaths and children

## Problem
[Declared reporters](declared-reporters.md) ended the guessing about who reports, but testers of 0.15.0 still had a dozen false passes. Most came from looking at one moment only: the dirty pages at a kill, a process's status once it had gone, a server's last life.
A VM showed none of that, so it was suspected wholesale, which made sound checks inconclusive and still missed cases.

## Changes to files
| Option | Outcome |
| --- | --- |
| Name one more cause | Not built. That is how the last three fixes went. |
| Hash what each reporter wrote, and compare that with the results | Not built. A later life appends over the gap, so each write would first have to check what it replaces. Stores to mappings pass no call, and a VM would have to read its files at each boot, in virtual time. |
| Trust a change only once the disk is shown to have it | Built. |

So no bytes are compared. Each file keeps the authors of its unsaved changes, and drops them only on proof: no page is dirty or has failed, and the journal has its size. A deleted or truncated file keeps them, since it may come back.
A process guest has three functions that change a file's bytes without a program, and each hands those authors over, whatever led to it. Names go by their transaction, and an emptied disk or a working folder in memory hands over everybody.

A VM's kernel tells the worker of each write and each new name, with whether the file was clean before. At a power loss, an aborted journal or a failed write it tells what is unsaved, and `vm/authorship` turns that into the same notes.
This lets no time pass. It is less exact than a process guest in one way: a failed write counts at once, although the page may stay cached to the end.
If a VM's files have to be read by a second boot for any other reason, the records have ended, so its report [warns](../../bugs/verdict/bug-a-vms-second-boot-failed-the-run.md) if a reporter's change may be unsaved, and commands are inconclusive.

The doubt is by file, and not by byte. A reporter's synced line is doubted if another process has kept the same file dirty ever since.

## Deaths
A failure could be raised at the death itself. But the run would then end before the core file is written, and every failing run would end at another instant. So the judgement is made at the death, and carried out at the exit, a power loss or the end.
A reporter that exits with 0, and that its disk holds to the end, fails nothing but is not heard.

## Children
`abort` is a signal that a process sends to itself, and `timeout -s KILL` also kills itself, with its group. So a signal is the script's own if another of the family sent it, or if it went to a group.
`SIGHUP`, `SIGINT` and `SIGTERM` count only from another family, since a terminal sends them too. A child's crash counts in any life, as a lost change does.

## Two streams
Asking for the `done` line on both streams would fail every sound client that has one. Standard error has no buffer unless a program gives it one, and then a sound and a failing run have the same records. So only a line on standard error needs more.

A second try at buffers behind a `done` line failed too. It took twin Python clients with a buffer on standard error, of which one had read a wrong answer and held a complaint.

| Option | Outcome |
| --- | --- |
| Tell them apart by their system calls | Both traces had 309 lines. They differed only in the answer's byte and by 264 ns of computing. So no rule about calls or output can pass one and doubt the other. |
| Give reporters a terminal | Tried outside simclock. The complaint stayed in its buffer, and programs print differently to a terminal. |
| Search a killed process's memory for the metric's pattern | Tried outside simclock. A sound client that had printed nothing held the word nine times, from its own source. |
| Doubt every life that is cut short | Not built. It is sound, but no client that runs until a `stop` or starts again could pass, and `done` exists for those. |

## Servers
| Option | Outcome |
| --- | --- |
| Any failure of its own leaves a server unheard | It would end all tests of stores that exit at a disk error and recover. |
| It is back after a fixed 10 s | A start that takes 30 s to fail would pass in two runs of three. |
| It is back once it listens | Many stores listen first, and then fail to replay their logs. |
| It is back once it has lived twice as long as its last failed life, or listens after a single failure | Built first. A server that listens and then fails passed whenever the run ended in its second life. |
| The same, but listening is enough only if an event or a life of 10 s sets that failure apart from a failing start | Built. |

A server that has not failed yet passes, unless its `ready` shows that it is not up. Its records are the same as a sound server's.
