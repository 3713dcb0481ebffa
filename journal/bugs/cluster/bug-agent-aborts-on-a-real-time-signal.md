# An agent aborted when a real-time signal killed its worker

`sigabbrev_np` gives null for such a signal, and the agent formatted that. It gives the number instead. The other three callers
already checked. Test: `test_an_agent_outlives_a_worker_that_a_real_time_signal_kills`.

**Tries at breaking it.** Signals 32, 33, 34 and 64 each cost one recovery and no host, and left the digest as it was.
