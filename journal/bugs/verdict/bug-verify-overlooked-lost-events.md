# `verify` overlooked lost events

**Found by** the author of the audit of cues, by reading.

**How it showed.** `verify` passed although a `when` event was lost, if that was a `corrupt`, an `exec` in a guest with any `pause`, an event of a link, or one in the last 200 ms. One event of a cue also vouched for the others.

**Cause.** The audit looked only for outcomes, by cue, and excused whatever might have none.

**Fix.** Each event is looked for by its own place, and a `corrupt` counts once it has begun. The last 200 ms are excused only in a run that did not complete. An `exec` must be noted if its guest then had 200 ms without a pause. If the network had such an event, the packets are sent through it again, and each must meet its recorded fate.

**Test.** `Audit.FailsOnAnyLostEventThatWouldHaveLeftATrace` and `Audit.FailsIfAPacketHasNotMetTheLinksEvent`.

**Cost.** `verify` of a run with such a network event takes as long as `trace --format hops`. With `trace: off` there is nothing to replay.
