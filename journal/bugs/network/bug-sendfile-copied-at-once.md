# `sendfile` and `splice` copied at once

**Showed as:** an overwrite of pages that were still queued did not reach the reader, which hides a well-known mistake of programs.

**Found by:** a tester of programs (model-run).

**Cause:** queues held only copies.

**Fix:** a pipe's page now refers to its file, until a truncation, a hole or a direct write takes the page out of that. [Sockets came later](bug-sendfile-gave-a-socket-a-copy.md).

**Test:** `kernel/test_lent_pages_beside_linux.py`.

**Failed tries and cost:** pushing each write into the queued copies was weighed first. It cannot see stores through a mapping, so the reader fetches instead.
