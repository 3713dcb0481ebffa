# Small incasts ran 1.6 times as fast as Linux's

**How it showed.** 24 servers answered one client with 16 KiB each, through 64 KB at 1 Gbit/s. The median round took 4.4 ms in process guests
and 10.1 in VMs. The incasts that we had compared opened new connections and mostly counted timeouts of 200 ms, so they agreed.

**Method.** With `cpu: free`, the same seed and a client that starts at a fixed instant, both kinds draw the same jitter, and their traces
agree to the microsecond until the protocols differ. We looked at the first packet that differed, read Linux's code for it, and went round again.
Where only the window differed, servers printed `TCP_INFO` in each round.

**Causes,** in the order found:

1. Linux takes an acknowledgement's SACK blocks before its cumulative part, so RACK's round trip is that of the older segment. The hole then
   waits for one more SACK, or for a timer. We sent it again at once.
2. Its timers count ticks and fire a tick late. A wait of 2.2 ms lasts 3 to 4, and all senders then probe at one instant and lose packets again.
   [We had kept timers exact](../../decisions/network/tcp-against-linux.md) since they were 2% to 5% off, but that was true only of long ones. These two took the median to 10.1 ms.
3. A probe of new data is a whole batch, if the window has room. After this, one incast of 8 servers had the same 3,443 packets in both kinds.
4. Every acknowledgement of data restarts the decay of an unused window, so that almost never happens. Ours shrank in any dialogue of over 200 ms.
5. Smaller ones: a batch is cut at the very edge of the peer's window; one that a full uplink interrupts goes on without waiting; a segment that begins
   a SACK block opens the window before it is charged; and a short segment uses up its timestamp's echo.

**After.** Under the default model, the rounds of that incast fall from about 10 ms to 6 at a time that is left to chance, in both kinds. So the median of one seed is
anywhere from 6.1 to 9.5 ms in VMs, and from 6.4 to 9.9 in process guests. Over twenty further seeds together it is 9.09 ms against 9.01, and it is the quick one in 5 and 6 of them.

**Left out.** Waits of over half a second stay exact, since their steps depend on when a machine booted. Linux's timer for merged acknowledgements may
fire up to 100 µs early, together with another socket's. Its RACK timer waits for the last suspect, and ours for the first.

**Tests.** `test_incast_beside_linux.py` has a fixed incast and four drawn ones, of which three in all fail without this. `benchmarks/accuracy` has
twenty more. Their figure is the geometric mean of the rounds: a median jumped sixfold where half of the rounds waited for a probe, and a mean
counted only the rare timeouts. One seed of 400 rounds can still be 18% off by chance. We took one draw's +15% over 4 seeds for a real difference and traced it, and over 18 seeds it was +3%.

**Cost.** Every run with a lost segment or a delayed acknowledgement has a new digest.

## Two more causes

One seed of that incast still gave 8.9 ms against a VM's 6.8, so we compared traces again, on six seeds.

6. An acknowledgement that advances may add one segment to a recovery, unless it shows a new loss. A lost copy counts as one on Linux, and did not for us. This was the first difference on all six seeds, in the first round.
7. CUBIC holds its pace for 31 ticks, and not for 31 ms.

What is left on those seeds is the timer for merged acknowledgements, and choices that a microsecond decides.

| | seeds | median of all rounds | geometric mean | seeds whose median is the quick one |
| --- | --- | --- | --- | --- |
| VMs | 54 | 9.00 ms | 8.70 ± 0.14 ms | 37% |
| Before | 40 | 9.01 ms | 8.83 ± 0.15 ms | 28% |
| After | 100 | 9.01 ms | 8.77 ± 0.12 ms | 38% |

The gain is within chance. A single seed's median says nothing: it is about 6.3 or 9 ms in either kind, so two VM runs differ by over 20% about half of the time. The same seed
now gives 6.1 ms against a VM's 9.0, although nothing in a VM's TCP has changed.
