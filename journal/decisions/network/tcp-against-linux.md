# What Linux said about our TCP

## The problem

Our TCP had the RFCs' algorithms and Linux's constants. The first comparison with VM guests put clean and lossy bulk
transfers within 7% and short clean flows within 0.1%. Incast was wrong by a factor of several, in both directions.

Mean time until the last of 32 senders finished, in ms, ours against Linux's:

| Version | 64 KB each | 1 MB each |
| --- | --- | --- |
| First, on a link with no jitter (every seed alike) | 2.1 / 2.0 | 210 / 31 |
| First, with 5 µs of jitter | 2.0 / 161 | 29 / 113 |
| Sending in batches | 159 / 161 | 156 / 113 |
| Blocks of a fixed half window | 76 / 171 | 102 / 133 |
| Blocks filled as the program writes | 163 / 171 | 132 / 133 |

The first three rows have 20 and 4 rounds and 2 to 6 seeds; the last two have 60 and 20 rounds and 8 seeds.

## What it took

An incast's time is decided by whether some flow loses a whole window and waits 200 ms. That depends on which packets
reach the full queue together, so on details that no RFC has.

1. **Batches.** We sent two segments for each acknowledgement. Linux, even with no offload in the NIC, holds back until
   it can send a third of the window, if the next acknowledgement is near. `Batcher` does the same.
2. **Acknowledgements while the window opens.** Linux acknowledged every segment for far longer than its 16 quick ones:
   170,000 packets to our 139,000. Each step of the receive window asks for one more quick acknowledgement.
3. **The receiver's round trip.** Copying Linux's rule for timestamps dropped a clean 0.5 ms path from 939 to
   811 Mbit/s, since a timestamp never ticks in that time. Linux has a second estimate, the time to receive one window.
4. **Blocks.** With batches, a clean 100 KB flow took 51.5 ms against 45.3: one deferred batch left an odd segment
   waiting for a delayed acknowledgement.

For the fourth we guessed twice. A different charge for each packet in the receive buffer changed nothing. Then we
reasoned that Linux's first buffer holds 22 segments and that a batch does not wait at its end. That made every clean
size from 100 KB to 5 MB agree to four figures, which looked like proof, and it halved the 64 KB incast. A print
statement in the guest kernel showed the real cause. The send buffer starts at 46,080 bytes, not the 87,040 that we had
assumed. The program blocks, and when it wakes, its write fills the last block and pushes it with no waiting. Modelling
that gave the same exact clean flows and the right incast.

## Lessons

- Without jitter every seed ran the same lockstep incast, and its one outcome said nothing about the model.
- Matching a figure exactly did not show that the mechanism was right. Reading the kernel's own variables did, in a
  minute.
- Batching lowered a DCTCP flow's use of a 4 ms path from over 95% to 85%, and a unit test failed. We added that path to
  the comparison before touching the code. Linux gets the same 84 Mbit/s, so the test was wrong.

## What we left

Linux's timers fire 2% to 5% late, because its timer wheel rounds up. That depends on the kernel's tick, so ours stayed
exact. That was [wrong for short ones](../../bugs/study/bug-small-incasts-ran-too-fast.md). The 46,080 bytes also depend on how the kernel was configured, and we follow our own guest kernel.

## The last 11%

With eight seeds the 1 MB incast's last finisher was 12% off, and with sixteen 7.6%, which passed. More seeds showed that
the pass was luck. Our first guess was Linux's late timers, but they explain about 2%: the rounds that time out take 206
or 214 ms there and 206 here. What differed was how many rounds time out.

| | seeds | last finisher (ms) | rounds with a timeout | packets in a run |
| --- | --- | --- | --- | --- |
| Linux | 48 | 142.3 ± 2.7 | 62% | 843,700 |
| Ours, as it was | 96 | 128.9 ± 2.1 | 56% | 884,000 |
| With 24 quick acknowledgements (`600cb12`) | 128 | 139.4 ± 1.8 | 62% | 886,200 |
| And each window timed (`a2074ca`) | 96 | 138.7 ± 2.3 | 61% | 842,900 |

Both came from printing one flow's acknowledgements beside Linux's.

1. Linux acknowledged each of the first 24 segments, and we the first 16. A step of the window does not ask for *at
   least one* quick acknowledgement, as we had it: it sets the count's lowest bit. So eight steps use none of the 16.
2. Linux opened its window further after 46 segments, and we only after 60 or more. It times the window that it offered, and
   keeps the least result. We had timed the reading of a larger, growing amount, and kept the latest.

The same two changes brought the 64 KB incast from -5.0% to -0.9%, and DCTCP's mean from -3.2% to -0.4%. The packet count
had been 5% off all along, with hardly any noise, and would have told us sooner than the times did.
