"""Holds a trial's record against the promises. It reads only the record."""

import bisect
import csv
import json
import re
import zlib
from collections import Counter, defaultdict
from enum import Enum
from itertools import accumulate, pairwise
from typing import NamedTuple

from drill.plan import CUT_PORTS, OUTAGE_MS, SENT_FILE, SIDES, SITE_LATENCY_MS, STORES, STORES_FILES, outages_of
from drill.record import Record, outputs_in

UPTIME_AT_START_NS = 100 * 10**9
PATH_NS = 2 * SITE_LATENCY_MS * 10**6
# Routes follow a change after this, by default.
RECONVERGE_NS = 50 * 10**6
# For a client's own computing.
SLACK_NS = 10**6


class Promise(Enum):
    STATUS = "each command ends with a true status"
    NO_HANG = "nothing hangs"
    GOES_ON = "a run outlasts the faults that it should"
    HOSTS = "the hosts are as the commands left them"
    SAVED = "what was called saved can be collected"
    NOT_TAKEN_BACK = "nothing shown is taken back"
    SAME_RESULT = "faults change no result"
    PACKETS = "no packet is early or late"
    CLOCKS = "guests perceive no gap"
    STATE = "guests keep their memory and files"
    ANSWERS = "the servers' answers are linearizable"
    DISKS = "a kill leaves on each disk just what was synced there"
    OUTAGES = "an outage strikes just what its event names"
    VERDICT = "only a run that has heard its reporters passes"


class Call(NamedTuple):
    began: int
    ended: int
    increments: bool
    value: int  # Negative if there was no answer.


