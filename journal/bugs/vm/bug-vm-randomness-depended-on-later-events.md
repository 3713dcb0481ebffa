# A VM's random bytes depended on later events

**Showed as:** adding an event at 80 s changed what `/dev/urandom` gave at 0 s.

**Cause:** init's plan held the whole guest, events included, so they changed its size and with that the course of the
boot.

**Fix:** the plan holds only what init uses.

**Test:** `test_random_bytes_do_not_depend_on_later_events`. **Cost:** none.

**Tries at breaking it:** a longer `duration`, and a later signal, kill, change of disk or step of the clock, left
random bytes, mappings and uptime the same.
