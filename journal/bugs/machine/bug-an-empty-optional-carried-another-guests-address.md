# An empty optional carried another guest's address

**Showed as:** on Debian 13, 47 conformance tests failed because a guest's arena held an address in another guest's arena. It took GCC 14 and link-time optimisation, and without the latter none failed.

**Cause:** all 47 were one word, at one offset of `GuestLoop`: the value of `Services::giver_`, an empty `std::optional`. A function returned it in two registers, and GCC 14 stored both.
The first register still had an address from making the guest before. Nothing ever read it, so no result was wrong. But it was a real address, and it went into checkpoints.

**A wrong guess:** stale bytes in padding, from the arena's own reuse.

**Fix:** the three optionals are assigned only if they have a value. The scan is as strict as before.

**Not taken:** `-ftrivial-auto-var-init=zero` would clear stack temporaries everywhere, but not registers, and every call of a guest would pay for it.
