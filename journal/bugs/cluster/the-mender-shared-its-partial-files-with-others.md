# The mender shared its partial files with others

**Found by** a tester of the mender, before any release had it, on real agents whose rests were cut to 2 s.

**How it showed.** One rack's copies of an ended run were removed. Both of its agents began to fetch them, logged
`cannot rename: No such file or directory`, and gave the run up until their next round, which is a day later.

**The cause.** The mender fetched into `NAME.partial`. Any survey of an idle host removes such files as leftovers, and
agents that start together survey each other at just that time. A coordinator's copier uses the same name too. A mender
that had waited for a silent host could then put its own empty file in the place of the copier's, which renamed that
and counted it as a copy. The two were seen to work on one file, but only a unit test has shown that false copy.

**The fix.** The mender fetches into `NAME.mending`, which nothing else touches, and removes what a crash has left of it.

**The tests.** `Mending.ASurveyOfTheHostDoesNotSpoilAFetch` and
`FileStoreTest.AMendingThatGivesWayLeavesAnotherFetchOfTheFileAlone`.

**The cost.** If an agent is killed in a fetch, that partial file stays until its next round.
