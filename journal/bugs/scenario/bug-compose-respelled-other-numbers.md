# Large unquoted numbers differed from Compose's

**Showed as:** `1e6` and `0b11` under `environment`, and an octal escape in an env file, reached the program as written.

**Found by:** a tester of guests and their inputs (model-run).

**Cause:** only small decimal, octal and hexadecimal numbers were respelled.

**Fix:** they follow docker-compose 5.5.1, which was run on each.

**Test:** `test_large_and_binary_numbers`.

**Failed tries and cost:** an unquoted date stays as written. That version prints it as a Go time, with `00:00:00 +0000 UTC`, which the specification does not ask for.
