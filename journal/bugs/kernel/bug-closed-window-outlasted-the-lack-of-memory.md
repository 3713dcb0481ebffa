# A window that was closed for lack of memory stayed closed when there was memory again

**How it showed.** In seeded transfers whose receivers run out of memory at random, 10 of 400 hung: the sender probed for two
hours and was told each time that the window was 0. Those receivers refuse data more freely than a guest's do. A guest would
need 3 GiB in its buffers, and a program that waits for more bytes before it reads any; that was not run.

**Cause.** Only a read, or data that was taken, opened the window again. A sender with nothing in flight sends only probes.

**Fix.** Any segment that finds memory opens the window, and is answered.

**Test.** `Transfer.EveryByteArrivesInOrderThoughReceiversRunOutOfMemory`.

**Failed tries and cost.** None.

**Tries at breaking it.** A real guest held 3,074 MiB in 900 loopback connections. One more segment for a reader that waited for
more bytes was refused for 1,000 s. Once the other connections were closed, all 200,000 bytes came within 45 s, with no read. A
Linux peer was not tried.
