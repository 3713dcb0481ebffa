# A large copy cost less for each byte than one within the first cache

**How it showed.** Copying 1 GiB took a guest 14 ms in pieces of 16 KiB, and 5 ms in pieces of 128 MiB. Natively, on a busy
machine, it took 15 and 116 ms; filling took 10 and 60 ms.

**Cause.** A large `memcpy` uses non-temporal stores, which were priced as any other, and its loads are foreseen by the
model's prefetcher. Nothing stood for the bandwidth of memory. A `rep` string had one price at any length.

**Fix.** Non-temporal stores, and a string's bytes beyond 16 MiB, cost a quarter of a cycle a byte: 56 ms a GiB.

**Test.** `test_large_copies.py`.

**Cost.** One price serves all sizes, and a `memcpy` of 128 MiB is still twice too cheap. Ordinary loops pay nothing for
bandwidth. The C library copies 1 to 8 MiB with one, and that takes 4 to 5 ms a GiB for a native 24 to 37.

**Tries at breaking it.** **Open:** a copy of 4 MiB costs no more for each byte than a small one, and
`test_a_byte_of_a_copy_past_the_second_cache_costs_more_than_of_a_small_one` is expected to fail. No fix was tried.
