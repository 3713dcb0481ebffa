# A starved host was lost before the killed one

**Showed as:** `test_fio_on_moosefs_loses_nothing_when_a_server_does_and_then_a_host` failed once in 20 rounds, at a load of 130 on 32 cores.

**Cause:** the machine gave an agent no turn for over the test's `--host-timeout` of 2 s, and the coordinator's own lines of progress had gaps of 1.5 s. The run rightly took that host for lost, recovered, and kept its digest.
But `check_crash_changes_nothing`, which 59 files of tests use, took the first recovery for the one that it had caused, and found that it had resumed too early.

**Fix:** it looks at the last recovery, as do two tests of VMs that did the same. With one recovery that is the same check, and the digest and the files are compared as before.

**Not taken:** a longer timeout. Several rare paths wait for a multiple of it, and could then outlast a test's patience.
