"""The experiments that compare our TCP with Linux's. Each runs twice, and only the guests' `kind` differs."""

import csv
import io
import json
import os
import statistics
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

BUILD = Path(os.environ.get("SIMCLOCK_BUILD", Path(__file__).resolve().parents[2] / "build"))
SIMCLOCK = BUILD / "bin/simclock"
FLOW = BUILD / "benchmarks/flow"

Figures = dict[str, float]
Link = dict[str, str]

SHORT_PATH = {"bandwidth": "1Gbps", "latency": "250us"}
MIDDLE_PATH = {"bandwidth": "100Mbps", "latency": "5ms", "queue": "125KB"}
LONG_PATH = {"bandwidth": "100Mbps", "latency": "25ms", "queue": "625KB"}


@dataclass(frozen=True)
class Senders:
    size: int
    transfers: int = 1
    period_ms: int = 0
    count: int = 1
    start: str = "100ms"


@dataclass(frozen=True)
class Case:
    group: str
    name: str
    link: Link
    senders: dict[str, Senders]
    measure: Callable[[Path], Figures]
    congestion: str = "cubic"
    events: list[dict[str, Any]] = field(default_factory=list)
    access: Link = field(default_factory=dict)
    sinks_access: Link = field(default_factory=dict)
    settings: dict[str, str] = field(default_factory=dict)

    def scenario(self, kind: str, seed: int) -> dict[str, Any]:
        common: dict[str, Any] = {"kind": kind, "tcp": {"congestion": self.congestion}, "access": self.access}
        if kind == "vm":
            common["cpu"] = "free"  # It stands for the protocol alone.
        common |= self.settings
        guests: dict[str, Any] = {"sink": {**common, "at": "far", "run": [str(FLOW), "sink"], "expect": "running"}}
        guests["sink"]["access"] = self.access | self.sinks_access
        for name, group in self.senders.items():
            command = [str(word) for word in (FLOW, "send", "sink", group.size, group.transfers, group.period_ms)]
            run: list[dict[str, Any]] = [{"command": command, "start": group.start}]
            guests[name] = {**common, "at": "near", "count": group.count, "run": run}
        link: dict[str, Any] = {"between": ["near", "far"]}
        network = {"routers": ["near", "far"], "links": [link | self.link]}
        return {"duration": "1h", "seed": seed, "network": network, "guests": guests, "events": self.events}

    def run(self, kind: str, seed: int) -> Figures:
        with tempfile.TemporaryDirectory(prefix="simclock-accuracy-") as scratch:
            scenario, results = Path(scratch, "scenario.yaml"), Path(scratch, "results")
            scenario.write_text(json.dumps(self.scenario(kind, seed)))
            simclock("run", scenario, "--out", results, "--cores", "1")
            return self.measure(results)


