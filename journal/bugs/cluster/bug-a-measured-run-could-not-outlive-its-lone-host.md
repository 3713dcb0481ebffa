# A measured run could not outlive a host that went on alone

**Found by** a tester of histories, and again by a tester of archives.

**How it showed.** Two hosts were cut off from each other, and one went on alone. The run was resumed, and that host was lost. `resume --as-new-run` said that both copies of a log were gone.

**Cause.** The `resume` had the other host accept the lone one's ledger, as a witness. That host still had the last saved checkpoint, but no ledger named it.

**Fix.** If the unsaved logs are not to be had, the new run's seed is cut back as `collect` does. It takes the checkpoint from which the lone host went on, and only from the epoch that led there.

**Test.** `Saving.ANewRunThatDoesNotRepeatGoesOnFromTheHostThatALoneOneLeftBehind`. On real agents, three runs kept the saved output, and their pings were numbered without a gap.

**Cost.** A folder that has shown the lone host's records is still refused, so the new run needs another.
