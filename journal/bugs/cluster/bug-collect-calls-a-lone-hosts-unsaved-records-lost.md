# `collect` calls a lone host's unsaved records lost

This is open. The storm's seed 752897 showed it on the code that first merged old logs, and a model diagnosed it from the seed's log. No fix has been tried.

**Shows as:** two hosts cannot reach each other, and `host0` goes on alone. A `resume` then has `host1` accept the ledger that votes it out, which shows 1.5 s and calls 0.7 s saved.
With `host0` lost, `collect` gets those 0.7 s from `host1`. But it fails, and says that records were saved until 1.5 s. Nothing saved is lost.

**Cause:** `gather_saved` holds what it has gathered against the ledger's `shown_until`. That is right for a run that has only ever had one host, but here the rest was never saved.

**The fix to try:** if the ledger's only member does not answer, hold the records against `saved_until`, and report the rest as a warning that names that host.

## The count of seeds

About 53,000 new seeds from 700000 ran over a dozen builds, as the code changed. Besides this one, two failed, and both are mended: 740366, and 729143, in which a run could not be resumed after its hosts fell silent while its final files were fetched.
