"""Agents on this machine that outlive a command, and can be killed and started again."""

import json
import os
import socket
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from experiment import SIMCLOCK

Line = dict[str, float]


def cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    """Without its children's."""
    ticks = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")")[-1].split()[11:13]
    return sum(map(int, ticks)) / os.sysconf("SC_CLK_TCK")


def megabytes(process: subprocess.Popen[bytes]) -> float:
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(status.split("RssAnon:")[1].split()[0]) / 1024


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        self.results = folder / "results"
        self.file = folder / "cluster.json"
        self.ports: dict[int, int] = {}
        self.agents: dict[int, subprocess.Popen[bytes]] = {}
        self.commands: list[subprocess.Popen[bytes]] = []

    @property
    def coordinator(self) -> subprocess.Popen[bytes]:
        return self.commands[-1]

    def start_agent(self, host: int) -> None:
        # On an address of its own, no outgoing connection takes its port while it is down.
        with socket.create_server(("127.0.0.2", self.ports.get(host, 0)), backlog=4096) as listener:
            self.ports[host] = listener.getsockname()[1]
            words = ["agent", "--listen-fd", str(listener.fileno()), "--data", f"host{host}", "--key-file", "key"]
            self.agents[host] = subprocess.Popen(
                [SIMCLOCK, *words],
                cwd=self.folder,
                pass_fds=[listener.fileno()],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )

    def kill_agent(self, host: int) -> None:
        self.agents[host].kill()
        self.agents.pop(host).wait()

    def command(self, *words: str | Path) -> None:
        with (self.folder / "log").open("a") as log:
            self.commands.append(subprocess.Popen([SIMCLOCK, *words], stdout=log, stderr=log))

    def last_line(self) -> Line | None:
        """Of progress.jsonl, which may be long."""
        path = self.results / "progress.jsonl"
        if not path.exists():
            return None
        with path.open("rb") as file:
            file.seek(max(path.stat().st_size - 4096, 0))
            lines = file.read().split(b"\n")
        return dict(json.loads(lines[-2])) if len(lines) > 2 else None

    def wait_until(self, condition: Callable[[Line], bool]) -> Line:
        while not ((line := self.last_line()) and condition(line)):
            if self.coordinator.poll() is not None:
                raise SystemExit("the run has ended:\n" + (self.folder / "log").read_text()[-2000:])
            time.sleep(0.01)
        return line


@contextmanager
def loopback_cluster(hosts: int) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="simclock-benchmark-") as scratch:
        cluster = Cluster(Path(scratch))
        try:
            subprocess.run([SIMCLOCK, "keygen", cluster.folder / "key"], check=True, capture_output=True)
            for host in range(hosts):
                cluster.start_agent(host)
            addresses = [f"127.0.0.2:{port}" for port in cluster.ports.values()]
            cluster.file.write_text(json.dumps({"key_file": "key", "hosts": addresses}))
            yield cluster
        finally:
            processes = [*cluster.commands, *cluster.agents.values()]
            for process in processes:
                process.kill()
            for process in processes:
                process.wait()
