# A relay held any backlog in memory

**How it showed.** While a worker took no packets, its agent went on reading from every other host, so that no closed window
would look like a cut. With 400 MB sent to a stopped worker, its agent grew to 436 MB. Nothing counts an agent's memory, so
only the host's OOM killer would have ended that.

**Fix.** Once 64 MiB wait in its inbox, a relay asks its peers to hold, with a message of one byte, and releases them when the
inbox is empty. A relay that is held, or that has 16 MiB unsent on a link, takes nothing from its workers, and tells no clocks.
Their rings fill and they wait. A waiting worker still takes packets, so two hosts that hold each other cannot deadlock. Beats go on.

**Options.** Not reading from the socket is simpler, but the sender then sees a closed window, which it cannot tell from a cut.
Credits in every message bound the backlog exactly, but add a field and a reason to send to the busiest path.

**Wrong guesses.** The first test passed on the old code: up to four local hosts share memory, and have no relay. It now uses agents
in their own network namespaces. The first fix asked for the hold after reading a link, and the agent still reached 257 MB, because a
link is read for as long as anything comes. It now asks from inside that loop, and with a bound of 16 MiB both agents peaked at 80 MB. That bound failed the older test in which a busy host must read a flood of 42 MB, so
the inbox got 64 MiB, and that test stayed as it was.

**Test.** `test_agents_hold_little_of_a_burst_for_a_stopped_worker`.

**Left.** Packets that are in flight in virtual time must be held somewhere. They are now held once, by a worker, whose memory is watched.
