# Tests failed, or passed without their fault, when a run ended before it

**How it showed.** A test that kills a host after a checkpoint failed 2 times in 90, since its run takes 0.3 s. Others
crashed at the first checkpoint, before what they are about. `test_resume_after_a_crash_of_everything[1]` failed once on
a loaded machine with no recovery in its summary.

**Cause.** Nothing kept a run from ending while the test was late with its fault.

**Fix.** While the file that `SIMCLOCK_GATE` names exists, no worker passes the instant in it. `simclock.held_at` holds
runs there until the fault has struck. No workload, seed or assertion changed for that. Beside it, globs no longer fail
when a folder is pruned, damage flips a bit that is there, and the test of horizons allows for a call after the last reading.

**Test.** The tests that wait for something were run with 1.5 s of sleep after each wait, on a loaded machine. That found
one more, the mixed run in `test_vm.py`, which now has the gate.

**Failed tries and cost.** A loaded machine slows the runs too, so that search can miss tests that are late only on an
idle one. It also failed the test of commands that start together, since runs are moved after about 2 s. That test
passed 24 of 24 times without the sleeps, and is unchanged. A worker reads the gate only when it reaches a stop.
