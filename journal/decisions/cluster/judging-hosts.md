# Judging hosts, and what a move costs

## The problem

[The balancer](moving-guests.md) got worse as a run went on. A host that it had emptied was never measured again. Each move raised the bar for the next for good, so moves came after 6, 12, 15 and 18 s. It knew a slow host only by its run queue,
took no account of VMs, and never gathered idle guests. On eight real hosts, corvid-wan once went at one slow host's pace for 82 s.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How to see a slow CPU | A timed job on each host; the guests' load against that of their group; work done in a second | Work done: guests' virtual CPU time and packets, over the workers' busy time, against hosts that run the same groups. Our own workers would disturb a timed job, and a group's load cannot tell a slow host from a hot site. |
| How to forgive | After a time; by a trial | Both. A trial of 50 ms each second shows whether an empty host's cores are free again. It cannot show slow work, so that is forgiven after 30 s, and twice as late each further time. |
| What a move costs | A constant; the last move's time | The last move's, with the bytes, the translating and the VMs' work since. The first is still guessed at 3 s. |
| Distrust of the measurements | Each move counts for ever; only moves that did not pay | Only those, and they halve each minute. |
| The least gain | A quarter; less | A quarter, or 8% if a host has just become slow or sound. The eighth of eight hosts gains only an eighth. |

## What real hosts showed

**The run's start hid every gain for 20 s.** The first readings had loads a hundred times the usual, for a few virtual milliseconds, and the running mean kept them. So every other plan seemed far slower than the present one.
Weighing readings by their virtual time was not enough. The mean now gives only the guests' shares, and the last reading the total.

**No plan helps corvid-wan much.** Its loaded slowdown on eight hosts was 3.5, and 6.1 with two busy loops on each core of one. Their capacity allows 3.8. But seven hosts, with two metros on one, gave 4.6, and seven with the metros
cut evenly gave 16, at a lookahead of 1 ms. The balancer stayed, since it reckoned the gain at about a quarter and other hosts kept slowing down too. That target is missed.

After the fix above, one more run on other hosts did move, in its first virtual second. It left the slow host and two others, and had a slowdown of 6, and then of 20 and more while one of the five that it kept held the clock.
So the move gained nothing. It was decided by readings of the start, in which sound hosts often look slow. Left to try: asking a host to be slow in several readings before a plan leaves it out.

## Figures

Four hosts of one core had 48 guests that compute, and another host was made five times slower in each period. Each figure is one run on a quiet machine.

| Period | Build | Undisturbed | Capacity allows | Measured | Ratio | Moves came after, s |
| --- | --- | --- | --- | --- | --- | --- |
| 30 s | 0.14.0 | 1.30 | 1.63 | 1.96 | 1.20 | 6, 12, 15, 18 |
| 30 s | 6206bdcb | 1.81 | 2.27 | 2.17 | 0.96 | 6, 3, 6, 6, and three more moves |
| 10 s | 0.14.0 | 1.31 | 1.64 | 2.93 | 1.79 | Three moves in ten periods |
| 10 s | 6206bdcb | 1.71 | 2.14 | 2.48 | 1.16 | 6, and then 1 to 4 |

The later build was slower when undisturbed, since relays then held partial progress back; 20c91a57 took that out. That flatters its ratios, since fewer hosts wait less. The changes were not timed one by one.

## What is still wrong

Forwarding counts as busy time without work. So a host with far more shared ports than its peers may be taken for a slow one. That was found by reading, and we have not seen it happen.

## What failed

- **Gathering by the model's promise.** We first took the gain of fewer hosts to be the slowdown less the predicted one. corvid-repair then left one of two local hosts for nothing. The gain is now at most the measured wait for messages.
- **A trial on four threads** showed a quarter of a core on a sound host that had only one.
- **Blaming slow work where the run queue explained it.** That verdict outlasted the slow spell by 30 s, and left recovered hosts with a third of their share.
- **Comparing a measured slowdown with a predicted one** hid the gain of one more host in the model's error. Such plans are now also compared within the model.
