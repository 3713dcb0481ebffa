# `sendfile` gave a socket a copy

**Showed as:** a server that overwrote a file just after sending it always delivered the old bytes. On Linux the reader may get the new ones.

**Found by:** a tester of programs (model-run).

**Cause:** only a pipe's pages knew their file.

**Fix:** queues still hold copies, and beside them `LentBytes` says which places of the stream came from which file. It goes along with the bytes from files to pipes to sockets. Whoever uses the bytes last reads the file again, if that has changed.
For a Unix stream or TCP on the loopback that is the reader. Both ends of the loopback count the same places, so no packet needs a mark. Between guests it is each transmission, so src/tcp is unchanged.
The drawn test also found that ext4 takes a file's last page out when a hole passes its end.

**Test:** `kernel/test_lent_pages_beside_linux.py` draws 150 sequences for pipes and both kinds of stream beside a VM, and retransmits a page.

**Failed tries and cost:** writing into TCP's send buffer was weighed, but packets in flight share its pages. A file that does not change is not read again. UDP and `vmsplice` still copy.
