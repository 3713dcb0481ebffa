# One MTU for the whole network

**The problem.** Storage clusters use frames of 9,000 bytes, and 1,500 was a constant in 25 places.

**The choice.** `network.mtu` is one value for every link. An MTU for each link would need routers that fragment or send ICMP errors, and they have no addresses.
The range is 1,280 to 9,216. We first allowed 576, but below 1,280 a VM's kernel takes IPv6's settings off the interface, and a segment is shorter than TCP's default.

**What a constant had hidden.**

- Fragments must carry a multiple of 8 bytes, which 1,480 happens to be and 8,980 is not. A VM could not join ours.
- A guest's second host process forgets the topology to save memory, and would have forgotten the MTU with it.
- A VM's NIC took each packet in one allocation. For 9,000 bytes that needs four pages in a row, which fragmented memory lacks. It now adds single pages, as real drivers do,
  and a process guest charges its receive buffer the same.
- Linux cuts a batch at the very edge of the peer's window. That was rare at 1,500, and happens in the first round trip at 9,000.

**Prices.** A full segment pays for its share of a train by its bytes, so a byte of bulk TCP costs a core the same at any MTU, as with offloads.

**Checks.** `test_mtu.py` holds both kinds to arithmetic and to each other, and [accuracy.md](../../../docs/accuracy.md#tcp) has rows at 9,000.
