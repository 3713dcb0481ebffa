# `cpu: measured` charged twice for a first touch

**How it showed.** Storing to each page of a new private mapping took a guest 3,500 ns a page, and Linux 2,050.

**Found by:** a tester of the prices, who ran it as the control for [`/dev/shm`](bug-measured-charged-for-traps.md).

**Cause.** The host's fault was in the burst's time, and the count that found the page then charged `page_touched` too.

**Fix.** The host's faults within bursts are counted, and that many found pages are free. Pages that a call's copy touched still pay the price,
since no burst held their faults. It now takes 1,600 to 2,200 ns.

**Test.** `test_a_first_touch_is_charged_by_its_price_only_if_no_burst_held_it`.

**Cost.** Two more host calls for each measured burst. A fault on a file's page can excuse a page that a call touches before the next count.

**Tries at breaking:** by a review of the fix, model-run. First touches took 1,600 to 1,750 ns a page, for 3,670 before. Stores after a fork, to
shared memory and to a mapped file were within about a quarter of what they had been.
