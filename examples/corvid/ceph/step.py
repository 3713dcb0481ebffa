#!/usr/bin/python3
"""The steps of corvid-ceph and corvid-repair. Each step exits with 0 once it is done, which lets the next begin."""

import json
import random
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import rados

POOL = "corvid"
OBJECT_BYTES = 1 << 20
COPIES = 3
REQUESTS_AT_ONCE = 4
# The monitor commits those together, about once a second.
MOVES_AT_ONCE = 500
# A UUID ends in twelve digits.
FIRST_UUID = 100_000_000_000


def ask(cluster: Any, command: str, **arguments: object) -> Any:
    status, answer, complaint = cluster.mon_command(json.dumps({"prefix": command, "format": "json", **arguments}), b"")
    if status != 0:
        sys.exit(f"{command}: {complaint}")
    return json.loads(answer or "null")


def for_each(count: int, work: Callable[[int], object], at_once: int = REQUESTS_AT_ONCE) -> None:
    with ThreadPoolExecutor(at_once) as threads:
        list(threads.map(work, range(count)))


def await_clean(cluster: Any, osds: int, least_groups: int, objects: int) -> None:
    """Until just so many OSDs are up and in, and every placement group has all its copies on them."""
    while True:
        status = ask(cluster, "status")
        members, groups = status["osdmap"], status["pgmap"]
        states = {state["state_name"]: state["count"] for state in groups["pgs_by_state"]}
        counts = members["num_up_osds"], members["num_in_osds"], groups["num_objects"]
        print("up {}, in {}, objects {}:".format(*counts), states, flush=True)
        if counts == (osds, osds, objects) and states.get("active+clean", 0) == groups["num_pgs"] >= least_groups:
            return
        time.sleep(1)


def register(cluster: Any, osds: str, uuid: str) -> None:
    # All at once, so that the monitor commits them together.
    for_each(int(osds), lambda osd: ask(cluster, "osd new", uuid=f"{uuid}{FIRST_UUID + osd}", id=osd), int(osds))


def make_pool(cluster: Any, osds: str, groups: str) -> None:
    while ask(cluster, "osd stat")["num_up_osds"] < int(osds):
        time.sleep(1)
    ask(cluster, "osd pool create", pool=POOL, pg_num=int(groups), size=COPIES)
    await_clean(cluster, int(osds), int(groups), 0)


def even_out(cluster: Any, osds: str, groups: str) -> None:
    """As Ceph's balancer would in time. By chance alone, some of 600 OSDs would get nearly twice their share."""
    subprocess.run(["ceph", "osd", "getmap", "-o", "/tmp/map"], check=True)
    limits = ["--upmap-deviation", "1", "--upmap-max", groups]
    subprocess.run(["osdmaptool", "/tmp/map", "--upmap", "/tmp/moves", *limits], check=True)
    with open("/tmp/moves") as lines:
        moves = [line.split()[3:] for line in lines]
    for_each(
        len(moves),
        lambda move: ask(cluster, "osd pg-upmap-items", pgid=moves[move][0], id=[*map(int, moves[move][1:])]),
        MOVES_AT_ONCE,
    )
    await_clean(cluster, int(osds), int(groups), 0)


def contents(name: str) -> bytes:
    return random.Random(name).randbytes(OBJECT_BYTES)


def write(cluster: Any, client: str, objects: str) -> None:
    pool = cluster.open_ioctx(POOL)
    for_each(int(objects), lambda number: pool.write_full(f"{client}-{number}", contents(f"{client}-{number}")))
    print(f"stored {objects} objects")


def await_repair(cluster: Any, osds: str, objects: str) -> None:
    start = time.monotonic()
    await_clean(cluster, int(osds), 1, int(objects))
    print(f"healed after {time.monotonic() - start:.1f} s")


def time_repair(cluster: Any, osds: str, objects: str) -> None:
    """From the signal that comes with the rack's loss. Data begins to move once any of its OSDs is out."""
    members = ask(cluster, "osd stat")["num_in_osds"]
    print("ready", flush=True)
    signal.sigwait([signal.SIGUSR1])
    start = time.monotonic()
    while ask(cluster, "osd stat")["num_in_osds"] == members:
        time.sleep(0.25)
    print(f"out after {time.monotonic() - start:.1f} s")
    await_clean(cluster, int(osds), 1, int(objects))
    print(f"healed after {time.monotonic() - start:.1f} s")


def check(cluster: Any, client: str, objects: str) -> None:
    pool = cluster.open_ioctx(POOL)

    def compare(number: int) -> None:
        name = f"{client}-{number}"
        if pool.read(name, OBJECT_BYTES + 1) != contents(name):
            sys.exit(f"the object {name} is not what was stored")

    for_each(int(objects), compare)
    print(f"checked {objects} objects")


STEPS: dict[str, Callable[[Any, str, str], None]] = {
    "register": register,
    "make-pool": make_pool,
    "even-out": even_out,
    "write": write,
    "await-repair": await_repair,
    "time-repair": time_repair,
    "check": check,
}

if __name__ == "__main__":
    step, first, second = sys.argv[1:]
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])  # Before librados starts its threads.
    with rados.Rados(conffile="/etc/ceph/ceph.conf") as connected:
        STEPS[step](connected, first, second)
