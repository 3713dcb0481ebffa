# How long bursts stay brief

## Problem
Garage with `cores: 2` took 2.0 times the CPU time of one core, for the same work. Each wait for a lock [made the guest's next 1,024 bursts brief](../../bugs/network/bug-brief-lock-limited-little.md),
and a stop cost about 1 µs. Three nodes that stored and read 1,000 objects of 64 KiB were stopped 15.6 million times, against 0.17 million on one core.

We had guessed at false alarms. A log of every wait showed real ones, about 5 µs apart. Most were of Rust's mutex, which spins for 100 `pause`s and then sleeps, on a lock that is held for many microseconds.
Usual bursts of 2 µs meet such a lock as often as brief ones do. Brief bursts are needed only for a lock that is taken and released within one usual burst.

## How accuracy was judged
`benchmarks/machine/locks.c` ran in 108 forms: 2, 4 or 8 threads; a mutex, an adaptive mutex or a spin lock; three lengths of hold and four of the work between. The reference was a build whose bursts are always brief.
The error is the mean of |log(time ÷ reference)|. The reference differs from itself by 2.3% on another seed.

| Rule | Error | Worst form | Garage's stops, millions a node |
| --- | --- | --- | --- |
| 1,024 bursts after each wait, as before; three seeds | 2.9, 2.5, 2.8% | 0.80 | 5.2 |
| Always 128 | | | 1.6 |
| Always 32 | 3.1% | 1.27 | 0.75 |
| 1,024 while those past the 32nd keep finding waits | 2.5% | 1.13 | 5.0 |
| The same, but a long run of waiting in the guest counts against it | 2.9% | 1.28 | 1.1 |
| 1,024 while most of the threads' waits end within 16 bursts | 2.6% | 1.19 | 4.0 |
| The same, with each `pause` counted too, up to 64 | 2.7% | 1.19 | 1.8 |
| **And a wait is long if no other thread was stopped in its code;** three seeds | 2.6, 2.6, 2.9% | 1.19 | 0.92 |

Counting bursts alone failed because a thread that spins by itself has one long burst. The last rule is for glibc, whose waiter sleeps at once, so that every wait looked short.
Ceph's threads signal a condition while they hold its mutex, and so hold it through a call. That rule halved the stops of ten loaded OSDs, from 9.2 to 4.8 million.

Spells between processes are as they were. We did not compare with native runs, whose locks also pay for moving cache lines.

## Making a stop cheaper
With brief bursts, nearly every loop was decoded each time that it ran, to see whether it polls. The verdict is now kept, by the loop's bytes. That was about 13% of Garage's profile under the old rule, and changes no digest.

Leaving brief bursts out of the profile for inlining saved 2% of that profile. It was taken back, since it hid the stops of the inliner's own tests, and far fewer bursts are brief now.

## Result
CPU seconds of the whole command, for runs that went side by side on a machine at a load of 40 to 85. We got no quiet minute for it.

| Build | One core | Two | Ratio |
| --- | --- | --- | --- |
| 0.14.0 | 16.5 | 33.2 | 2.0 |
| Without the last rule | 20.0 | 27.4 | 1.37 |
| With it | 19.7 | 26.3 | 1.34 |
| The same, all on one core of the host | 44.7 | 54.7 | 1.22 |
| The final build, three times, at a load of 95 | 32.0, 37.0, 34.6 | 40.9, 46.6, 45.8 | 1.28, 1.26, 1.32 |

So the target of 1.3 is reached only within the noise. On two cores Garage really does more: it makes a fifth more calls, and its own code takes a quarter more of the profile.

## What is left
A stop still costs about 0.5 µs, and no part has over a fifth of that. A thread that has ever used the x87 unit, as most of Ceph's have, costs 0.15 µs more for `xsave` and two `xrstor`s, which is 3% of corvid-repair.
Loading that state only at the first x87 instruction would need a gate in every mode of translation, and was not built.
