# Lines by their writer

## Problem
A guest's processes share its standard output. Two buffered programs wrote in turns, and a metric read 107294 where both printed numbers below 1100.

## Options
| Option | Outcome |
| --- | --- |
| Hold each process's line back until its newline | Not built. It changes digests and `guests/`, and a kill would lose the last words. |
| Break the line at each change of writer | Not built. Every such run would lose lines, and its checks would fail. |
| One line for each of the scenario's processes | Not built. It misses `load & load` and forked workers. |
| One line for each pid | Not built. It breaks `printf lost=; wc -l <lost`. |
| One for each pid, which may be handed on | Built. |

A process goes on with another's line only if both descend from the same process of the scenario. The other must have exited, or be an ancestor that began the line with a write of under 512 bytes before this one started.

The guest decides, and notes a *strand* whenever it differs from the last write's. So a guest with one writer notes nothing, and the format of segments stays. A VM's kernel tells the worker who writes and who has died,
and the same class decides. `logs`, `diff` and the report still show what the files have, as a terminal would.
