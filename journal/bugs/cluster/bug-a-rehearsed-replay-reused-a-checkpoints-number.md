# A replay that was rehearsed gave two checkpoints one number

**How it showed.** In one of 48 seeded schedules with one fault after another, the fake workers were given a checkpoint's number twice. Real ones
mark packets in flight by that number, so a checkpoint could have had the wrong ones.

**Cause.** A rehearsal noted how many checkpoints had been ordered. The silent host then answered a hold, which let another be ordered, and failed
before the rehearsal was called off. The next epoch counted on from the old note.

**Fix.** Such a rehearsal no longer suits, and the replay begins afresh.

**Test.** `Replays.NumberCheckpointsOnFromOneThatWasOrderedDuringTheirRehearsal`.
