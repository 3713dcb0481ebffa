# `sendfile` and `splice` copied at once

**Showed as:** an overwrite of pages that were still queued did not reach the reader, which hides a well-known mistake of programs.

**Found by:** a tester of programs (model-run).

**Cause:** queues held only copies.

**Fix:** a pipe's page now refers to its file, until a truncation, a hole or a direct write takes the page out of that. **Sockets stay open:** their queues are runs of bytes, and TCP's belong to src/tcp, which knows no files and whose segments cross hosts. On loopback Linux lends a page as far as the receiver's queue, so marks would have to travel with packets.

**Test:** `kernel/test_lent_pages_beside_linux.py`. The test for sockets is expected to fail.

**Failed tries and cost:** pushing each write into the queued copies was weighed first. It cannot see stores through a mapping, so the reader fetches instead.
