"""What agents and the coordinator hold beside the guests."""

import os
import re
import signal
from contextlib import suppress
from pathlib import Path

from support.harness import children_of, wait_for
from support.mishaps import ENDLESS, saved

HEAP_BYTES = 64 << 20


def heaps_for_threads(pid):
    """Each is an aligned span of which only the start is usable yet."""
    spans = re.findall(r"^(\w+)-(\w+) rw-p .*\n\2-(\w+) ---p", Path(f"/proc/{pid}/maps").read_text(), re.MULTILINE)
    bounds = [(int(start, 16), int(end, 16)) for start, _, end in spans]
    return sum(start % HEAP_BYTES == 0 and end - start == HEAP_BYTES for start, end in bounds)


def spool_sizes(agent):
    for file in Path(f"/proc/{agent}/fd").iterdir():
        with suppress(FileNotFoundError):
            if "simclock-spool" in os.readlink(file):
                yield file.stat().st_size


def test_the_threads_of_later_epochs_get_no_heaps_of_their_own(simclock):
    run = saved(simclock.start(ENDLESS, hosts=3, cores=1, placement="spread"))
    agent = next(host["pid"] for host in run.hosts if host["guests"])
    os.kill(children_of(agent)[0], signal.SIGKILL)
    wait_for(lambda: run.summary["recoveries"], "a recovery")
    for pid in agent, run.process.pid:
        assert 1 <= heaps_for_threads(pid) <= 3


def test_light_guests_get_no_spool(simclock):
    sleepers = {"count": 280, "run": "sleep 1000000", "expect": "running"}
    with simclock.held_at(2):
        run = simclock.start({"duration": "5s", "guests": {"a": sleepers}}, hosts=1, cores=1, checkpoint_every="100ms")
        wait_for(lambda: any(line["checkpoint_ns"] > 0 for line in run.progress), "a checkpoint")
        assert set(spool_sizes(run.hosts[0]["pid"])) == {0}
    assert run.wait().summary["status"] == "completed"
