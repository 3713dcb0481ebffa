# A VM that ran out of memory stopped the clock

**Showed as:** a leak made the run fail as stuck.

**Cause:** Linux kills for memory only when it can reclaim nothing. It could always drop a program's code, and reading
that again from the host cost no time.

**Fix:** the last 32nd of memory, up to 16 MiB, is not reclaimed from the page cache, so the killer runs. A host's page
that is read again soon after it was dropped costs 4 µs, so a larger working set that thrashes moves the clock.

**Test:** `test_a_program_that_leaks_is_killed`. **Cost:** programs can have up to 3% less of `memory`.

**Tries at breaking it:** in 64 MiB, a program held 36 to 52 MB while it started Python. Up to 46 MB both ended, and
from 48 MB it was killed. The clock never stopped.
