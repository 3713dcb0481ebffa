# A VM's long `rep` string held off signals

**Showed as:** a handler ran 1,563 µs late during a `memset` of 128 MiB, which took 1.8 ms where a process guest takes 6.7 ms.

**Found by:** a tester of [the prices of a VM's misses](bug-vm-misses-and-copies-were-free.md).

**Cause:** the string ran in one go, and all of it at the price of cached bytes.

**Fix:** it runs in pieces of 256 KiB, with a stop after each, and all but its last 16 MiB cost four times as much. The pieces are counted from its
end, so they do not depend on how far the host's CPU had come at a fault. The handler is now 8 µs late, and the fill takes 6.4 ms.

**Test:** `test_a_long_string_lets_signals_in_and_goes_at_the_speed_of_memory`.

**Still open:** shorter strings do not pay for where their data is, so 128 MiB copied in pieces of 16 KiB takes 1.8 ms against 8.8.
`test_a_vm_pays_for_strings_whose_data_is_in_memory` is expected to fail. Strings that compare, and those with 32-bit addresses, still run in one go.

**Failed tries and cost:** none failed. Each piece costs a stop.

**Tries at breaking:** by a review of the fix, model-run. Three threads ran 450 random strings of every width, in both directions, overlapping, and with
lengths at the edges of pieces. Pages were missing or protected on the way, and a timer's handler had a long string of its own. Registers, flags and
memory were as on Linux, with one digest in two runs.
