# Stopping a thread at any instruction

**Stopping threads at any instruction was taken out before 0.16.0.** Commit 299ab9cb has the code.

## Problem
Translated code stops only at returns, indirect jumps and backward jumps. Two threads on two cores each did `n = n + 1` ten million times, and lost no update. Linux lost about 4.5 million here.
A race whose window is a few instructions could be found only by slowing the CPU, and only if a stopping point lay in it.

## The mechanism
The translator already had blocks of one instruction, for the trap flag. `Machine::run_steps` runs so many of those after an ordinary stop. Whether a clock read stops depends on the grant, so the steps end before
the vDSO and before any instruction that the worker serves. That keeps the count free of grants. It also means that no thread is held inside a clock read, where it would later store a stale time.

The steps must be the tail of a burst. As a burst of their own they would take 2 ns, and the other core would never run between them and the next.

## By default
Six seeds each, CPU time of the whole command, on an overloaded machine. So differences under about 5% are noise.

| One burst in 64 runs up to 16 more instructions | etcd, two cores | xz, two threads | Lost of 200 million |
| --- | --- | --- | --- |
| Wherever the thread has stopped | +15% | +4% | 890,000 |
| Only where it stopped last time too | -1% | -7% | 770,000 |

The first guess was that a step costs 100 ns. In a large program nearly every step is the first at its address, and so is a translation, as is the new block that begins after it. In a loop all of that is cached.
The second is the default. The sampler is told the stopping point, and not the last step, since it finds tight loops by equal places. Virtual times moved by less than their spread over seeds.

## As a fault: `cpu.stalls`
Runs for each failure under `faults: auto`, in 300 or 400 runs.

| Design | stale-cache | same-ticket |
| --- | --- | --- |
| A drawn amount of work, up to 100 µs, then up to 48 steps | 100 | not tried |
| The same, drawn again if it is not reached within a period | 13 | none in 300 |
| Then, 6 times in 10, on to the next store that is far from the stack, within 400 steps; and longer stalls | 9 | 3 |
| The same with a third as many stalls and 200 steps, which is what was kept | 19 | see [the search](drawing-faults.md) |

The first failed because a request of those servers is a few hundred instructions, so one large draw took the rest of the run. A uniform place in 1,500 instructions almost never falls between one load and its store.
Going on to a store gives that place all the instructions before it. It also stops a thread just before it takes a lock, which is where a check that was made under an earlier lock goes stale.

## Not done
One instruction is never split, and memory is sequentially consistent. `cpu: free`, `cpu: measured` and VMs have no stalls.
