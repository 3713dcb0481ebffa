#!/usr/bin/env python3
"""many_hosts.py [HOSTS...]: the traffic of each host in a simulated second, on a sparse network with next to no packets.

The agents are local, in a network namespace of their own, so that all that crosses its loopback is theirs.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from experiment import experiment, read_progress

SECONDS = 12
MEASURED = (2, 10)
HEADER_BYTES = 52
IN_NAMESPACE = "--in-namespace"


def ring(hosts: int) -> str:
    """Each host has a router and a guest, which pings the next every 50 ms."""
    links = [{"count": hosts, "between": ["r{{index}}", "r{{(index + 1) % count}}"], "latency": "20ms"}]
    guest = {"count": hosts, "at": "r{{index}}", "run": "ping -qi 0.05 g{{(index + 1) % count}}", "expect": "running"}
    network = {"routers": {"r": {"count": hosts}}, "links": links}
    return json.dumps({"duration": f"{SECONDS}s", "network": network, "guests": {"g": guest}})


def traffic() -> tuple[float, int, int]:
    """The time; and the bytes and segments so far, without TCP's headers."""
    counters = Path("/proc/net/dev").read_text().partition("lo:")[2].split()
    return time.monotonic(), int(counters[0]) - HEADER_BYTES * int(counters[1]), int(counters[1])


def measure(hosts: int, options: list[str]) -> str:
    samples: list[tuple[float, ...]] = []

    def sample(folder: Path) -> None:
        for seconds in MEASURED:
            while (reached := max([0, *(line["virtual_ns"] for line in read_progress(folder)[-1:])]) / 1e9) < seconds:
                time.sleep(0.02)
            samples.append((reached, *traffic()))

    with tempfile.NamedTemporaryFile("w", suffix=".yaml") as file:
        file.write(ring(hosts))
        file.flush()
        flags = ["--hosts", str(hosts), "--cores", "1", "--placement", "spread", *options]
        with experiment(file.name, flags, sample):
            simulated, wall, size, segments = (later - earlier for earlier, later in zip(*samples, strict=True))
    each = hosts * simulated
    return f"{hosts:5} hosts: {size / each / 1000:6.1f} KB, {segments / each:5.0f} segments; slowdown {wall / simulated:.2f}"


def main(arguments: list[str]) -> None:
    if IN_NAMESPACE not in arguments:
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.argv, IN_NAMESPACE])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for hosts in [int(word) for word in arguments if word.isdigit()] or [8, 32, 256]:
        print(measure(hosts, [word for word in arguments[:-1] if not word.isdigit()]), flush=True)


if __name__ == "__main__":
    main(sys.argv[1:])
