# Telling a user where the wall time went

## Problem
`status` said "held back by host0", which tells a user of one host nothing. Finding why corvid-dc had become slower took a patched
build that logged every step, at 55 MB for each worker and virtual second, and a program that traced the critical path through it.

## Options
Only the third was built.

| way | cost | why not |
| --- | --- | --- |
| Log every step, and trace the path | A clock read and a record for each of 7 million grants a simulated second | It cannot be left on |
| Add up each worker's CPU time by part | The same clock reads, or the profiling tick | Most of that time delays nobody, and a wait for the disk has none |
| Each worker shows its task in one byte, which its agent samples | A load and two stores for each change of task | Chosen |

The agent already looked at its workers every 4 ms. It now also notes the task and guest of the one whose clock is lowest, following the
chain of waiting. Virtual time cannot advance until that worker does, so this approximates the critical path, and the shares add up to the
wall time by construction.

The byte could not lie in the workers' shared memory, since guests' host processes do not map that. All of PostgreSQL would have shown as
`switching`. So each worker has a page of its own.

Several hosts each see themselves waiting for the others. An average would call a run on 40 hosts with one hot guest 97% `other_hosts`. So only what
the busiest host waits counts as that, and the rest is divided by the work that all the hosts saw.

## Limits
A worker that has lost its core to a stranger is charged to the task that it was in. With a long lookahead, the hindmost worker may not be the one
that ends up delaying the run.
