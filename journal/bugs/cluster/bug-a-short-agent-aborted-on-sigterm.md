# An agent that was short of threads aborted on SIGTERM, and did not say what it lacked

**Found by:** a developer, with a preloaded library that fails an agent's calls for threads or descriptors from the Nth on. About 600 runs covered attached and detached runs, drains, `files` and `collect`, with shortages that passed and that lasted.

**Showed as:** `SIGTERM` ended such an agent with `SIGABRT`. A command was told only "Resource temporarily unavailable" or "the connection was closed". No run had a wrong digest, no lack of descriptors ended an agent that had started, and no command called a file lost without naming the hosts that it could not use.

**Cause:** the drain's thread was started outside any handler. A call that got no thread was dropped, and two threads were started only after the host had said that it had joined. By reading, a caretaker whose thread could not start also took itself to be watching, so that host would never have taken a detached run over.

**Fix:** the drain does without its second thread. An inquiry is answered with the cause, a session's threads start before the join is answered, and the message names threads. A caretaker tries again at the next call.

**Test:** `cluster/test_short_agents.py`. None shows the caretaker's part.

**Cost:** none.
