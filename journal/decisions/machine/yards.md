# A terabyte's mapping stays in the worker

## Problem
Garage maps 1 TiB of a small LMDB file. That made it [roam](roaming-processes.md) in a host process of its own, and cost up to 1.6 times the CPU time of a map of 1 GiB.

## Two steps
Three nodes stored and read 1,000 objects on one worker, on a busy machine. The figure is the whole profile over its translated code, which does the same work in each, against the same with 1 GiB. No step changed the digest.

| Step | Ratio | Passes of the turn for each node |
| --- | --- | --- |
| 0.14.0 | 1.25 | 94,000 |
| A process that roams has a fence of its own | 1.15 | 94,000 |
| The mapping is cut short at the yard | See below | 14, as with 1 GiB |

In three pairs of runs at a load of 95, the final build took 34.8, 32.9 and 38.4 CPU seconds with 1 TiB, and 32.0, 37.0 and 34.6 with 1 GiB. That is 1.02 times in all, and single pairs differ by a tenth either way.

**The fence.** Over a quarter of the loss was in `memset`. All of a worker's processes shared one [fence](fencing-loads.md), and its 256 KiB were written twice at each change to or from a roamer.

**The yard.** What was left was the pass itself, and [no way of passing](passing-the-turn.md) is much cheaper. But nearly all of such a mapping lies past its file's end, where any use is an error that the guest's kernel decides.
The mapping has always begun just after the slot, where 80 GiB are free. So the host maps only that *yard*, and the fence shuts out the rest.

Before each step the kernel checks whether that is still enough. If the file passes 76 GiB or a call could place anything else outside the slot, the process moves out as it used to, and the rest is mapped.
The cut follows the space and not its process, so that a guest under `isolate` takes the same paths. `host_memory` makes the cut unless it knows that its process is alone, so a mistake there loses a mapping and cannot touch a neighbour.

The annexes lay in the yard of every third slot. They now lie below the slots, still no power of two from any program.

## Not done
A second such mapping, one that is anonymous or in `tmpfs`, and one in the last three slots still make the process move. Displacing each as low memory is would serve them all, but the worker has room for only three terabytes.
