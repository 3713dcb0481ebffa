# An ended run that was freed could not regain its copies

**Found by** a tester of the operator's tools.

**How it showed.** A host's disk was replaced after the end. The manual's remedy, `resume NEW`, was refused for the lack of the freed records, and `resume` in an archive only audited it.

**Cause.** Only a coordinator makes copies, and `resume` began none in a folder whose run had ended.

**Fix.** `resume ARCHIVE --cluster FILE` coordinates the ended run from a folder aside, which keeps no results, and then collects. So no failure of it reaches the run's summary.

**Not taken.** Letting `resume NEW` do it, which would succeed and leave a folder without results.

**Test.** `Age.AResumeInAnArchiveMakesTheCopiesOfAnEndedRunAgain`.

**Cost.** With `--cluster`, that command now needs a majority of the hosts. Without the flag it needs none, as before.
