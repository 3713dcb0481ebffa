# Bounding what the CPU model's observing costs

## The problem

Samples and the timing of loops were 1.7 of corvid-dc's slowdown of 5.8, about a third of the cost of computing, and 30% of a fork. Four things multiplied:
an observed instruction left translated code; every thread began with a full budget; a sample of a large program was rationed like one of a loop;
and each loop that was new to a table of 128 places brought 32 times as many spot checks, which in real programs never ended.

Times below are CPU seconds on one core of a busy machine. Two builds that are compared ran on that core at the same time. Counts repeat exactly.

## Each change's gain

**A log in place of stops** (equal digests). A logged block stores the registers of its addresses, and finds the next block through a table, with no links and no departures.
Linking would have cost a visit to the translator for each edge, and most sampled blocks run only a few times. Each form of instruction is decoded once.

| | C | Go | Python | Java | 500 PostgreSQL connections, with `initdb` | 6 etcds |
| --- | --- | --- | --- | --- | --- | --- |
| Before; after | 10.0; 9.1 | 4.3; 3.9 | 4.0; 3.7 | 5.1; 4.7 | 26.6; 22.0 | 11.1; 10.7 |

Working-set lessons use the same log. Noting their addresses is now 0.01% of a profile of a quarter of corvid-dc.

**Rations for each program.** A guest's threads share them, and an observation pays for its instructions and for the lines of code that it covers. Spot checks
also serve as the stops that look for tight loops, and closer checks have a ration of their own. The last column is the share of a profile in the models' own functions.
It leaves out the stops themselves, and translating logged blocks.

| With the log alone; with rations | Observed instructions, millions | Stops, thousands | The models, % |
| --- | --- | --- | --- |
| C, 2.5 s | 8.3; 3.5 | 1,795; 151 | 8.0; 3.6 |
| Go, 1.2 s | 3.8; 1.1 | 857; 82 | 7.1; 2.8 |
| Python, 1.1 s | 3.5; 0.6 | 393; 60 | 8.2; 1.9 |
| A JVM's start | 0.56; 0.12 | 31; 7 | 4.6; 1.0 |
| PostgreSQL's connections | 30.6; 1.0 | 522; 68 | 10.2; 0.7 |
| 6 etcds | 5.1; 2.1 | 243; 93 | 6.2; 3.1 |

**Threads that mostly wait** have ever rarer samples. A prototype of that alone took corvid-dc from 4.5 to between 2.5 and 3.2. Its test was only the share of time,
which starved a server that copies 1 MiB in each request. So the spells must be brief too.

**Page counts.** We meant to skip a count if the guest cannot have faulted. But the host counts faults only for the whole worker, and the frequent counts are those of
processes that do fault, a page every 70 µs or so. Those now back off as steady ones do: 8 counts in 100,000 requests of a small server, where there were 137.

## Keeping the accuracy

The yardstick was the model's own answer: the plain mean of a sample every 0.1 ms, which repeats within 1%. Thirteen programs of 50 to 450 ms ran with four
different scatterings of their samples. The first row is the new code with its constants set to act as the old.

| Against that | Bias | Worst program | Spread of one program | Observed in a ms |
| --- | --- | --- | --- | --- |
| The old rules | -7.5% | 22% | 4.9% | 4,700 |
| Rations alone | -5.2% | 27% | 7.8% | 1,600 |
| With a mixture's plain mean | +1.2% | 26% | 7.5% | 1,500 |
| The same, and no timing of loops | +0.2% | 28% | 5.5% | 1,100 |
| The mean weighted by work | +0.4% | 11% | 6.2% | 1,400 |
| As chosen, which also passes the tests of short spells and streams | -3.4% | 15% | 5.8% | 2,400 |

In such short programs most of the last column is the first allowance, which each program gets once. Nine servers' service times are in `docs/accuracy.md`.

## Wrong guesses

- We took rarer samples to add only noise. But a level that three samples in a row agree on is that of a microsecond, and it then held for a longer gap:
  one run of gzip moved by +40%, and of bzip2 by -29%. Hence `Mixture`.
- An even mean made Python 30% too dear, as its first samples are cold and stand for little work.
- Inheriting the factor seemed enough. But threads of 3 ms then had only cold samples, and paid 1.77 times what a long thread did; under the old rules it was 1.49.
  With a copy of the models it is 1.03. Sharing the models between live threads would let one change another's price.
- The predictor's model stayed cold for longer, and large programs came out 5 to 9% dearer. A path that finds an empty entry is now let off, as new data is.
- Spot checks that grew rarer after 32 ms missed a whole walk of 45 ms. They now wait for 128.
- One ration for all timings let an old cheap loop starve a new dear one. Charging more for each timing in a calm program left streams at half their price.
- A large program's start spent its savings on slight doubts, so the loop after it kept a cold sample's factor, and 3 ms came out up to a quarter too dear. The reserves now grow with a sample's cost,
  which took a third off that. The tables above are from just before this change.
- Leaving loops of under 8 times to a mixture's mean gained nothing.
- XXH3 with the instruction's size as its seed gave two short forms one key, so results depended on what a worker had translated. Comparing digests with the build before showed it.

## What the rations hid

A review set pointer chases against 0.7.0, and found two kinds of work that had become nearly free. A step should cost about 150 ns.

| Nanoseconds charged for a step | 0.7.0 | With rations | Mended |
| --- | --- | --- | --- |
| The first ten walks of 15 ms, amid varied work after a calm; mean of six runs | 111 | 0 | 102 |
| The same with walks of 45 ms | 129 | 59 | 133 |
| 100 to 200 steps in each request of a thread that mostly waits | Within 40% | 1 to 14 | Within 40% |
| 60 such steps | 89 | 1 | 53 |

- A large program's place is timed when it is met twice, but a calm one's checks were too far apart for that. Now a second look follows 1 µs after the first.
  Counting the places that it finds instead raised Python's observed instructions by 45%. Allowing it in young threads raised theirs by 60%.
  The counts that the tests bound moved by under 3%. But Python now observes 11% more, gofmt 27%, and g++ 42%, with 40% more stops.
- A check put off a loop's charge until a timing that was due, which a thread that mostly waits never gets. Four processes at one lock showed it: 134 ms of turns took 117.

awk is 7% dearer than in 0.7.0, and perl 15%, over six seeds. We suspected the inherited factor, but each is its program's only thread. awk's regular samples find a factor of 1.54,
and those that follow at once 0.87. We think that its branches' pattern drifts, so the predictor's model is stale by the next regular sample, and a mixture's mean counts only those.
Perl's samples show no such gap, and we did not find its cause. Neither is mended.

ZooKeeper's change was chance. Over four seeds its reads take 0.93 to 1.09 of their native time, and its writes 1.17 to 1.59.
A Python script of 2 ms that follows a very different one costs up to twice what it does alone, and one of 20 ms up to a quarter more.

## What is left

A sample of a large program is still one stall, which we estimate at 30 to 200 µs, since its instructions pass in under a microsecond of virtual time. It is only rarer.
A whole page count still takes one `ioctl` for each untouched run. A VM's threads share one ration, whatever they run.
