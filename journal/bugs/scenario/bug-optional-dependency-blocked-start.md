# A dependency with `required: false` held up its service

**Showed as:** if it exited with 1, the service never started. If it stayed unhealthy, the run failed.

**Found by:** a tester of images (model-run).

**Cause:** `required` was used only for a service that is absent.

**Fix:** `after` has the conditions `ended` and `checked`, which a failure meets too. A service that fails hands on what it has written. If only such
services wait for its health, it has Docker's three `retries`.

**Test:** `test_a_service_waits_for_an_optional_one_and_starts_though_that_fails`.

**Failed tries and cost:** none.