def simclock(*arguments: str | Path) -> str:
    done = subprocess.run([SIMCLOCK, *arguments], capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise RuntimeError(f"simclock {arguments[0]} failed:\n{done.stderr[-2000:]}")
    return done.stdout


def seconds_taken(results: Path, guest: str) -> list[float]:
    return [float(line) for line in (results / "guests" / guest / "stdout").read_text().split()]


def bulk(name: str, link: Link, loss: str, megabytes: int, congestion: str = "cubic") -> Case:
    def measure(results: Path) -> Figures:
        return {f"{name}, {loss} loss": megabytes * 8 / seconds_taken(results, "sender0")[0]}

    senders = {"sender": Senders(megabytes * 10**6)}
    return Case("bulk", f"{name} {loss}", {**link, "loss": loss}, senders, measure, congestion)


def short_flows(kilobytes: int, loss: str, transfers: int) -> Case:
    def measure(results: Path) -> Figures:
        return {f"{kilobytes} KB, {loss} loss": statistics.mean(seconds_taken(results, "sender0")) * 1e3}

    senders = {"sender": Senders(kilobytes * 1000, transfers)}
    return Case("short-flows", f"{kilobytes}KB {loss}", {**MIDDLE_PATH, "loss": loss}, senders, measure)


def typical_time(name: str) -> Callable[[Path], Figures]:
    """The median, as a rare timeout lasts as long as many transfers."""
    return lambda results: {name: statistics.median(seconds_taken(results, "sender0")) * 1e3}


def data_centre(round_trip_us: int, trouble: str, link: Link) -> Case:
    name = f"{round_trip_us} µs, {trouble}"
    link = {"bandwidth": "10Gbps", "latency": f"{round_trip_us // 2 - 4}us"} | link
    senders = {"sender": Senders(20 * 10**6, 9)}
    # A reader's delay in waking decides what a shallow queue loses, so both kinds must take the same time to compute.
    settings = {"cpu": "free"} if "queue" in link else {}
    return Case("data-centre", name, link, senders, typical_time(name), access={"latency": "2us"}, settings=settings)


def reordering(round_trip_us: int, chance: str, kilobytes: int) -> Case:
    name = f"{round_trip_us} µs, {kilobytes} KB, {chance} reordered"
    link = {"bandwidth": "1Gbps", "latency": f"{round_trip_us // 2 - 20}us", "queue": "4MB"}
    senders = {"sender": Senders(kilobytes * 1000, 100_000 // kilobytes)}
    return Case("reordering", name, link, senders, typical_time(name), sinks_access={"reorder": chance})


def sharing(megabytes: int) -> Case:
    def measure(results: Path) -> Figures:
        return {f"{name} flow": megabytes * 8 / seconds_taken(results, f"{name}0")[0] for name in ("first", "second")}

    senders = {"first": Senders(megabytes * 10**6), "second": Senders(megabytes * 10**6, start="1s")}
    return Case("sharing", "two flows", {**MIDDLE_PATH, "jitter": "200us"}, senders, measure)


def incast(kilobytes: int, congestion: str, rounds: int) -> Case:
    count = 32

    def measure(results: Path) -> Figures:
        by_round = list(zip(*(seconds_taken(results, f"sender{index}") for index in range(count))))
        name = f"{kilobytes} KB, {congestion}"
        return {
            f"{name}, mean": statistics.fmean(statistics.fmean(times) for times in by_round) * 1e3,
            f"{name}, last": statistics.fmean(max(times) for times in by_round) * 1e3,
        }

    link = {"bandwidth": "10Gbps", "latency": "30us", "jitter": "5us", "ecn": "100KB"}
    senders = {"sender": Senders(kilobytes * 1000, rounds, 2000, count)}
    # Microseconds decide who loses a whole window, so both kinds must take the same time to compute.
    return Case("incast", f"{kilobytes}KB {congestion}", link, senders, measure, congestion, settings={"cpu": "free"})


def outage(name: str, begins: float) -> Case:
    def measure(results: Path) -> Figures:
        trace = csv.DictReader(io.StringIO(simclock("trace", results, "--format", "csv")))
        lost = [int(row["sent_ns"]) / 1e9 for row in trace if row["src"] == "sender0" and row["fate"] == "partition"]
        # What was on its way when the outage began is not a retry, and nor is the tail probe.
        retries = [at - lost[0] for at in lost if at - lost[0] > 0.1]
        return {f"{name} {number}": at for number, at in enumerate(retries, 1)}

    events = [{"at": f"{begins}s", "partition": [["sender"], ["sink"]], "for": "45s"}]
    return Case("outage", name, MIDDLE_PATH, {"sender": Senders(10**7)}, measure, events=events)


def stall(guest: str, length: str) -> Case:
    def measure(results: Path) -> Figures:
        return {f"10 ms, {guest} paused for {length}": 80 / seconds_taken(results, "sender0")[0]}

    events = [{"at": "500ms", "pause": guest, "for": length}]
    return Case("bulk", f"paused {guest}", MIDDLE_PATH, {"sender": Senders(10**7)}, measure, events=events)


CASES = [
    *(bulk("0.5 ms", SHORT_PATH, loss, 100) for loss in ("0%", "0.1%", "1%")),
    bulk("50 ms", LONG_PATH, "0%", 100),
    bulk("50 ms", LONG_PATH, "0.1%", 100),
    bulk("50 ms", LONG_PATH, "1%", 30),
    bulk("50 ms, Reno", LONG_PATH, "0.1%", 100, "reno"),
    bulk("4 ms, DCTCP", {"bandwidth": "100Mbps", "latency": "2ms", "ecn": "12KB"}, "0%", 30, "dctcp"),
    stall("sink", "300ms"),
    *(short_flows(kilobytes, "0%", 5) for kilobytes in (1, 20, 100, 1000)),
    short_flows(20, "1%", 1000),
    short_flows(100, "1%", 500),
    short_flows(1000, "1%", 50),
    *(data_centre(round_trip, "0.1% loss", {"loss": "0.1%"}) for round_trip in (20, 60, 200)),
    *(data_centre(round_trip, "30 KB queue", {"bandwidth": "5Gbps", "queue": "30KB"}) for round_trip in (20, 200)),
    reordering(200, "1%", 5000),
    reordering(200, "10%", 5000),
    reordering(2000, "10%", 1000),
    reordering(10_000, "1%", 1000),
    reordering(10_000, "10%", 1000),
    sharing(100),
    incast(64, "cubic", 60),
    incast(1000, "cubic", 20),
    incast(1000, "dctcp", 4),
    outage("data", 0.5),
    outage("SYN", 0),
]
