# `profile` counted a function as its caller

**Showed as.** A function with no loop had no weight if it was called through a pointer. After a tail call, its weight went to the function that had jumped to it.

**Found by:** a review of the known issues.

**Cause.** A thread stops only after a return, and the function was guessed from the bytes of the call.

**Fix.** Each translated return notes where it is, and the guessing is gone.

**Test.** `results/test_profile_of_callbacks.py`.

**Failed tries and cost.** None failed. A return has one more store, in every run. Its cost was not measured.
