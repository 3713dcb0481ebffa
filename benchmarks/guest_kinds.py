"""The same work in process guests and in VMs, on one core. It needs `simclock build-vm-kernel`."""

import os
import re
import time
from contextlib import suppress
from pathlib import Path

from experiment import ROOT, Figures, Options, experiment, setting
from memory import children_of
from native_twins import twins_folder

SCENARIOS = ROOT / "benchmarks/scenarios"
ONE_CORE = ["--cores", "1"]


def descendants_of(pid: int) -> list[int]:
    return [each for child in children_of(pid) for each in (child, *descendants_of(child))]


def megabytes_held() -> float:
    """Private pages, page tables and memory files, which count even where no process has touched them."""
    kilobytes, files = 0, {}
    for pid in descendants_of(os.getpid()):
        facts = Path(f"/proc/{pid}/smaps_rollup").read_text() + Path(f"/proc/{pid}/status").read_text()
        kilobytes += sum(map(int, re.findall(r"^(?:Pss_Anon|VmPTE):\s*(\d+)", facts, re.MULTILINE)))
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            if descriptor.readlink().name.startswith("memfd:"):
                files[descriptor.stat().st_ino] = descriptor.stat().st_blocks * 512
    return (kilobytes * 1024 + sum(files.values())) / 1e6


def peak_megabytes(kind: str, servers: int, options: Options) -> float:
    samples: list[float] = []

    def sample(_: Path) -> None:
        while not os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            with suppress(FileNotFoundError, ProcessLookupError):  # A process may end while it is being read.
                samples.append(megabytes_held())
            time.sleep(0.1)

    sizes = setting(f"vars.kind={kind}", f"vars.servers={servers}", "vars.requests=2000")
    with experiment(str(SCENARIOS / "redis.yaml"), [*sizes, *ONE_CORE, *options], sample):
        return max(samples)


def guest_kinds(options: Options) -> Figures:
    figures = {}
    with twins_folder() as twins:
        for kind in "process", "vm":
            ends = (f"guests.{end}.kind={kind}" for end in ("sender", "receiver"))
            for name, scenario, settings in (
                ("Redis, 50,000 requests", SCENARIOS / "redis.yaml", [f"vars.kind={kind}"]),
                ("three etcd members, 60 s", SCENARIOS / "etcd.yaml", [f"vars.kind={kind}"]),
                ("300 MB of TCP", twins / "pairs.yaml", ["vars.pairs=1", "vars.megabytes=300", *ends]),
            ):
                with experiment(str(scenario), [*setting(*settings), *ONE_CORE, *options]) as results:
                    figures[f"{kind}: {name}: CPU, s"] = results.cpu_seconds
            few, many = (peak_megabytes(kind, servers, options) for servers in (10, 30))
            figures[f"{kind}: a further Redis and its client, MB"] = (many - few) / 20
    return figures
