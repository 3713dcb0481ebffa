# The Corvid client

## The problem

Six hundred copies of the client run inside the simulator, so its start-up, memory and work for each request all count
towards our slowdown. It must still be an honest program: open loop, every reply checked, and able to run natively.

## Drawing keys

The usual way to draw from a Zipf distribution is a binary search in a table of cumulative weights. Rejection-inversion
needs no table. Measured in one process on a busy 32-core EPYC, as the median CPU time of five, for a million keys:

| | start-up | memory | one draw |
| --- | --- | --- | --- |
| table | 22 ms | 8 MB | 137 ns |
| rejection-inversion | none | 40 bytes | 29 ns |

For 600 clients the tables would be 4.8 GB and 13 s of CPU. A test compares the draws with the exact weights.

## Loading the keys

The obvious share is every 600th key. Each client would then send about eight keys to each of 200 primaries as soon as
replication is up, and a primary would be sent 1.5 MB at once through a 512 KB queue. That was not built. Instead three
clients load each group, over one connection each, in batches of 32 KB. A client must then hash a third of all keys to find
its own. A hash that could be inverted would save that, but the simple ones spread the hottest keys more evenly than
chance does, which would lighten the workload.

With 1.5 s of load, neither network dropped or resent a packet:

| | every client ready by | packets a simulated second, loaded |
| --- | --- | --- |
| `wan.yaml` | 0.201 s | 2.16 million |
| `dc.yaml` | 0.027 s | 2.14 million |

So 1,000 requests a second from each client is enough for 2 million packets. The loaded phase starts at 2 s all the same,
because a replica that calls before its primary listens tries again only after a second. In a native trial the clients were
ready only at 1.04 s, which fits that.

## Percentiles

The first histogram gave the middle of a bucket. On `small.yaml` it printed a median of 11.93 ms for a round trip that the
topology makes at least 12.05 ms. That was within its 1.6%, but it reads as if the simulator had delivered early. A bucket
now keeps its mean, which cannot be less than the least sample.

## Knowing etcd's leader

`etcd-partition.yaml` must cut off a leader, and which member leads depends on the seed. Giving one member a shorter
election timeout would change the very settings under test, so the lease holder asks etcd to move the leadership to a known
member. The partition never heals: etcd 3.4 has no pre-vote by default, so the returning member would force a second election.
