# A name moved to an address that its guest did not have

**Showed as:** if a `start` cut short a `kill` with `for` and `address`, the guest came back with its old address. At the end of the `for` its name
moved, and nobody could reach it. A `start` with an `address` did the same to a guest that was not off.

**Found by:** a reading of the code for events.

**Cause:** every guest heard of the move at a fixed instant, whether or not its owner booted then.

**Fix:** there is a move at each instant at which the guest may come back. Each worker follows the owner's events, and tells its guests which moves
are void. A `start` that cannot give its address is missed.

**Test:** `test_a_start_that_cuts_a_kill_short_gives_its_address` and `test_a_start_that_boots_nothing_moves_no_name`.

**Failed tries and cost:** refusing every case that only the run decides would have refused an ordinary `start` behind a `when`. A second kill
that outlasts the `for` [was mended later](../records/bug-a-name-moved-while-another-kill-held-its-guest.md).
