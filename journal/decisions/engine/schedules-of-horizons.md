# Schedules of horizons

## Problem
Five bugs of 0.15.0 let a worker pass its horizon, lose news or crawl. No test could order those parts' steps badly: the storm has fake workers, `PromiseSchedules` has a copy of the worker's loop and takes whole calls as steps, and end-to-end tests see the orders of a quiet machine.

## Options
| Option | Outcome |
| --- | --- |
| More toy workers | Not built. Two of the five bugs were in the real loop and the forwarding table, which toys leave out. |
| The storm's world | Not built. It switches threads only at the C library's calls, and these races lie between two loads. |
| Wrapping the engine's functions at the linker | Not built. Files are compiled in units, so most of those calls never reach the linker. |
| Compiling the engine once more with `-fno-inline-atomics` | Built. Each atomic access becomes a call, in which a seed may switch fibers. Futexes, `epoll` and links are fakes with no timeouts, so "only a timeout moves it on" is a plain deadlock. |

The product needed one change for it: two `thread_local` scratch vectors became members.

## What it took to find the old bugs
Each old bug was put back behind a switch.

| Bug | Uniform draws, 1,000 seeds | What made it show | Then |
| --- | --- | --- | --- |
| A far client stops a data centre | 6 | | 3 of 3,000 |
| A replay is called different | 1 | | 6 of 3,000 |
| A pause loses `when` events | 0 | Starving a thread at a few drawn places, until no other can go on | 1 or 2 of 3,000 |
| A `when` beside background traffic | 0 | Guests only at the ends of a line, and more packets | 1 of 3,000 |
| Unread news and the horizon | 0 | Mostly idle runs with one guest that prints, so that whole intervals are skipped | 2 of 1,500 |
| A skip raises a booked copier | 0 | Nothing yet. Only its unit test guards it. | **0 of 7,000** |

Long delays at random steps found none of the last four. CI's 500 seeds are therefore a smoke test: a change to the engine needs tens of thousands.
Seeds do not outlast a change to the engine's accesses, so none is kept. Places were first drawn by their addresses, and then a seed did not even outlast a relink.

## What it found
Eight new bugs, each with a page under `bugs/engine`. Seven need a replay.

Four kinds of failure were the harness's own:

- Fibers shared the two scratch vectors.
- It stopped a relay in the middle of waking a worker, where a real one is joined.
- It began a second rehearsal before the first stand-in's word had arrived. A real run can meet that too, and pays one more recovery.
- It called a run that creeps a failure after 100 million steps. Two seeds of 20 s passed that bound while getting on, since [no time is skipped while a packet is on a long link](../../../docs/known-issues.md). That slowness is real, and stays open.
  The bound became 500 million, and such runs 6 s long, before the test was first committed to the main branch. A second reader rightly called both looser. The bound still caught the endless creeping of [a skip that was never told](../../bugs/engine/bug-a-skip-to-the-end-was-never-told.md).

## What it does not reach
Workers have no seats, so they never spin or hand cores on. Memory is sequentially consistent. Local hosts that share a memory are drawn only as one host with several workers. The coordinator's part is a hundred lines of the test's own.
