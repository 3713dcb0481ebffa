# Over 2 GiB of output between two cuts aborted the worker

**How it showed.** 24 guests that printed 100 MiB each ended in "a segment grew too large".

**Cause.** A worker looked at the size of its records only every 16 rounds, and a round can hold any amount.

**Fix.** It looks after every 4 MiB of output, packets or grants.

**Test.** `test_output_of_one_round_is_cut_into_segments`.

**Cost.** None.

**Tries at breaking it.** One guest wrote 800 MiB in a call, three times. All 2,400 MiB were saved.
