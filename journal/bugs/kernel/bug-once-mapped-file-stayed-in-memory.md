# A file that was once mapped stayed in the host's memory

**How it showed.** Ceph maps its block file once. Everything that its OSDs stored afterwards lay in the host's memory, and
`peak_memory_bytes` said 15 MiB of a guest that held 400.

**Cause.** The last file to be unmapped was kept in memory in case it was mapped again, and only another unmapping could push it out. The
agent listed a worker's memory files only when its mapped memory changed, and a `write` maps nothing.

**Options.** Moving a file back at its last unmapping copies all of it twice for each request of a server that maps per request. A limit on
size does the same to the large files, where it costs most. So the file leaves when staying has cost as much as leaving would: once it has
been given as many bytes as it held, or after some virtual time, which doubles whenever that turns out to have been too soon.

The agent also lists the files whenever that takes no more than a fiftieth of its time.

**Test.** `files/test_files_in_host_memory.py`.
