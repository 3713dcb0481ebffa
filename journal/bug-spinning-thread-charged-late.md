# A spinning thread was charged late or never

**How it showed.** A CPU timer of 1.1 s fired after 2.14 s, and a child that spun for 4 s had used 3.

**Cause.** A skipped loop was charged only when its rest ended, and rests double.

**Fix.** Resting threads are charged their core's idle time before every step and event. Several on one core share it to the
nanosecond, so that the number of steps does not show.

**Test.** `tests/conformance/time/spinning_is_charged_at_once.c`.

**Cost.** None measured.
