# A folder that was handed on lost files, or kept stale ones

**Showed as:** a service that came after `migrate` lacked the user's own `vendor/`, which a volume of `migrate` had covered. A copy that began again kept a cut-short file of its first try.

**Found by:** a tester of guests and their inputs (model-run).

**Cause:** the taker began empty, and the giver cannot see under its mounts. A copy removed nothing.

**Fix:** such a taker begins with the folder's first contents. Each copy removes what the giver neither has nor hides.

**Test:** tests/e2e/compose/test_whole_copies.py.

**Failed tries and cost:** at first a copy into an empty mount also removed the taker's own `files`, which a tester found.
