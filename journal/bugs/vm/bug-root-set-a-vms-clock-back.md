# Root set a VM's clock back

**Showed as:** `clock_settime` took `CLOCK_REALTIME` 100 s back, against the first promise. There was no warning, and `verify` passed.

**Cause:** a VM is Linux, and root has `CAP_SYS_TIME`. Only process guests refused.

**Options:**

- Refuse only steps back. That leaves leap seconds, the TAI offset and the warp of the first time zone, each by a route of its own. And the next boot takes back a step forward or a slew.
- Drop the capability from the programs' bounding set. That needs no patch, but a core dump's helper gets all capabilities from the kernel, and `/proc/PID/status` would differ from a process guest's.
- Refuse in `capable()`, through which every route goes, unless init asks. This was chosen. It is one line, and the kernel tells the worker, which warns as for a process guest.

Time namespaces need a vDSO that User-mode Linux lacks, so they are not built.

**Test:** `test_root_cannot_set_a_clock_but_an_event_can` tries ten routes in both kinds of guest.
