# Skipping idle time past a silent host

## Problem
A worker that had said "nothing before 600 s" was believed for all that time, even once it was stopped. The others ran on
for 600 virtual seconds, where the promise is 100 ms. The test watched the slowest clock, which was the stopped one.

## Options
| option | outcome |
| --- | --- |
| Skip at most 100 ms at a time | An idle hour takes 36,000 exchanges. Not built. |
| Let the relay vouch for its host | Saves waking the workers, but not a stopped worker under a live relay. Not built. |
| Skip any distance, but only once every worker has shown that it is there | Chosen. |

A worker that hears of a skip shows the start of that interval as its clock at once, which is true, since nothing is left
to do before it. No worker runs more than 100 ms past a clock that it has been shown. It must be the start of an interval,
not the skip's own instant: with a window, a clock vouches for guests up to the next point of the grid.

The last skip, to "never", is shown as just that. At first it too was rounded down. A worker that saw that clock before it saw
the skip ran to the very last interval, and crashed as it closed its records: one run in eight on two crowded hosts.

## Cost
Two local hosts on a crowded machine, three runs each. One guest wakes; the other host is idle.

| load | before | after |
| --- | --- | --- |
| An hour with no event | 0.17 to 0.18 s, 6 messages | 0.14 to 0.17 s, 7 messages |
| An hour with one each second | 0.15 to 0.18 s | 0.7 to 1.3 s |
| Ten minutes with one each 10 ms | 3.4 to 4.7 s | 2.7 to 4.3 s |

The second row is a round trip for each event. Any design that keeps the promise must pay that.
