"""Packets for a worker that takes none wait at their senders, and not in the agents."""

import os
import re
import signal
import time
from pathlib import Path

import pytest
from support.harness import family_of, wait_for
from support.small_programs import c_source, compile_c

BYTES_OF_A_KEPT_PACKET = 64 + 28 + 1400


def peak_megabytes(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) / 1000


@pytest.mark.parametrize("repeats", [False, True])
def test_agents_hold_little_of_a_burst_for_a_stopped_worker(simclock, make_rig, repeats):
    rig = make_rig(2)
    fast = {"bandwidth": "400Gbps"}
    sink = "import socket, time; s = socket.socket(2, 2); s.bind(('', 9)); time.sleep(9)"
    burst = [compile_c(simclock, c_source("cluster/burst.c")), "sink", "100"]
    guest = {"cpu": "free", "access": fast}
    scenario = {
        "duration": "3s",
        "network": {"routers": ["a", "b"], "links": [{"between": ["a", "b"], "latency": "90ms", **fast}]},
        "guests": {
            "sender": {**guest, "count": 4, "at": "a", "host": 0, "start": "1s", "run": burst},
            "sink": {**guest, "at": "b", "host": 1, "run": ["python3", "-c", sink], "expect": "running"},
        },
    }
    if not repeats:
        scenario["guests"]["sink"]["cpu"] = "measured"
    with simclock.held_at(1) as gate:
        run = rig.start(scenario, host_timeout="60s", checkpoint_every="1h")
        wait_for(lambda: any(line["virtual_ns"] >= 1e9 for line in run.progress), "the gate")
        agents = [rig.agents[host].pid for host in range(2)]
        workers = family_of(agents[1])[1:]
        for worker in workers:
            os.kill(worker, signal.SIGSTOP)
        gate.move_to(1_100_000_000)
        time.sleep(3)
        for worker in workers:
            os.kill(worker, signal.SIGCONT)
        wait_for(lambda: run.progress[-1]["virtual_ns"] >= 1.1e9, "the burst")
        peaks = [peak_megabytes(agent) for agent in agents]
    assert run.wait().summary["packets"]["delivered"] > 280_000
    # If the run can be replayed, the sender keeps one copy of each packet, whether or not its receiver takes it.
    kept = run.summary["packets"]["sent"] * BYTES_OF_A_KEPT_PACKET / 1024 / 1000 if repeats else 0
    assert max(peaks[0] - kept, peaks[1]) < 200
