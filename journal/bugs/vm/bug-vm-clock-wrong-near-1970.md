# A VM's clock was 100 s ahead near 1970

**Cause:** Linux's wall clock cannot be earlier than its uptime, which is 100 s at the start of a run. An earlier time
was silently raised.

**Fix:** such a scenario is refused, as is one past what Linux can be set to.

**Not chosen:** taking Linux's checks out. From reading its timers, a negative offset between the clocks would overflow
for a far deadline; that was not tried.

**Test:** `Guests.VirtualMachinesRefuseWhatTheyCannotHonour`. **Cost:** a VM needs an `epoch` of 1970-01-01T00:01:40Z or
later.

**Tries at breaking it:** the earliest allowed `epoch` reads right. A step back, a step with a `for` and a step of 40
years are all refused.
