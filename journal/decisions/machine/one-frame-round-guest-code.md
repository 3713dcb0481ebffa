# No call or return of ours lies between a guest's loop and its code

## Problem
A Go echo server makes eight system calls for a request, and our own code was 62% of its time, with no function over 4%. But in each function from `GuestLoop::advance`
down to the switch, one of the hottest instructions was the one after the call. In translated code, 15% of the samples followed a load with which a return's landing starts.

The CPU predicts returns from one stack. A guest leaves by a jump, some calls deep. Each of our returns then took one of its entries, and each of our calls back
left it one of ours. So all of both were mispredicted, at every system call.

## Options
Turning our returns into jumps would mend only our half. The path has to make no call at all. Link-time optimisation by itself left three: `run_guest_code`, `run_metered` and the
switch. Those on the path are now marked to be inlined when the worker is linked, and the switch is entered and left by jumps.

Two small things went in with it, and were not timed apart. The switch sets the status flags by `sahf` and an addition, where `popfq` had 0.5% of the samples. And the end of a
call copies a blank state, where `rep stos` had 0.8%.

| User CPU seconds, with the builds sharing a core | Before | After |
| --- | --- | --- |
| 38 Go guests | 5.57 | 5.16 |
| The same, while `std::visit` still made one call | | 5.30 |
| `examples/corvid/small.yaml`, for 8 s | 3.88 | 3.68 |
| corvid-store, two hot groups | 4.41 | 4.33 |

The digests are equal. `cpu: free` still has one call on the path. Still in the switch are `xgetbv`, at 2% of the Go guests' time, and two `wrfsbase`, at 2% together.
