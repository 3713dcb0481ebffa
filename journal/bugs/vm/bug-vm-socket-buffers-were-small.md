# Sockets' buffers stopped at 208 KiB in a VM

**Showed as:** a transfer that asked for 1 MB buffers took three times as long as between process guests.

**Cause and fix:** `net.core.rmem_max` and `wmem_max` had Linux's small defaults, and are 4 MiB as in a process guest.

**Test:** `test_socket_buffers_may_be_as_large_as_a_process_guests`. **Cost:** none.

**Tries at breaking.** TCP, UDP and both kinds of Unix socket in a VM of 64 MiB: the default sizes, and those after asking
for 1 byte, 1 MiB and 1 GiB. All were a process guest's.
