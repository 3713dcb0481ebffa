# A Shadow program with a name of 244 bytes fails its run at the end (open)

**How it showed.** The run reached its end, and failed with `cannot link ...: File name too long`. So did `collect`, and `hosts/NAME` stayed empty.

**Found by:** a tester of [the fix for folders that are set aside](bug-collect-set-a-folder-aside-again.md), model-run. It is older than that fix.

**Cause.** `NAME.1000.stdout` is then longer than a file's name may be, and nothing checks that before the run.

**Fix.** None was tried.

**Test.** `test_a_shadow_program_with_a_long_name_is_laid_out_or_refused` passes for 243 bytes, and is expected to fail for 244.
