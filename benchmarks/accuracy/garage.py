#!/usr/bin/python3
"""Runs three nodes of Garage, a store in Rust on tokio and LMDB, natively and as guests, and compares their CPU time."""

import argparse
import csv
import itertools
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from servers import BUILD, TICKS, TOLERANCE, free_port, profile_to_compare, ticks_used

CLIENT = Path(__file__).resolve().with_name("garage_client.py")
NODES = 3
GUEST_PORT = 7000
# User and system seconds of all nodes, by the client's phase.
Costs = dict[str, tuple[float, float]]


def start_script(garage: Path, host: str, port: int) -> list[str]:
    settings = f"""
        metadata_dir = "meta"
        data_dir = "data"
        db_engine = "lmdb"
        replication_factor = {NODES}
        rpc_bind_addr = "{host}:{port}"
        rpc_public_addr = "{host}:{port}"
        rpc_secret = "{"5c" * 32}"
        s3_api = {{s3_region = "garage", api_bind_addr = "{host}:{port + 1}"}}
        admin = {{admin_token = "token", api_bind_addr = "{host}:{port + 2}"}}
    """
    return ["sh", "-c", f"echo '{settings}' >garage.toml; RUST_LOG=error exec {garage} -c garage.toml server"]


def between(readings: dict[str, tuple[float, float]]) -> Costs:
    return {
        phase: (after[0] - before[0], after[1] - before[1])
        for (phase, before), (_, after) in itertools.pairwise(readings.items())
    }


def run_natively(options: argparse.Namespace) -> Costs:
    cores = sorted(os.sched_getaffinity(0))
    # Not 127.0.0.1, where other programs' connections may hold the next ports.
    hosts, port = [f"127.0.0.{node + 2}" for node in range(NODES)], free_port()
    with tempfile.TemporaryDirectory() as folder:
        nodes = []
        try:
            for node, host in enumerate(hosts):
                own = [cores[(node * options.cores + core) % len(cores)] for core in range(options.cores)]
                command = ["taskset", "-c", ",".join(map(str, own)), *start_script(options.garage, host, port)]
                nodes.append(subprocess.Popen(command, cwd=tempfile.mkdtemp(dir=folder)))
            words = [str(options.objects), str(options.at_once), *(f"{host}:{port}" for host in hosts)]
            readings = {}
            with subprocess.Popen([CLIENT, *words], stdout=subprocess.PIPE, text=True) as client:
                for phase in client.stdout or []:
                    user, system = zip(*(ticks_used(node.pid) for node in nodes))
                    readings[phase.strip()] = sum(user) / TICKS, sum(system) / TICKS
            if client.returncode != 0:
                sys.exit("the client failed")
        finally:
            for process in nodes:
                process.kill()
                process.wait()
    return between(readings)


def run_as_guests(options: argparse.Namespace, profile: Path) -> Costs:
    cpu = {"cores": options.cores, "profile": str(profile)}
    words = [str(options.objects), str(options.at_once), *(f"node{node}:{GUEST_PORT}" for node in range(NODES))]
    wire = {"latency": "1us", "bandwidth": "100Gbps"}
    start = start_script(options.garage, "{{ip}}", GUEST_PORT)
    guests = {
        "node": {"count": NODES, "cpu": cpu, "access": wire, "run": start, "expect": "running"},
        "client": {
            "access": wire,
            "run": ["/usr/bin/python3", "client.py", *words],
            "files": {"client.py": str(CLIENT)},
        },
    }
    with tempfile.TemporaryDirectory() as folder:

        def simclock(*arguments: str) -> list[str]:
            return subprocess.check_output([BUILD / "bin/simclock", *arguments], cwd=folder, text=True).splitlines()

        Path(folder, "garage.json").write_text(json.dumps({"duration": "10min", "trace": "off", "guests": guests}))
        simclock("run", "garage.json", "--cores", "1", "--out", "results")
        rows = list(csv.DictReader(simclock("trace", "results", "--format", "usage", "--guest", "node")))
        readings = {}
        for seconds, _, _, phase in map(str.split, simclock("logs", "results", "client")):
            earlier = [row for row in rows if int(row["time_ns"]) + 10**8 <= float(seconds) * 1e9]
            user, total = (sum(int(row[key]) for row in earlier) / 1e9 for key in ["user_ns", "cpu_ns"])
            readings[phase] = user, total - user
    return between(readings)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("garage", type=Path, help="the program, of version 2, where guests can see it")
    parser.add_argument("--objects", type=int, default=1000)
    parser.add_argument("--at-once", type=int, default=12, help="requests under way")
    parser.add_argument("--cores", type=int, default=1, help="of each node")
    parser.add_argument("--profile", type=Path, help="instead of calibrating this machine")
    parser.add_argument("--repeats", type=int, default=3, help="native runs, of which the quickest counts")
    options = parser.parse_args()
    with profile_to_compare(options.profile) as profile:
        natives = [run_natively(options) for _ in range(options.repeats)]
        guests = run_as_guests(options, profile)
    print("| Natively; as guests | User s | System s | Ratio |\n| --- | --- | --- | --- |")
    ratios = []
    for phase, guest in guests.items():
        native = min((costs[phase] for costs in natives), key=sum)
        ratios.append(sum(guest) / sum(native))
        print(f"| {phase} | {native[0]:.2f}; {guest[0]:.2f} | {native[1]:.2f}; {guest[1]:.2f} | {ratios[-1]:.2f} |")
    if not all(1 / TOLERANCE <= ratio <= TOLERANCE for ratio in ratios):
        sys.exit(f"more than {TOLERANCE} times apart")


if __name__ == "__main__":
    main()
