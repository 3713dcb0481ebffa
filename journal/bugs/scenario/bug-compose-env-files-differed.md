# Env files gave other values than in Compose

**Showed as:** `COMPOSE_ENV_FILES` and `COMPOSE_DISABLE_ENV_FILE` were ignored, a file that was named again won, and a no-break space stayed in a
value.

**Found by:** a tester of the tools (model-run).

**Cause:** none of the three rules was known to the reader.

**Fix:** it follows compose-go on each.

**Test:** `ComposeEnvFiles` in the scenario's tests.

**Failed tries and cost:** the first version compared tidied paths. `docker compose config` showed that `./a.env` after `a.env` is read again, so
paths are compared as written.
