"""Prints the time of commands that are mostly the kernel's work: CPU time on one core, and virtual time in a guest."""

import os
import random
import subprocess
import sys
import tempfile
from pathlib import Path

RUN_GUESTS = Path(__file__).resolve().parents[2] / "build" / "bin" / "run-guests"
NATIVE_RUNS = 5
BULK_TCP = """
import os, socket
server = socket.create_server(("127.0.0.1", 0))
block = bytearray(1 << 16)
if os.fork() == 0:
    sender = socket.create_connection(server.getsockname())
    for _ in range(8000):
        sender.sendall(block)
else:
    receiver = server.accept()[0]
    while receiver.recv_into(block):
        pass
    os.wait()
"""
COMMANDS = {
    "200 programs from a shell": "for i in $(seq 200); do /bin/true; done",
    "200 subshells": "for i in $(seq 200); do (:); done",
    "500 MB through a pipe": "dd if=/dev/zero bs=64K count=8000 status=none | cat >/dev/null",
    "100,000 small writes to a file": "dd if=/dev/zero of=file bs=100 count=100000 status=none; rm file",
    "Listing /usr/include with sizes": "du -s /usr/include >/dev/null",
    "2,000 files made and removed": "mkdir folder; touch folder/{1..2000}; rm -r folder",
    "500 MB over the loopback": f"python3 -c '{BULK_TCP}'",
    "Filling 200 MB": "python3 -c 'bytearray(200 << 20)'",
}


def seconds(command: str, wrapper: list[str], times: str) -> float:
    script = f"TIMEFORMAT='took {times};'; time {{ {command}; }}"
    with tempfile.TemporaryDirectory() as folder:
        done = subprocess.run([*wrapper, "bash", "-c", script], cwd=folder, capture_output=True, text=True, check=True)
    return sum(map(float, (done.stdout + done.stderr).split("took ")[1].split(";")[0].split()))


def main() -> None:
    cores = random.choices(sorted(os.sched_getaffinity(0)), k=NATIVE_RUNS)
    print("| Work | Natively, ms | As a guest, ms | Ratio |\n| --- | --- | --- | --- |")
    for name, command in COMMANDS.items():
        native = min(seconds(command, ["taskset", "-c", str(core)], "%3U %3S") for core in cores)
        guest = seconds(command, [str(RUN_GUESTS), "--cpu", "modelled", "--"], "%3R")
        print(f"| {name} | {native * 1000:.0f} | {guest * 1000:.0f} | {guest / native:.2f} |")
        sys.stdout.flush()


if __name__ == "__main__":
    main()
