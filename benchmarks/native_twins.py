"""Runs the same programs as guests and natively, on one core, and compares the CPU time of the whole."""

import json
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from experiment import ROOT, Figures, Options, children_cpu_seconds, experiment


@dataclass
class Workload:
    """Commands by guest. Each begins with a program of twins/, and `{NAME}` in it is that guest's address."""

    clients: dict[str, str]
    servers: dict[str, str] = field(default_factory=dict)


@dataclass
class Cost:
    simulated: float
    native: float

    def __sub__(self, other: "Cost") -> "Cost":
        return Cost(self.simulated - other.simulated, self.native - other.native)

    def figures(self, name: str, scale: float = 1) -> Figures:
        return {
            name: self.simulated * scale,
            f"{name}, native": self.native * scale,
            f"{name}, times native": self.simulated / self.native,
        }


@contextmanager
def twins_folder() -> Iterator[Path]:
    """A copy of twins/, with its program built, that any user may read."""
    with tempfile.TemporaryDirectory(prefix="simclock-twins-") as name:
        folder = shutil.copytree(ROOT / "benchmarks/twins", Path(name), dirs_exist_ok=True)
        subprocess.run(["cc", "-O2", "-o", folder / "copy", folder / "copy.c"], check=True)
        yield folder


@contextmanager
def one_core() -> Iterator[None]:
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {max(cores)})
    try:
        yield
    finally:
        os.sched_setaffinity(0, cores)


def simulate(workload: Workload, folder: Path, options: Options) -> float:
    commands = workload.servers | workload.clients
    names = {name: name for name in commands}
    guests = {
        name: {"run": "./" + command.format(**names), "expect": "running" if name in workload.servers else 0}
        for name, command in commands.items()
    }
    scenario = {"duration": "1h", "network": {"fabrics": {"site": {"fat_tree": 8}}}, "guests": guests}
    (folder / "scenario.json").write_text(json.dumps(scenario))
    with experiment(str(folder / "scenario.json"), options) as results:
        return results.cpu_seconds


def run_natively(workload: Workload, folder: Path) -> float:
    addresses = {name: f"127.83.0.{number}" for number, name in enumerate(workload.servers | workload.clients, 1)}

    def start(command: str) -> subprocess.Popen[bytes]:
        home = tempfile.mkdtemp(dir=folder)
        os.chmod(home, 0o777)
        program, *arguments = command.format(**addresses).split()
        user = "nobody" if os.geteuid() == 0 else None  # PostgreSQL refuses root.
        with open(Path(home) / "log", "w") as log:
            return subprocess.Popen([folder / program, *arguments], cwd=home, user=user, stdout=log, stderr=log)

    before = children_cpu_seconds()
    servers = [start(command) for command in workload.servers.values()]
    try:
        for client in [start(command) for command in workload.clients.values()]:
            if client.wait() != 0:
                logs = "".join(log.read_text()[-500:] for log in folder.glob("*/log"))
                raise SystemExit(f"{client.args!r} failed natively:\n{logs}")
    finally:
        for server in servers:
            server.send_signal(signal.SIGTERM)
        for server in servers:
            server.wait()
    return children_cpu_seconds() - before


def compare(workload: Workload, options: Options) -> Cost:
    with twins_folder() as folder, one_core():
        return Cost(simulate(workload, folder, options), run_natively(workload, folder))


def zookeeper(options: Options) -> Figures:
    def ensemble(writes: int) -> Cost:
        servers = {
            f"server{id}": f"zookeeper.sh {id} {{server{id}}} {{server0}} {{server1}} {{server2}}" for id in range(3)
        }
        return compare(Workload({"client": f"zookeeper_client.py {{server0}} {writes}"}, servers), options)

    start = ensemble(writes=0)
    return start.figures("starting a JVM, s", 1 / 3) | (ensemble(writes=2000) - start).figures("a request, ms", 0.1)


def postgresql(options: Options) -> Figures:
    def pgbench(arguments: str) -> Cost:
        return compare(Workload({"client": "pgbench.sh {db} " + arguments}, {"db": "postgresql.sh {db}"}), options)

    start = pgbench("1 0")
    return (
        start.figures("creating and loading, s")
        | (pgbench("16 1000") - start).figures("a transaction, ms", 1 / 16)
        | (pgbench("4 250 --connect") - start).figures("a connection, ms")
    )


def copies(options: Options) -> Figures:
    figures: Figures = {}
    for mode, megabytes in ("stream", 4000), ("file", 1000):
        ends = {role: f"copy {role} {{receive}} {megabytes} {mode}" for role in ("receive", "send")}
        figures |= compare(Workload(ends), options).figures(f"a GB of a {mode}, s", 1000 / megabytes)
    return figures
