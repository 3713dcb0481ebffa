# A stuck client with a `stop` was overlooked, and a helper was not

**Showed as:** `min` of the clients' throughput passed although one was stuck, and so did a hung audit with `expect: warn`. Yet a `count` of retries failed with one retry and passed with two, if each client had a helper.

**Found by:** a tester of verdicts (model-run).

**Cause:** peers were whole guests, only a finished `run` made them clients, and a count was treated as a number.

**Fix:** peers are the same process of a group or of an `exec` event. A stopped one owes a number, but its silence answers a count, an assertion or a command.

**Test:** `test_a_stopped_client_owes_a_number_but_no_complaint` and the three after it.

**Failed tries and cost:** a silent client that catches an event's `SIGQUIT` and later exits with 0 still counts as cut short. A JVM goes on after that signal and nginx leaves, and nothing outside tells them apart.
