# A slow uplink made sound hosts unfit

**Found by:** a tester of limits.

**Showed as:** with 2 MB of scenario behind 2 Mbit/s, every host was refused with "no answer in 5 s".

**Cause:** `await_socket` took the time in which its own queue drained for the peer's silence. Linux calls a socket writable only once a third of its buffer has drained.

**Fix:** the wait begins again whenever more bytes are acknowledged, and an agent reassures its caller as it reads. See [the decision](../../decisions/cluster/slow-is-not-silent.md).

**Test:** `Slowness.OfTheCommandsUplinkMakesNoHostUnfit`.

**Cost:** one `ioctl` for each wait. A paused host is noticed up to 100 ms later.
