# Names that many share, and names that come and go

## Long answers
A name gave 30 addresses at most, and did not say that it was cut short. Sending a datagram that is too large would have served glibc by luck, and no strict resolver. So the server sets the bit, takes EDNS,
and serves TCP. In a process guest that is an endpoint with no socket. In a VM it is init's own listener.

## A stopped service
Docker forgets a container that has stopped, and Redis Sentinel has failed by that. We went on resolving it.

| Option | Why not, or why |
| --- | --- |
| Work it out from the events | A service also ends by itself, and restarts by its policy. |
| Ask the other guest, by a packet | A look-up would take a round trip, show in the trace, and fail in a partition. |
| One topic of news for each service, with its latest state | A guest may be 100 ms behind the one that posts, and a replayed guest far more. It would read the future. |
| One topic for each change | Chosen. Topics already cross hosts, checkpoints and saved states, and nothing there had to change. |

The kernel first read the board of news itself, and crashed: it also runs in host processes, which do not inherit that memory. The worker now copies the news to memory that they do.

The cost is a fixed number of topics: 1,000,000, whose untouched pages take no memory. A service that passes its share fails the run by name.

A service that waits for nothing is known from the start. Otherwise no service could resolve another in the first 100 ms, which would be crueller than Docker, and would break files that work there.

At first a service that waits got no such help, so of two that depended on one database, neither could resolve the other for 100 ms. But every host knows of a release at its very instant, since it comes
100 ms after its signs. So the release now lists the service until the news of its start is due. So does the end of a `kill` or a `crash` at a set time, or a cluster that came back whole would not find itself.
If that event starts nothing, as for a service that had finished before its crash, the name resolves wrongly for 100 ms. Returns by `when`, by a pick or by a restart policy are still heard of late.
To mend both, a question would have to be held until the news is in, in both kinds of guest.

A VM's init asks the worker about each service as it answers. Orders at each change would have woken every VM, and moved its clock, for news that it may never need.
Every VM of a Compose project now has the name server, so three lines of the kernel's patch let a program bind port 53 beside it.

## Lifetimes
Answers lived for 3,600 s, so a resolver with a cache would have missed `address: new` for an hour. A service now gets Docker's 600 s, and other guests the 5 s that is CoreDNS's default for a cluster's names. Both figures are from memory of those programs, which were not run.
Zero would have hidden every bug of a stale cache.
