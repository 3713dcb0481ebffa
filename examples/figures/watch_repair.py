#!/usr/bin/python3
"""Usage: watch_repair.py OSDS OBJECTS

Prints a line soon after only that many OSDs are in and all placement groups serve again, and another once Ceph has
healed, with the time since they did."""

import sys
import time
from typing import Any

import rados
from step import ask, await_clean

# With the requests that piled up while groups did not serve.
SECONDS_TO_CATCH_UP = 2


def is_repairing(cluster: Any, osds: int) -> bool:
    status = ask(cluster, "status")
    states = [set(state["state_name"].split("+")) for state in status["pgmap"]["pgs_by_state"]]
    all_serve = all("active" in state and "wait" not in state for state in states)
    has_begun = any(state & {"recovering", "backfilling"} for state in states)
    return bool(status["osdmap"]["num_in_osds"] == osds and all_serve and has_begun)


def main(osds: int, objects: int) -> None:
    with rados.Rados(conffile="/etc/ceph/ceph.conf") as cluster:
        while not is_repairing(cluster, osds):
            time.sleep(0.25)
        start = time.monotonic()
        time.sleep(SECONDS_TO_CATCH_UP)
        print("repairing", flush=True)
        await_clean(cluster, osds, 1, objects)
        print(f"healed after {time.monotonic() - start:.1f} s")


main(*map(int, sys.argv[1:]))
