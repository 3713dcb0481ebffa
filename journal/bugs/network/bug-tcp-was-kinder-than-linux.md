# TCP was kinder than Linux to a full listener and a dead port, and deaf to a narrow path

Each was found by running a public report's scenario in both kinds of guest. `test_hard_times_beside_linux.py` runs each test in a VM too.

## A full listener
200 clients met a backlog of 8 and a server that speaks first. We served 59, and Linux 9. We kept every half-open connection and sent its SYN-ACK again, and called that "as with SYN cookies".
But a cookie's point is that nothing is kept, so nothing is sent again.

A listener now counts its half-open connections, and past the backlog it answers with a real cookie. Keeping a hidden endpoint for each cookie would have been less code, but would grow without bound
under a flood, and would need its own rules for listings and later segments. Our cookie holds the options in its low byte, where Linux uses the timestamp; no peer can tell.
Linux's pruning of an old, crowded queue came with it. Both kinds of guest now serve 9, and count 191 cookies.

## A connection to itself
We skipped the peer's own port on purpose. Now it may be drawn, if it is even: Linux tries the even ports first, so a server on an odd port is safe there.
Drawing only even ports would halve the tries to Linux's 14,116, but would change the digest of every run with TCP.

## "Fragmentation needed"
It was taken for a soft error, so a sound path was a black hole. The IP layer now keeps each path's MTU for ten minutes, for TCP and UDP alike. The scoreboard is cut up anew under fresh numbers,
which makes all that RACK remembers of the old ones stale without a further rule. 300 KB through an MTU of 1,400 took 66.5 ms from both kinds of guest.

Linux raises a connection's segment size again when the path's entry expires, and we do not.
