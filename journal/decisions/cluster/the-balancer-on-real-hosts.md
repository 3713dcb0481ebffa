# The balancer on real hosts

## The questions

Written before the cluster was started. **On eight real hosts, of which one is three times slower from the start, does corvid-wan come within 1.3 times of what their capacity allows, after 10 s?**
Local hosts cannot answer it. They are equally fast and no time apart, and the last balancer passed all local trials and then left two sound hosts on a real cluster. Eight hosts of four cores are the size that the target names.
The same hosts time the first two seconds of corvid-mesh at 128 nodes, whose row also names them.

**Does corvid-repair keep its digest to the end on real hosts, with `auto` and a host destroyed in the repair?** [Forty hosts](corvid-repair-on-forty-hosts.md) were too slow to reach the repair.
The small size fits on one host of eight cores, so three such hosts are the smallest cluster that survives a loss.

## A slow host made the run ten times slower

The hosts were shared virtual machines, 2 to 3 ms apart. On one of them two busy loops ran on each core. The command was `run wan.yaml --placement spread --set vars.seconds=12`, and each figure is the slowdown from about 10 s after the move.

| | First cluster | Second cluster |
| --- | --- | --- |
| No slow host | 5.6 | 3.2 |
| What the capacity of 7⅓ hosts allows | 6.1 | 3.5 |
| The other seven hosts alone | 7.3 | |
| With the slow host, at 6fc382a4 | 42 and 70 | 35 and 32 |
| With the slow host, after the fix | | 7.3, 6.3 and 19 |

Every run that ended had the same digest. The last four runs of the second cluster took turns.

The balancer found the slow host within seconds, and left it 60 of its 150 guests. That was two sites for three workers, so a site was split, and its workers were microseconds apart. They had to run in turn, and each turn waited for a busy loop's time slice.
Linux's counts showed it: in 5 s each worker ran for 0.4 s, was queued for 1 s, and slept 380 times. The planner already knew that such a cut needs cores that no stranger uses. But it was told of strangers only when one host had all the guests, and otherwise took a crowded host for a merely slow one.

The balancer now tells the planner what share of a core a slow host's workers get, and the planner counts the rest of its cores as busy. It then gave that host no guests in all three runs.

Our first attempt to slow the host did nothing. The busy loops were in another session than the agent, and Linux shares the cores between sessions first.

## What stands in the way

**The target of 1.3 times the capacity is still missed, at about 2.** Eight hosts hold one metro each, and are then 5 ms of virtual time apart. Seven must split the metros, which leaves 1 ms of lookahead against a round trip of 2 to 3 ms. Four hosts with two metros each would be no faster.

In the run with 19, three hosts had 120, 150 and 210 guests, and for a minute the clock mostly waited for workers of one host. We infer that the hypervisor took cores from a host with a split site, but did not sample it. The balancer made no second move, since its model has no cost for that.

## The mesh

corvid-mesh's first 2 s at 128 nodes took 15.8, 16.1 and 18.5 s, and 16.4, 20.0 and 15.9 s with 0.15.0, in turn. So that row has not changed.

## corvid-repair through a destroyed host

The small size ran on the defaults on three hosts of eight cores, 2 ms apart, at 6fc382a4. `auto` put all 261 guests on one host, and the others kept the copies. All three runs passed their checks with the digest c646fbac….

| The guests' host was destroyed | The whole command, s | Slowdown from the rack's loss until healed | The recovery, s | It went back to |
| --- | --- | --- | --- | --- |
| Never | 235 | 2.3 | | |
| At 0.5 s, by a mistake in our script | 219 | 1.8 | 8.4 | The start |
| At 56.4 s, as the repair began | 279 | 3.5 | 56.5 | 37.0 s |

So a loss in the repair cost 19% of the whole command, where the full size is allowed 10%. Nearly all of that was the 19 virtual seconds since the last checkpoint, which were repeated.
One host of eight cores was also no slower than the 32 cores that took 253 s with 0.15.0, on another machine. At this size few guests compute in the same microseconds.

The three clusters took 23 core-hours.
