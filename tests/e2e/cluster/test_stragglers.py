"""Guests move off a host that holds the run back, and nothing that they see changes."""

import signal
import time

from support.harness import signal_family, wait_for

SITES = 6
SCENARIO = {
    "duration": "10s",
    "network": {
        "routers": {"hub": {}, "site": {"count": SITES}},
        "links": [{"count": SITES, "between": ["site{{index}}", "hub"], "latency": "2ms"}],
    },
    "guests": {
        "db": {
            "count": SITES,
            "at": "site{{index}}",
            "run": "redis-server --save '' --protected-mode no",
            "expect": "running",
        },
        "load": {
            "count": SITES,
            "at": "site{{index}}",
            "run": [{"command": "redis-benchmark -h db{{(index + 1) % count}} -t incr -c 40 -l -q", "start": "100ms"}],
            "expect": "running",
        },
    },
}


def test_guests_leave_a_host_that_is_mostly_stopped(simclock):
    plain = simclock.run(SCENARIO, hosts=1)
    slowed = simclock.start(SCENARIO, hosts=3, cores=1)
    wait_for(lambda: any(line["virtual_ns"] > 200_000_000 for line in slowed.progress), "the load to start")
    victim = slowed.hosts[1]
    # The run then goes at this loop's pace, however fast the machine is.
    while "guests are being moved" not in slowed.said:
        assert slowed.status is None, "the run ended with no move"
        for number, pause in ((signal.SIGSTOP, 0.2), (signal.SIGCONT, 0.01)):
            signal_family(victim["pid"], number)
            time.sleep(pause)
    wait_for(lambda: slowed.hosts[1]["guests"] < victim["guests"], "the host to be relieved")
    slowed.wait()
    assert slowed.summary["recoveries"] == []
    assert slowed.digest == plain.digest
    slowed.verify()
