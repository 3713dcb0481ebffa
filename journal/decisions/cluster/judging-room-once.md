# Room is judged once, from all hosts

**The problem.** Of 21 equal runs that did not fit on two equal disks, 11 said so, nine expelled a sound host, and one ended with "no majority". CI met that last ending.
Only an epoch's first complaint counted. Its host's free room was booked as 0, so it then looked fuller than its equal.

**Where to judge.**

| Option | Outcome |
| --- | --- |
| Keep judging at the first complaint, and check for a majority before expelling | Not built. It mends one of the three endings, and still goes by stale stocks. |
| Judge when the stopped epoch has tidied its disks | Not built. A shortage of memory has no tidying, and any other fault cuts it short. |
| A new message that asks each host for its room | Not needed: each host already takes stock before it promises. |
| Judge in the next election | Chosen. Every host has then reported or been lost, and all its earlier complaints have arrived. |

**What to compare.** Free room depends on how far each host had come when the epoch stopped. So hosts are compared by what the run could have of their disks: what is free, plus what it holds.
A host that refused final files is still passed over for copies until that grows, but its stock is no longer falsified, so the planner leaves its guests where they are.

**A wrong guess.** At first any small host with a hopeless shortage could be left out. Two tests objected where the shortage was for older copies. Those go wherever there is room, so the host
that still gets them may have the last copy. It is now left out for those only if other things have filled its disk, as before.

**Numbers.** Twelve runs on two and four equal hosts of 60 MiB all failed with `full_disks` after one recovery, in a few seconds each, and kept every host.
Under load, the run on four hosts took 45 to 140 s before.

**What it costs.** A hopeless run holds one more election before it fails. If the only small host is the one that breaks the tie of two, the run fails although the other has room.
Which hosts are refused can still depend on timing, and so can the host that the reason names.
