# Guests' files got other names in the results, by placement

**Showed as.** Three guests each made `db0` to `db3`. The results had the third's as `db0~2` to `db3~2`, with no warning. Guests on different workers kept their names, under the same digest.

**Found by:** a tester of the fixes to guests, who compared the results of one host with those of three.

**Cause.** The names that were taken were kept as hashes of their paths, with the guest's number as the seed. XXH3 adds its seed to a short input almost unmixed, so a small change of seed cancels a small change of path.
The table of answers about the host's files had the kind of question as its seed. So a look-up of `/usp-lib` and then a listing of `/usr/lib` killed the worker.

**Fix.** Both seeds are mixed first. Neither hash is stored, so no format changes.

**Test.** `results/test_short_names.py`.

**Failed tries and cost.** `Random` hashes a name under the run's seed in the same way. We looked for guests with equal bytes from `/dev/urandom` under neighbouring seeds, found none in either kind, and left it.
