# A queued connection took its listener's later options

**Showed as.** A listener got `SO_LINGER` of 0 after a connection was made. Closing the accepted socket then sent a reset.

**Found by.** A tester of programs, beside a VM.

**Cause.** Options were copied at `accept`, where Linux copies them as the handshake ends.

**Fix.** The accept queue keeps them with each connection.

**Test.** `tests/conformance/net/batches_lose_nothing.c`.
