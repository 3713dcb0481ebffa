# A study gave runs one copy, or stopped, when hosts came and went

**How it showed.** With agents restarted in turn, runs were started on one host. One full disk, one pause or one invalid
combination stopped all further runs. Two of three hosts could not resume a study, spares got no runs, a moved study
retried without end, and distant booked hosts made it spin and ignore Ctrl-C.

**Cause.** A host was shunned for 20 s and not asked again, any number of hosts would do, every refusal was final for
the whole study, and choosing hosts was a loop with no end.

**Fix.** `StudyHosts` keeps asking after hosts that are down. A run needs three hosts, or two after 10 s and with a
warning, and never starts on one. A refusal rests the hosts that it names, and the run is tried again a bounded number
of times; a final one costs only that run. Each pass makes at most two bookings, and asks all hosts at once whether they
are busy. A resumed run is told where its cluster file is.
A study whose runs each need all hosts tries again every second, 15 times, and then stops.

**Tests.** `test_study_hosts.py`, and `test_a_combination_that_is_no_scenario_stops_no_other`.

**Cost.** A study waits up to 10 s for a third host, and 60 s for a second.

**Tries at breaking it.** A host that fell silent as a run started cost no run. With one host left, and with one away
from a study that needs all, the study stopped as documented, and `resume` finished it. All three are tests in
`test_study_hosts.py`.