class Judge:
    def __init__(self, record: Record) -> None:
        self.record, self.plan = record, record.plan
        self.checks = Counter[Promise]()
        self.breaches: dict[Promise, str] = {}  # The first of each.
        self.is_whole = bool(record.entries("done"))
        self._check_commands()
        self._check_saving()
        if record.hurt.exists():
            self._check_result()
            self._check_shown_output()
            self._check_packets()
            self._check_clients()
            self._check_outages()
            self._check_stores()
            self._check_verdicts()

    def _expect(self, promise: Promise, holds: object, *detail: object) -> None:
        self.checks[promise] += 1
        if not holds:
            self.breaches.setdefault(promise, " ".join(map(str, detail)))

    def _check_commands(self) -> None:
        for entry in self.record.entries("command"):
            self._expect(Promise.NO_HANG, entry["status"] is not None, entry)
            self._expect(Promise.STATUS, entry["status"] in [*entry["allowed"], None], entry)
        for entry in self.record.entries("interrupted"):
            self._expect(Promise.STATUS, entry["summary"]["status"] == "interrupted", entry)
        for entry in self.record.entries("stuck", "stopped", "whole"):
            self._expect(Promise.NO_HANG, entry["kind"] != "stuck", entry)
            self._expect(Promise.GOES_ON, entry.get("is_excused", True), entry)
        for entry in self.record.entries("whole"):
            members = {address: its["rack"] for address, its in entry["listed"].items() if its["state"] == "member"}
            self._expect(Promise.HOSTS, members == entry["racks"], entry)
        for entry in self.record.entries("new disk"):
            self._expect(Promise.HOSTS, entry["listed"] in ("", entry["rack"]), entry)

    def _check_saving(self) -> None:
        for entry in self.record.entries("collected"):
            self._expect(Promise.SAVED, entry["summary"]["virtual_seconds"] * 1e9 + 1 >= entry["saved"], entry)
        saved: dict[str, int] = {}
        for entry in self.record.entries("seen", "desk lost power"):
            if entry["kind"] == "seen":
                self._expect(Promise.NOT_TAKEN_BACK, entry["saved_until_ns"] >= saved.get(entry["folder"], 0), entry)
                saved[entry["folder"]] = entry["saved_until_ns"]
            else:
                saved.clear()  # Only the last summary is promised to be synced.

    def _check_result(self) -> None:
        calm, hurt = self.record.calm, self.record.hurt
        summary = json.loads((hurt / "summary.json").read_text())
        self._expect(Promise.STATUS, summary["status"] == "completed", summary["status"], summary["reason"])
        for cause in (recovery["cause"] for recovery in summary["recoveries"]):
            is_ours = any(sign in cause for sign in ["internal error", "the replayed workers", "SIGABRT", "SIGSEGV"])
            self._expect(Promise.GOES_ON, not is_ours, "no fault explains a recovery:", cause)
        saved = summary["saved_until_ns"]
        self._expect(Promise.SAVED, saved == self.plan.seconds * 10**9, "the run is saved until", saved)
        if calm.exists():
            expected = json.loads((calm / "summary.json").read_text())
            for key in ["digest", "packets", "events", "tcp", "lateness_ns", "virtual_seconds"]:
                self._expect(Promise.SAME_RESULT, summary[key] == expected[key], key, summary[key], expected[key])
            self._expect(Promise.SAME_RESULT, outputs_in(hurt) == outputs_in(calm), "the output differs")
            for name in ["files.txt", "trace.csv"]:
                is_same = (hurt / name).read_bytes() == (calm / name).read_bytes()
                self._expect(Promise.SAME_RESULT, is_same, name, "differs")
        lines = [json.loads(line) for line in (hurt / "progress.jsonl").read_text().splitlines()]
        for one, other in pairwise(lines):
            for key in ["wall_seconds", "virtual_ns", "packets", "saved_until_ns"]:
                self._expect(Promise.NOT_TAKEN_BACK, one[key] <= other[key], key, "goes back at", other)

    def _check_shown_output(self) -> None:
        """What any folder has shown must be the start of the final output, and reach as far as its summary said."""
        final = outputs_in(self.record.hurt)
        for entry in self.record.entries("shown"):
            for guest, (length, checksum) in entry["outputs"].items():
                shown, rest = final[guest][:length], final[guest][length:]
                is_start = zlib.crc32(shown) == checksum
                self._expect(Promise.NOT_TAKEN_BACK, is_start, entry["at"], guest, "showed another history")
                if is_start and guest.startswith("client") and entry["until"] and rest:
                    following = int(rest.partition(b" ")[0]) - UPTIME_AT_START_NS
                    self._expect(Promise.SAVED, following + SLACK_NS >= entry["until"], entry["at"], guest, "is short")

    def _check_packets(self) -> None:
        with (self.record.hurt / "trace.csv").open() as trace:
            for row in csv.DictReader(trace):
                if row["fate"] == "delivered":
                    sent, arrival, delivered = (int(row[f"{key}_ns"]) for key in ["sent", "arrival", "delivered"])
                    self._expect(Promise.PACKETS, sent + PATH_NS <= arrival, row)
                    self._expect(Promise.PACKETS, 0 <= delivered - arrival <= self.plan.window_ns, row)

    def _check_outages(self) -> None:
        outages = outages_of(self.plan)
        fates = Counter[str]()

        def lies_in(outage_ms: int, instant: int, margin: int) -> bool:
            return outage_ms * 10**6 - margin <= instant < (outage_ms + OUTAGE_MS) * 10**6 + margin

        with (self.record.hurt / "trace.csv").open() as trace:
            for row in csv.DictReader(trace):
                sent, ends, fate = int(row["sent_ns"]), {row["src"], row["dst"]}, row["fate"]
                has_port = {int(row["src_port"]), int(row["dst_port"])} & set(CUT_PORTS)
                is_named = has_port and all(ends & set(side) for side in SIDES)
                fates[fate] += 1
                if fate == "delivered":
                    is_parted = is_named and lies_in(outages.partition, sent, -SLACK_NS)
                    is_cut_off = "redis1" in ends and lies_in(outages.router, sent, -PATH_NS)
                    self._expect(Promise.OUTAGES, not is_parted and not is_cut_off, row)
                elif fate == "partition":
                    self._expect(Promise.OUTAGES, is_named and lies_in(outages.partition, sent, SLACK_NS), row)
                elif fate in ("link_down", "no_route"):
                    is_cut_off = "redis1" in ends and lies_in(outages.router, sent, RECONVERGE_NS + PATH_NS)
                    self._expect(Promise.OUTAGES, is_cut_off, row)
        are_met = fates["partition"] and fates["link_down"] + fates["no_route"]
        self._expect(Promise.OUTAGES, are_met, "an outage met no packet:", fates)

    def _check_stores(self) -> None:
        """A counter is found as it was last synced, or as in a sync that the kill cut short."""
        lives = len(outages_of(self.plan).rack) + 1
        for store in STORES:
            output = (self.record.hurt / "guests" / store / "stdout").read_text()
            self._expect(Promise.OUTAGES, output.count(" found ") == lives * len(STORES_FILES), store, "missed a kill")
            possible = {file: {"0"} for file in STORES_FILES}
            for what, file, counter in re.findall(r"(found|syncing|synced) (\S+) (\d+)\n", output):
                if what == "found":
                    self._expect(Promise.DISKS, counter in possible[file], store, file, counter, possible[file])
                possible[file] = {counter, *(possible[file] if what == "syncing" else [])}

    def _check_verdicts(self) -> None:
        """The stores print their `done` lines a second before the end."""
        final = json.loads((self.record.hurt / "summary.json").read_text())
        for summary in [final, *(entry["summary"] for entry in self.record.entries("collected", "interrupted"))]:
            has_passed, has_completed = summary.get("verdict") == "passed", summary.get("status") == "completed"
            self._expect(Promise.VERDICT, has_passed == has_completed, summary.get("verdict"), summary.get("status"))

    def _check_clients(self) -> None:
        counters: dict[tuple[str, str], list[Call]] = defaultdict(list)
        for path in sorted(self.record.hurt.glob("guests/client*/stdout")):
            for before, line in pairwise(map(str.split, path.read_text().splitlines())):
                elapsed, what, where = int(line[0]) - int(before[0]), line[2], (path.parent.name, *line)
                self._expect(Promise.CLOCKS, elapsed >= 0, *where)
                self._expect(Promise.CLOCKS, abs(int(line[1]) - int(before[1]) - elapsed) < SLACK_NS, *where)
                if what == "overslept":
                    self._expect(Promise.CLOCKS, 0 <= int(line[3]) < SLACK_NS, *where)
                elif what == "memory":
                    self._expect(Promise.STATE, line[3] == line[4], *where)
                elif what == "byte":
                    self._expect(Promise.STATE, SENT_FILE[int(line[3])] == int(line[4]), *where)
                elif what == "answer":
                    server, key, increments = before[3:]
                    counters[server, key].append(Call(int(before[0]), int(line[0]), increments == "1", int(line[3])))
        self._expect(Promise.ANSWERS, len({server for server, _ in counters}) == 2, "a server was never reached")
        for name, calls in counters.items():
            self._check_counter(name, calls)

    def _check_counter(self, name: tuple[str, str], calls: list[Call]) -> None:
        """No answer is older than one that ended before its call, counts calls not yet made, or is given twice."""
        answered = sorted((call for call in calls if call.value >= 0), key=lambda call: call.ended)
        ends = [call.ended for call in answered]
        highest: list[int] = list(accumulate((call.value for call in answered), max, initial=0))
        increments = sorted(call.began for call in calls if call.increments)
        for call in answered:
            least = highest[bisect.bisect_left(ends, call.began)] + call.increments
            self._expect(Promise.ANSWERS, least <= call.value <= bisect.bisect(increments, call.ended), name, call)
        values = [call.value for call in answered if call.increments]
        self._expect(Promise.ANSWERS, values and len(values) == len(set(values)), name, "repeats a value, or has none")
