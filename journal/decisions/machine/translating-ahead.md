# Translating ahead what other workers have needed

## Problem
Each worker translates for itself, at other instants, and all wait meanwhile. That is 12 to 15% of corvid-ceph's wall time. [We had guessed](../engine/dealing-guests.md) that half of it would go if waiting workers followed each other.

## What was built
It is commit 80030c05, and was taken back in the next. A worker posted each edge, callee and landing that it linked in a file of an image, as one word on a board in shared memory. A resting worker looked up its own open
departure to the same code and linked it, reading the code from any of its guests that mapped the file. Sleepers were woken for each 256 hints. Digests were equal.

## Result
These are single runs on a virtual machine with 32 threads. Its speed changed from run to run, so the programs' own time is given as a yardstick.

| Seconds on the critical path | Translating | Programs |
| --- | --- | --- |
| corvid-ceph on 28 workers, without | 7.3 | 20.8 |
| With | 6.5; 5.8 | 20.7; 18.3 |
| On 12 workers, with; on 13, without | 4.7; 4.8 | 21.1; 20.6 |
| A mesh of 200 on 16 workers, without; with | 2.6; 2.3 | 26.9; 25.5 |

So it gained under 2% of the wall time on 28 workers, and nothing on the [fewer that such a store now gets](../engine/idle-cores.md). That is too little for 250 lines in the translator.

**Our guess was wrong about when code is new.** Most of it is met as a program starts. The monitor and the manager have no twin. All OSDs start in the same instant, so each worker needs a block just as the others do.
And a worker whose first Redis or first client has yet to start maps none of its files, and so had nothing to read the code from. Following hints from the files themselves would mend only that last case, for about 3% by the phases' shares,
and every worker would then hold every program's translations.
