"""Many TCP senders burst at one sink together, again and again."""

import contextlib
import re
import time
from pathlib import Path

from support.harness import BUILD, family_of

FLOW = str(BUILD / "benchmarks" / "flow")
SENDERS = 24
BURST_BYTES = 1_000_000


def scenario(bursts, period_ms=500):
    """The bystanders share both routers with the incast, and whichever workers and hosts, but no full queue."""

    def sending(sink, size, count, every_ms):
        return [{"command": [FLOW, "send", sink, str(size), str(count), str(every_ms)], "start": "100ms"}]

    sink = {"run": [FLOW, "sink"], "expect": "running"}
    guests = {
        "sender": {"count": SENDERS, "at": "near", "run": sending("sink", BURST_BYTES, bursts, period_ms)},
        "sink": {"at": "far", **sink},
        "bystander": {"at": "far", "run": sending("friend", 20_000, 200, 5)},
        "friend": {"at": "aside", **sink},
    }
    links = [
        {"between": ["near", "far"], "bandwidth": "100Gbps", "latency": "1ms"},
        {"between": ["far", "aside"], "bandwidth": "10Gbps", "latency": "1ms"},
    ]
    return {"duration": "1h", "network": {"routers": ["near", "far", "aside"], "links": links}, "guests": guests}


def times_of(run, guest):
    return [(row["sent_ns"], row["arrival_ns"]) for row in run.trace(guest) if row["fate"] == "delivered"]


def test_a_bystander_keeps_its_timing_to_the_nanosecond(simclock):
    calm = simclock.run(scenario(bursts=0))
    stormy = simclock.run(scenario(bursts=3), hosts=2)
    assert stormy.summary["packets"]["dropped"] > 1000
    assert stormy.summary["lateness_ns"]["max"] == 0
    assert len(calm.stdout("bystander").split()) == 200
    assert stormy.stdout("bystander") == calm.stdout("bystander")
    assert times_of(stormy, "friend") == times_of(calm, "friend")


def peak_worker_bytes(run):
    peaks = {}
    while run.status is None:
        for pid in family_of(run.process.pid):
            with contextlib.suppress(OSError):
                status = Path(f"/proc/{pid}/status").read_text()
                if found := re.search(r"simclock-worker.*VmHWM:\s*(\d+)", status, re.DOTALL):
                    peaks[pid] = int(found[1]) * 1024
        time.sleep(0.01)
    run.wait()
    return sum(peaks.values())


def test_memory_does_not_grow_from_burst_to_burst(simclock):
    few, many = (peak_worker_bytes(simclock.start(scenario(bursts))) for bursts in (6, 36))
    assert few > 0
    assert many - few < SENDERS * BURST_BYTES, "thirty more bursts may not cost as much as one"


def test_a_crash_among_the_bursts_changes_nothing(simclock):
    """Checkpoints come at multiples of 100 ms, when these senders' buffers and the queues are full."""
    busy = scenario(bursts=25, period_ms=99)
    simclock.check_crash_changes_nothing(busy, simclock.run(busy))
