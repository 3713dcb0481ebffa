# A swap with a drained host lost an address

**Found by:** a checker of histories, in its trials 91002 and 92018.

**Showed as:** a sound host stayed `lost` with no address. In the other trial, `resume` failed for good with "no majority of the run's 2 hosts without host0".

**Cause:** neither trial failed again in four reruns each, since a seed does not fix their timing. Reading found four ways to these symptoms, each after a host has swapped addresses with a drained one:

- A running coordinator refused the drained disk, and never called that disk's own address.
- A takeover gave the drained disk the address at which it answered, which left the other host with none.
- `hosts add` of the drained disk did the same.
- `resume` and `collect` looked at drained hosts' addresses only for a deputy.

**Fix:** whoever meets a drained disk in another host's place looks for that host at the drained disk's address. `hosts add` trades the two addresses, and a survey lets no drained disk take the address of a host that it has not found.

**Test:** the three tests of `SwappedAddresses`. One gives the second trial's very message without the fix.

**Cost:** a command calls the drained hosts if it has seen a swap.
