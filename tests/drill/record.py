"""What a trial writes down, and the judge reads."""

import json
import time
import zlib
from pathlib import Path
from typing import Any

from drill.plan import Plan

Entry = dict[str, Any]


class Record:
    """A folder with the plan, a journal, every command's output, and the results of the `calm` and the `hurt` run."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.calm, self.hurt = folder, folder / "calm", folder / "hurt"
        self.plan = Plan(**json.loads((folder / "plan.json").read_text()))
        self.journal = folder / "journal.jsonl"
        self._began = time.monotonic()

    def note(self, kind: str, **facts: Any) -> None:
        with self.journal.open("a") as file:
            file.write(json.dumps({"at": round(time.monotonic() - self._began, 2), "kind": kind, **facts}) + "\n")

    def entries(self, *kinds: str) -> list[Entry]:
        lines = self.journal.read_text().splitlines() if self.journal.exists() else []
        return [entry for entry in map(json.loads, lines) if entry["kind"] in kinds]


def read_json(path: Path, otherwise: Any) -> Any:
    try:
        return json.loads(path.read_text())
    except (OSError, ValueError):
        return otherwise


def outputs_in(results: Path) -> dict[str, bytes]:
    return {path.parent.name: path.read_bytes() for path in results.glob("guests/*/stdout")}


def sums_of_outputs_in(results: Path) -> dict[str, list[int]]:
    """Each guest's length and checksum."""
    return {guest: [len(text), zlib.crc32(text)] for guest, text in outputs_in(results).items()}
