# Hosts that had lacked a file were never tried again, yet counted as stand-ins

**How it showed.** In two ways, and neither changed a result.

- A file was away for a moment, as in an upgrade, and the hosts that looked for it lost their guests for good. When the remaining host crashed, lost the file or ran out of room,
  the run failed, though the others had the file again.
- A file was gone from all of four hosts. The last that could have guests was left out after its third death, waited for, and left out again. That took 20 s by default.
  With `--host-timeout 1m` it was still going after 100 s, and only its 64th loss would have ended it.

**Found by:** a review of the fixes for [a missing file](bug-missing-program-ended-a-recovery.md) and for [one bad host](bug-one-bad-host-used-up-the-tries.md).

**Causes.** Only a new connection gave a host its guests back. And the rule that leaves a host out "if two others remain" counted those that could have no guests.

**Fix.** Before a run fails for want of a host for its guests, it tries the barred hosts again, once each time that it has got further. A host is left out for its workers'
deaths only if another can take the guests.

**Tests.** `test_a_host_whose_file_is_back_gets_guests_if_it_is_needed` and `test_a_file_that_is_gone_from_every_host_ends_the_run_without_a_wait`.

**Cost and rest.** A file that is gone everywhere costs up to two recoveries for each host before the run fails. A run that can do without such hosts stays on the others, and is
slower, until a `resume`. Trying them at every recovery would cost a host that really differs a second recovery each time.

**Tries at breaking:** three hosts and a spare, where eight times in a run the workers were killed and the right file was left on a new random choice of hosts.
All four such runs completed with the right digest. On a lone host, a file that was gone or changed failed the run at once, and was named.
