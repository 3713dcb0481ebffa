# Mistyped quantities were read as others

**Showed as:** `100ms...5s` ended at 0.5 s, `0.1..20%` began at 10%, and netem's `100ms 10ms` was 110 ms.

**Found by:** a tester of the tools (model-run).

**Cause:** three places split a range at its first two dots, and a time was the sum of any parts.

**Fix:** `split_range` refuses more dots, and a unit at one end only. A time's units must fall, and a space may follow only minutes or more.

**Test:** `test_a_mistyped_quantity_is_refused`.

**Failed tries and cost:** falling units alone would let `1ms 100us` through. `1s 500ms` must now be written `1s500ms`.
