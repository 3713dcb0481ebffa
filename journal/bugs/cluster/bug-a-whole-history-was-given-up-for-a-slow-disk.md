# A whole history was given up for a slow disk

**Found by** a tester of histories, who read the change that lets a deputy pass over a broken history. No release had it.

**How it showed.** One disk of three was rolled back, and went on with a host that had been away. The third host returned with 60 s saved, but its disk hung for 9 s as it first read a log. The hosts set its history aside. `collect` then gave 7.6 s, with status 0.

**Cause.** A read that got no answer counted as a lost log. The host still counted as having answered, since it had listed its files.

**Fix.** A history that has saved more has lost a log only if each host that lists it answers that its copy is not whole.

**Test.** `OldDisks.ALongerHistoryIsNotGivenUpForALogThatItsHostWasSlowToRead`.

**Cost.** If the log really is damaged and its host also stalls, that try goes on from the broken history.
