# A VM's long `rep` string held off signals

**Showed as:** a handler ran 1,563 µs late during a `memset` of 128 MiB, which took 1.8 ms where a process guest takes 6.7 ms.

**Found by:** a tester of [the prices of a VM's misses](bug-vm-misses-and-copies-were-free.md).

**Cause:** the string ran in one go, and all of it at the price of cached bytes.

**Fix:** it runs in pieces of 256 KiB, with a stop after each, and all but its last 16 MiB cost four times as much. The pieces are counted from its
end, so they do not depend on how far the host's CPU had come at a fault. The handler is now 8 µs late, and the fill takes 6.4 ms.

**Test:** `test_a_long_string_lets_signals_in_and_goes_at_the_speed_of_memory`.

**Second fix:** shorter strings did not pay for where their data was, so 128 MiB copied in pieces of 16 KiB took 1.8 ms against 8.8. A piece of 4 KiB or more now
notes its addresses and stops, and the worker prices it with a process guest's `StringModel`: `test_a_vm_pays_for_strings_whose_data_is_in_memory`.
The fill in the first test now pays for its memory too, so that test compares it with a process guest's. Each such string costs a stop.

**Third fix:** strings that compare or search ran in one go, and what they had done before a page fault was free. They now run in pieces of 16,384 elements, and pay at a
fault: `test_a_signal_interrupts_a_vms_long_search`, and `test_long_searches_end_as_they_do_in_place` for their registers and flags.

**Fourth fix:** strings with 32-bit addresses ran in one go. They are now cut like the rest, by the count in `ecx`: `test_a_long_string_with_32_bit_addresses_lets_signals_in`.

**Failed tries and cost:** none failed. Each piece costs a stop.

**Tries at breaking:** by a review of the fix, model-run. Three threads ran 450 random strings of every width, in both directions, overlapping, and with
lengths at the edges of pieces. Pages were missing or protected on the way, and a timer's handler had a long string of its own. Registers, flags and
memory were as on Linux, with one digest in two runs.

By a tester of the fix for 32-bit addresses, model-run: 250 such strings of ten kinds ran in both directions, with junk in the registers' upper halves, protected pages and
a timer's signals. Registers, flags and memory were as on Linux.
