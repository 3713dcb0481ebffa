# Five Compose keys differed from Docker in silence

**Showed as:** a variable with no value left the image's. `entrypoint: []` dropped the image's command, and so did `command: []`. A config from
`content` had mode 0644, and `/dev/shm` had half of the memory.

**Found by:** testers of images and of the network, and reading Compose's and Docker's source against each key (model-run).

**Cause:** the keys were read by what `docker compose config` prints, which does not show what the engine does with them.

**Fix:** such a variable is removed, the image's command stays, the mode is 0444 and `/dev/shm` has 64 MiB.

**Test:** `test_a_variable_with_no_value_removes_the_images`, `test_an_empty_entrypoint_or_command_leaves_the_images_command` and
`test_configs_and_shared_memory_have_dockers_defaults`.

**Failed tries and cost:** the specification says that `command: []` clears the image's, and the engine's `merge` keeps it. We follow the engine,
which users have been running, and warn. A `restart_policy` with no `condition` keeps the specification's `any`. No engine was run.
