# Shadow's layout lacked a large output

**Showed as:** `hosts/NAME/` had no file for a process whose output took the guests' files past 1 GiB. The warning advised `keep`, which a Shadow configuration cannot have.

**Found by:** a tester of connectors, on 0.15.0.

**Cause:** Shadow's hosts had the default `keep`, and the output of a host's later processes is an ordinary file of the guest.

**Fix:** they keep all files, as Shadow does.

**Test:** `test_the_layout_has_an_output_of_over_a_gibibyte`.

**Cost:** the results of a large Shadow experiment take as much room as Shadow's own would.
