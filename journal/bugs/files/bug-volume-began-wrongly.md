# A volume began with the wrong files

**Showed as:** inside a bound folder it had the host's files, so `/app/node_modules` was empty. Mounted read-only by two services, it differed between
them. A service that prepared it did not see a later image's files. `read_only` covered an image's `VOLUME`, and `name: v` made a volume the same as
the one with the key `v`.

**Found by:** a tester of images (model-run).

**Cause:** each service's mounts were translated alone, and a volume meant "what is there".

**Fix:** mounts are [planned for the whole project](../../decisions/scenario/services-as-containers.md#volumes), and one can begin as any image's folder.

**Test:** the first three tests of `test_mounts_of_a_project.py`, in both kinds of guest, and
`test_volumes_are_one_only_if_docker_gives_them_one_name`.

**Failed tries and cost:** none.
