"""Follows the memory that a run holds."""

import os
import time
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

from experiment import read_progress

SAMPLE_EVERY_SECONDS = 5


def children_of(pid: int) -> list[int]:
    return [int(child) for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split()]


def megabytes_by_role(pid: int) -> Counter[str]:
    """The private memory of the processes below this one. Files that guests map are shared, and left out."""
    total: Counter[str] = Counter()
    for child in children_of(pid):
        program, argument, *_ = Path(f"/proc/{child}/cmdline").read_text().split("\0") + [""]
        role = "workers" if program.endswith("-worker") else "agents" if argument == "agent" else "coordinator"
        status = dict(line.split(":", 1) for line in Path(f"/proc/{child}/status").read_text().splitlines())
        total[role] += sum(int(status.get(key, "0").split()[0]) for key in ("RssAnon", "RssShmem")) // 1000
        total += megabytes_by_role(child)
    return total


@dataclass
class Sample:
    virtual_seconds: float
    megabytes: Counter[str]


def sample_until(folder: Path, virtual_seconds: float) -> list[Sample]:
    """Samples the run that this process has started, until it reaches a virtual time or ends."""
    samples: list[Sample] = []
    while not samples or samples[-1].virtual_seconds < virtual_seconds:
        time.sleep(SAMPLE_EVERY_SECONDS)
        if os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            break
        # A process may end between being listed and being read.
        with suppress(FileNotFoundError, ProcessLookupError):
            progress = read_progress(folder)
            if progress and (megabytes := megabytes_by_role(os.getpid()))["workers"]:
                samples.append(Sample(progress[-1]["virtual_ns"] / 1e9, megabytes))
    return samples
