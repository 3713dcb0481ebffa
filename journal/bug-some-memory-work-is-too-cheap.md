# Some work on memory is too cheap

This is open, and no fix was tried.

**How it shows.** Under `cpu: modelled`:

| Work | Guest | Native | Native, least of eight on a busy machine |
| --- | --- | --- | --- |
| A GiB in scattered copies of 8,192 bytes | 35 ms | 92 ms, for 8,200 bytes | 151 ms; 133 ms for 8,200 bytes |

**Found by:** a review of the fix for [fences and flushes](bug-fences-and-flushes-were-nearly-free.md), and a reading of the manual for limits that excuse a wrong time (both model-run).

**Causes.** Why copies of 8,192 bytes
cost little over half as much as those of 8,200 was not looked into. The longer ones take 63 ms, which is within the stated bound.

**Tests.** `test_underpriced_memory.py`, as expected failures.
