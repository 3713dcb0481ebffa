# Packets kept during a pause panicked a VM's kernel

**Cause:** up to 1,024 arrive at one instant, each needing memory that cannot be waited for. A kernel whose page cache
is full has too little, and the NIC panicked.

**Fix:** the NIC keeps the one packet and says that it is full. The worker holds the rest, in order, while a work item
waits for memory.

**Test:** `test_packets_kept_through_a_pause_all_arrive_though_no_page_is_free`. **Cost:** such packets reach the stack
later than their delivery, by the time that reclaiming takes.

**Tries at breaking it:** 300 pings that waited through a pause beside 500 signals gave one digest on one host and on
four with a crash. The signals themselves [could be lost](bug-vm-lost-signals-kept-through-a-pause.md).
