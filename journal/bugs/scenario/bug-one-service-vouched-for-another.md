# One service vouched for another

**Showed as:** a `count` without `from` passed although events had ended all its clients with `expect: warn`, if a set-up had finished. So did any check without `from` that had heard one service, while another had crashed in silence.
The other way round, a check failed that named a silent server with `warn`, or whose only server was killed.

**Found by:** testers of verdicts, and by reading the rules (model-run).

**Cause:** nothing said which of such processes were servers, and the rules guessed from the other guests.

**Fix:** [each process gets a part](../../decisions/verdict/who-is-a-witness.md), and guests note that they serve.

**Test:** tests/e2e/studies/test_witnesses.py, and `test_a_finished_set_up_does_not_vouch_for_killed_clients`.

**Failed tries and cost:** a silent service that answers nobody, and that no client depends on, now needs `expect: running` or `any` if it is killed for good.
Records of 0.11.0 have no such note, so `collect` keeps their verdicts.
