# Idle connections without the key shut out those with it

**How it showed.** With 1,100 of them open, an agent closed every new connection.

**Cause.** At its limit it dropped the newest.

**Fix.** It drops the oldest of the address that has most, and lets such connections take at most half of its descriptors.

**Test.** `test_idle_strangers_do_not_shut_out_those_with_the_key`.

**Tries at breaking it.** An agent that may open only 1,024 descriptors served a run beside 1,500 connections, half of them
stopped inside a handshake.
