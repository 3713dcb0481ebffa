# A reader with `SO_RCVLOWAT` crawled once its guest's TCP memory was used up

**How it showed.** Beside 200 stalled connections in a guest of 128 MiB, 512 KiB over loopback took 3 ms, but 2 to 4 s with a
low-water mark.

**Cause.** Past the common limit the sender may have 4 KiB unacknowledged. That is less than a segment on loopback, so it is
the read that prompts the acknowledgement. Below the mark nobody reads, and each piece waited 40 ms.

**Fix.** While the memory is used up, data that is below the mark is acknowledged at once. Each of twelve pairs of a mark and a
size of read now takes 2 or 3 ms. A VM takes under 1 ms for five of them, and 0.6 to 2.7 s for the rest.

**Test.** `a_low_water_mark_costs_no_time_without_memory` and `test_no_low_water_mark_waits_for_a_delayed_acknowledgement` in
`test_sockets_beside_linux.py`.

**Failed tries and cost.** None. Linux instead calls the socket readable below its mark. Here the mark holds.

**Tries at breaking:** by a tester of the fix, model-run. Readers with `epoll`, by level and by edge, and with `MSG_WAITALL`, with
marks from 1 byte to 1 GiB. With any mark above 1, 1 MiB came whole in 5 to 11 ms. The very first transfer, which had a mark of 1,
took 71 ms.
