# Reaching a cold connection

## The problem
A packet leads from a hash bucket to a connection (11 cache lines), its socket, an epoll entry and a send buffer. Then
`read` goes through the descriptor table. In Corvid none of these is in the cache, and each address comes from the
object before it, so the misses come one after another.

## How it was measured
Wall time was useless for differences of 1%: the machine had other work, and one binary varied by 30%. So each figure is a
share of `perf` samples in the workers during the loaded phase of the full corvid-wan, on 6 workers, from one run. The
machine has no hardware counters, so the causes are read from which instructions drew the samples. Redis's own share
stayed between 19.7% and 20.6% in the runs where we noted it, which makes the shares comparable.

## What was tried
| Change | Result |
| --- | --- |
| Prefetch all of a connection's lines once it is found (ecc7877) | On `benchmarks/connections`, 4.39 s became 4.31 s, which is within the noise. |
| Look up a grant's next eight packets together, and prefetch each one's socket, epoll entry and buffer (f0a2059) | With the second half: 1.8% in the prefetches and under 0.3% in each function that uses those objects. Without: 1.6% in `TcpEndpoint::settle`, 0.8% in `Arena::release` and 0.5% in `TcpProtocol::receive`. About half a point gained. |
| Prefetch the descriptor's slot as epoll reports it (458aab1) | `read_into` fell from 1.0% to under 0.3%, and `Epoll::collect` rose from 0.2% to 0.4%. |

We expected the second to remove most of the chain, and it did not. The samples moved onto the prefetch instructions
themselves (98% of those in `TcpProtocol::anticipate`). Our reading is that they wait for page walks: an arena is shared
memory in 4 KiB pages, and each of these objects is on another one. If so, what counts is pages for each packet, not lines.

## What is left
The bucket (1.9%), the connection (1.1%) and its neighbours (1.5%). Putting socket and epoll entry in the connection's own
allocation could win at most the last. We did not build it: the three have different lifetimes (a connection exists before
`accept` and after `close`, and a socket may try several), and joining them would cost more clarity than 1.5% is worth.

## Bulk transfers
With one connection everything is warm, and the profile of iperf3 at 10 Gbit/s looked quite different: 33% of it was in
two calls of `std::ranges::copy`, which GCC 12's library compiles to a loop over single bytes when the source is const.
`copy_bytes` in `base/bytes.h` replaces it; `memmove` rose from 5% to 16% of a smaller total.
