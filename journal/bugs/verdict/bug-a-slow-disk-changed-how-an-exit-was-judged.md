# A slow disk changed how an exit was judged

**Showed as:** a server's own abort passed if a `crash`, a `kill` or the run's end came while one of its threads waited for the disk. An exit that `restart` or an event's signal excuses failed the run for the same reason.

**Found by:** a tester of guests (model-run).

**Cause:** `Services` judged a process when it had gone, by the events and the time as they stood then.

**Fix:** both kernels tell when a process is bound to exit. `Services::on_death` then decides its cause and whether it restarts. The exit, a power loss or the run's end only carries that out.

**Test:** `verdict/test_slow_endings.py`, in both kinds of guest.

**Cost:** none found.
