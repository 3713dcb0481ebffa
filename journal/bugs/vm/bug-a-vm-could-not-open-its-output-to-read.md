# A VM could not open its output to read as well

**How it showed.** `echo a 1<>/dev/stdout`, or Python's `open("/dev/stdout", "w+b", 0)`, was refused in a VM unless it ran as root. A process guest may do both.

**Found by:** a tester of guests, model-run.

**Cause.** The devices behind standard output and error could only be written.

**Fix.** They may be read, and are at their end, as in a process guest.

**Test.** `test_standard_output_may_be_opened_to_read_as_well`.

**Failed tries and cost.** None.
