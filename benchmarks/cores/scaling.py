#!/usr/bin/python3
"""How the throughput of three threaded servers grows with `cpu.cores`, for docs/cpu.md. It needs Debian's wrk.

benchmarks/cores/scaling.py [SERVER...]
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

HERE = Path(__file__).resolve().parent
SIMCLOCK = HERE.parents[1] / "build" / "bin" / "simclock"
CORES = [1, 2, 4, 8]
WRK = "wrk -t 4 -c 64 -d 1s http://server:8080/"
WRK_RATE = r"Requests/sec: +([0-9.]+)"


@dataclass
class Workload:
    server: str
    client: str
    rate: str
    warm_up: int = 0  # Earlier runs of the client.


WORKLOADS = {
    "memcached": Workload("memcached -u nobody -t CORES", "memcaslap -s server:11211 -T 8 -c 128 -t 1s", r"TPS: (\d+)"),
    "Go": Workload("./server", WRK, WRK_RATE),
    "JVM": Workload("java -cp classes Server", WRK, WRK_RATE, warm_up=2),
}


def in_a_guest(workload: Workload, cores: int, folder: Path) -> str:
    server = {
        "run": workload.server.replace("CORES", str(cores)),
        "files": ["server", "classes"],
        "cpu": {"model": "modelled", "cores": cores},
        "expect": "running",
    }
    client = {
        "run": [{"command": ["bash", "-c", "sleep 1" + f"; {workload.client}" * (1 + workload.warm_up)]}],
        "cpu": {"model": "free", "cores": 8},
    }
    scenario = folder / "scenario.json"
    scenario.write_text(json.dumps({"duration": "60s", "guests": {"server": server, "client": client}}))
    with tempfile.TemporaryDirectory(dir=folder) as parent:
        out = Path(parent) / "out"
        subprocess.run([SIMCLOCK, "run", scenario, "--out", out, "--cores", "1"], check=True, capture_output=True)
        return (out / "guests" / "client" / "stdout").read_text()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("servers", nargs="*", default=list(WORKLOADS))
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        subprocess.run(["go", "build", "-o", folder / "server", HERE / "server.go"], check=True)
        subprocess.run(["javac", "-d", folder / "classes", HERE / "Server.java"], check=True)
        for server in arguments.servers:
            for cores in CORES:
                began = time.monotonic()
                said = in_a_guest(WORKLOADS[server], cores, folder)
                rate = float(re.findall(WORKLOADS[server].rate, said)[-1])
                print(f"{server}, {cores} cores: {rate:,.0f} a second, in {time.monotonic() - began:.1f} s", flush=True)


if __name__ == "__main__":
    main()
