# A half-cached read gave only an error

**Showed as:** under `disk.errors`, `read`, `sendfile` and `splice` gave `EIO` although their first pages were cached. `RWF_NOWAIT` gave `EAGAIN` likewise.

**Found by:** testers of programs and of guests (model-run).

**Cause:** a call waited for all of its pages, and failed with any of them.

**Fix:** after a failure it takes what lies before the first missing page.

**Test:** `files/test_calls_at_the_disk.py`.

**Failed tries and cost:** none.
