# TCP's timers ignored `clock.drift`

**How it showed.** At a drift of 10%, a `connect` that should fail after 7 s failed after 7.7 s of the guest's clock. Keepalive was
off in the same way, so it raced wrongly with a program's own timeouts.

**Found by:** a tester of guests, and a second who followed the lead (model-run).

**Cause.** Connections were given true time. A change of drift then moved their alarms, but not the deadlines behind them.

**Fix.** Connections, and the remains of fragmented datagrams, go by the guest's own time, and only an alarm is set in true time.
TCP's timestamps and round trips therefore drift too, as on Linux.

**Test.** `test_tcps_timers_follow_the_guests_drift`.

**Failed tries and cost.** None. Digests change where a guest that drifts uses TCP.

**Tries at breaking.** By a review of the fix, model-run. `TCP_USER_TIMEOUT`, `SO_LINGER` and the 925 s of retransmissions took the same time, to the
millisecond of the guest's clock, under 300 changes of drift as under none. Lossy transfers under changing drift, kills and pauses gave one digest across six restores.
