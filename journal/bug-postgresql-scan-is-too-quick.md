# PostgreSQL's scan is more than 1.7 times too quick

**This is open.** A sum over 100,000 rows takes 3.8 ms natively and under 2.2 ms in a guest, so `benchmarks/accuracy/servers.py` fails its bound.

**Cause.** Not established. The model charges nothing for the bandwidth of a scan, and the native figure is from a shared machine.

**Tries.** Charging for first writes to shared memory did not bring it within the bound. No price was bent to fit this one row.

**Test.** `test_postgresql_scans_within_the_stated_bound_of_its_native_time` is an expected failure.
