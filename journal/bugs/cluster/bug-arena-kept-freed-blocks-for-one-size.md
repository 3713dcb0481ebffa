# Gigabytes of messages of one size, and then of another, failed the run

**How it showed.** A guest filled Unix sockets with 3.7 GiB, closed them, and did so again with other sizes of message. Its
kernel's 8 GiB ran out, though most of it was free.

**Found by:** a review of [the limit on pipes and sockets](../kernel/bug-pipes-and-unix-sockets-exhaust-arena.md) (model-run).

**Cause.** A freed block waited for another request of its own size. A small one also kept its host's memory.

**Fix.** When the arena is full, or over a quarter of it and 64 MiB more lie free, free neighbours are joined. Their pages go back to the
host, and blocks of any size are cut from them.

**Test.** `ArenaTest.GigabytesOfOneSizeMakeRoomForAnother` and `SmallBlocksAreJoinedAndKeptOnesAreUnharmed`. The guest above takes too
much of a host's memory for a test, and was run by hand.

**Cost.** Joining visits every block, at most once for each quarter of the arena that is cut. Blocks in use never move, so gaps
between them still serve only what fits.

**Tries at breaking:** none broke it. A guest filled 900 socket pairs with each of ten sizes in turn, kept some of each, and was killed midway.
All 907,945 messages were intact, and a run on three hosts with 16 interruptions and resumes had the same digest.
