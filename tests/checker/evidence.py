"""What the checker goes by: a results folder, and what was seen of the hosts while and after it was written."""

import json
from collections import defaultdict, namedtuple
from dataclasses import dataclass, field
from functools import cached_property

from .tapes import INTERVAL, NEVER, Library

MONOTONIC_START = 100 * 10**9
# Guests of the witness that a scenario may add to the usual three.
LOAD = {"burst", "sink", "hoard"}

# One line of a witness. Both clocks count from the start of the run.
Line = namedtuple("Line", "clock realtime voice number what values")


@dataclass
class Glimpse:
    """What the results claimed and showed at one instant, and the segments that each host's disk held just after."""

    when: str
    claim: int
    disks: dict
    shown: dict = field(default_factory=dict)


@dataclass
class Silence:
    """While a host with guests was silent: two progress lines, and the segments on all disks at each."""

    host: str
    first: dict
    last: dict
    first_held: set = frozenset()
    last_held: set = frozenset()


def read_progress(folder):
    file = folder / "progress.jsonl"
    return [json.loads(line) for line in file.read_text().split("\n")[:-1]] if file.exists() else []


def read_guest_files(folder):
    top = folder / "guests"
    return {str(file.relative_to(top)): file.read_bytes() for file in sorted(top.rglob("*")) if file.is_file()}


def read_disk(library, data, run="*", synced_size=None):
    """The segments in a host's data folder. With synced_size(inode), only those that would survive a power loss."""
    held = set()
    try:
        files = list(data.glob(f"runs/{run}/records/*"))
    except OSError:
        return held  # The folder went while we looked.
    for file in files:
        try:
            size = synced_size(file.stat().st_ino) if synced_size else None
            held |= library.add(file.read_bytes()[:size])
        except OSError:
            continue
    return held


def recorded_until(disks):
    """How far any worker's records on these disks go."""
    library = Library()
    held = set().union(*(read_disk(library, data) for data in disks))
    return max((library.segments[one].until for one in held), default=0)


class Evidence:
    def __init__(self, folder, library=None):
        self.library = library or Library()
        self.summary = json.loads((folder / "summary.json").read_text())
        self.progress = read_progress(folder)
        self.run = json.loads((folder / "records/run.json").read_text())
        self.network = json.loads((folder / "records/network.json").read_text())
        self.files = read_guest_files(folder)
        self.gathered = set().union(*(self.library.add(tape.read_bytes()) for tape in folder.glob("records/*.tape")))
        self.names = [guest["name"] for guest in self.run["guests"]]
        self.window = self.run["window_ns"]
        self.is_witness = {name.rstrip("0123456789") for name in self.names} - LOAD == {"probe", "server", "client"}
        self.glimpses = []
        self.may_fail_together = []  # Lists of hosts: each rack, or with three copies each pair.
        self.silences = []
        self.leftovers = []
        self.exit_status = None
        self.reference = None

    @property
    def completed(self):
        return self.summary["status"] == "completed"

    @property
    def claim(self):
        """The most that was ever called saved. A completed run claims everything, its guests' files included."""
        most = max(line["saved_until_ns"] for line in [self.summary, *self.progress])
        return NEVER if self.completed and most else most

    @property
    def shown_until(self):
        if self.summary["copies"] < 2 or self.completed:
            return round(self.summary["virtual_seconds"] * 10**9)
        return self.summary["saved_until_ns"]

    @cached_property
    def versions(self):
        return self.library.chapters(with_packets=self.is_witness)

    @cached_property
    def chapters(self):
        return {key: self.versions[key][0] for key in sorted(self.versions)}

    @cached_property
    def packets(self):
        return [packet for chapter in self.chapters.values() for packet in chapter.packets]

    @cached_property
    def outputs(self):
        found = defaultdict(list)
        for (guest, _), chapter in self.chapters.items():
            found[self.names[guest]] += chapter.outputs
        return found

    @cached_property
    def grants(self):
        """For each guest, those of every epoch: each was granted, whether or not it is shown."""
        found = defaultdict(list)
        for (guest, _), versions in self.versions.items():
            found[self.names[guest]] += [grant for chapter in versions for grant in chapter.grants]
        return found

    @cached_property
    def lines(self):
        names = self.names if self.is_witness else []
        return {name: self.parse(self.files.get(f"{name}/stdout", b"")) for name in names}

    def parse(self, text):
        epoch, lines = self.run["epoch_seconds"] * 10**9, []
        for line in text.decode().split("\n")[:-1]:
            clock, realtime, voice, number, what, *values = line.split()
            values = [int(value) if value.isdigit() else value for value in values]
            lines.append(Line(int(clock) - MONOTONIC_START, int(realtime) - epoch, voice, int(number), what, values))
        return lines

    def said(self, what):
        """The guest and line of everything of that kind that a witness logged."""
        return [(name, line) for name, lines in self.lines.items() for line in lines if line.what == what]

    def unshown(self, what):
        """As `said`, for what a coordinator that was killed had yet to append: it writes one guest's file after another.

        Only recorded lines count, and none that its summary calls saved.
        """
        for name, shown in self.lines.items() if self.summary["status"] == "running" else ():
            outputs = [output for output in self.outputs[name] if output.stream == 0]
            due = sum(output.text.count(b"\n") for output in outputs if output.time < self.shown_until)
            rest = self.parse(b"".join(output.text for output in outputs))[len(shown) :] if len(shown) >= due else []
            yield from ((name, line) for line in rest if line.what == what)

    @cached_property
    def _earliest_sent(self):
        return {key: min(packet.sent for packet in part.packets) for key, part in self.chapters.items() if part.packets}

    def needed_for(self, claim):
        """How far each guest's records must reach for a claim: packets sent before it may be recorded after it."""
        needed = [claim] * len(self.names)
        for (guest, interval), sent in self._earliest_sent.items():
            if sent < claim:
                needed[guest] = max(needed[guest], (interval + 1) * INTERVAL)
        return needed
