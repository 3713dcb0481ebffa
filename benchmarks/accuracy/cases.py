"""The experiments that compare our TCP with Linux's. Each runs twice, and only the guests' `kind` differs."""

import csv
import io
import json
import os
import random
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
    scenario: Callable[[str], dict[str, Any]]  # For a kind of guest.
    measure: Callable[[Path], Figures]

    def run(self, kind: str, seed: int) -> Figures:
        with tempfile.TemporaryDirectory(prefix="simclock-accuracy-") as scratch:
            scenario, results = Path(scratch, "scenario.yaml"), Path(scratch, "results")
            scenario.write_text(json.dumps({"duration": "1h", "seed": seed, **self.scenario(kind)}))
            simclock("run", scenario, "--out", results, "--cores", "1")
            return self.measure(results)


@dataclass(frozen=True)
class Bottleneck:
    """Senders that reach one sink across one link."""

    link: Link
    senders: dict[str, Senders]
    congestion: str = "cubic"
    events: list[dict[str, Any]] = field(default_factory=list)
    access: Link = field(default_factory=dict)
    sinks_access: Link = field(default_factory=dict)
    settings: dict[str, str] = field(default_factory=dict)
    mtu: int = 1500

    def __call__(self, kind: str) -> dict[str, Any]:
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
        network = {"mtu": self.mtu, "routers": ["near", "far"], "links": [link | self.link]}
        return {"network": network, "guests": guests, "events": self.events}


def simclock(*arguments: str | Path) -> str:
    done = subprocess.run([SIMCLOCK, *arguments], capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise RuntimeError(f"simclock {arguments[0]} failed:\n{done.stderr[-2000:]}")
    return done.stdout


def seconds_taken(results: Path, guest: str) -> list[float]:
    return [float(line) for line in (results / "guests" / guest / "stdout").read_text().split()]


def bulk(name: str, link: Link, loss: str, megabytes: int, congestion: str = "cubic", mtu: int = 1500) -> Case:
    def measure(results: Path) -> Figures:
        return {f"{name}, {loss} loss": megabytes * 8 / seconds_taken(results, "sender0")[0]}

    senders = {"sender": Senders(megabytes * 10**6)}
    return Case("bulk", f"{name} {loss}", Bottleneck({**link, "loss": loss}, senders, congestion, mtu=mtu), measure)


def short_flows(kilobytes: int, loss: str, transfers: int) -> Case:
    def measure(results: Path) -> Figures:
        return {f"{kilobytes} KB, {loss} loss": statistics.mean(seconds_taken(results, "sender0")) * 1e3}

    senders = {"sender": Senders(kilobytes * 1000, transfers)}
    return Case("short-flows", f"{kilobytes}KB {loss}", Bottleneck({**MIDDLE_PATH, "loss": loss}, senders), measure)


def typical_time(name: str) -> Callable[[Path], Figures]:
    """The median, as a rare timeout lasts as long as many transfers."""
    return lambda results: {name: statistics.median(seconds_taken(results, "sender0")) * 1e3}


def data_centre(round_trip_us: int, trouble: str, link: Link, mtu: int = 1500) -> Case:
    name = f"{round_trip_us} µs, {trouble}"
    link = {"bandwidth": "10Gbps", "latency": f"{round_trip_us // 2 - 4}us"} | link
    senders = {"sender": Senders(20 * 10**6, 9)}
    # A guest's delay in waking is a good part of such a round trip, so both kinds must take the same time to compute.
    path = Bottleneck(link, senders, access={"latency": "2us"}, settings={"cpu": "free"}, mtu=mtu)
    return Case("data-centre", name, path, typical_time(name))


def reordering(round_trip_us: int, chance: str, kilobytes: int) -> Case:
    name = f"{round_trip_us} µs, {kilobytes} KB, {chance} reordered"
    link = {"bandwidth": "1Gbps", "latency": f"{round_trip_us // 2 - 20}us", "queue": "4MB"}
    senders = {"sender": Senders(kilobytes * 1000, 100_000 // kilobytes)}
    return Case(
        "reordering",
        name,
        Bottleneck(link, senders, sinks_access={"reorder": chance}, settings={"cpu": "free"}),
        typical_time(name),
    )


def sharing(megabytes: int) -> Case:
    def measure(results: Path) -> Figures:
        return {f"{name} flow": megabytes * 8 / seconds_taken(results, f"{name}0")[0] for name in ("first", "second")}

    senders = {"first": Senders(megabytes * 10**6), "second": Senders(megabytes * 10**6, start="1s")}
    return Case("sharing", "two flows", Bottleneck({**MIDDLE_PATH, "jitter": "200us"}, senders), measure)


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
    return Case(
        "incast",
        f"{kilobytes}KB {congestion}",
        Bottleneck(link, senders, congestion, settings={"cpu": "free"}),
        measure,
    )


def drawn_incast(draw: int) -> Case:
    """A client asks all its servers at once, round after round, and their answers meet at its downlink."""
    chance = random.Random(draw)
    count = chance.choice([4, 6, 8, 12, 16, 24, 32])
    size = int(2 ** chance.uniform(12, 17))
    gigabits = chance.choice([1, 10])
    queue = int(min(max(count * size * chance.uniform(0.1, 0.6), 20_000), 500_000)) // 1000
    latency = chance.choice([5, 10, 25, 50])
    cpu = "modelled" if draw % 2 else "free"
    mtu = 9000 if draw % 5 == 0 else 1500
    rounds = min(max(60_000_000 // (count * size), 100), 400)
    name = f"draw {draw}: {count} × {size // 1000} KB, {queue} KB, {gigabits} Gbit/s, {4 * latency} µs, {mtu}, {cpu}"

    def scenario(kind: str) -> dict[str, Any]:
        access = {"bandwidth": f"{gigabits}Gbps", "latency": f"{latency}us", "jitter": "5us", "queue": f"{queue}KB"}
        common: dict[str, Any] = {"kind": kind, "cpu": cpu, "access": access}
        asking = [str(FLOW), "gather", str(size), str(rounds), *(f"server{index}" for index in range(count))]
        guests = {
            "server": {**common, "count": count, "run": [str(FLOW), "answer", str(size)]},
            "client": {**common, "start": "100ms", "run": asking},
        }
        return {"trace": "off", "network": {"mtu": mtu}, "guests": guests}

    def measure(results: Path) -> Figures:
        """A round takes microseconds, a probe's wait or a timeout. A median would jump, and a mean count only the last."""
        return {name: statistics.geometric_mean(seconds_taken(results, "client")) * 1e3}

    return Case("drawn-incast", name, scenario, measure)


def outage(name: str, begins: float) -> Case:
    def measure(results: Path) -> Figures:
        trace = csv.DictReader(io.StringIO(simclock("trace", results, "--format", "csv")))
        lost = [int(row["sent_ns"]) / 1e9 for row in trace if row["src"] == "sender0" and row["fate"] == "partition"]
        # What was on its way when the outage began is not a retry, and nor is the tail probe.
        retries = [at - lost[0] for at in lost if at - lost[0] > 0.1]
        return {f"{name} {number}": at for number, at in enumerate(retries, 1)}

    events = [{"at": f"{begins}s", "partition": [["sender"], ["sink"]], "for": "45s"}]
    return Case("outage", name, Bottleneck(MIDDLE_PATH, {"sender": Senders(10**7)}, events=events), measure)


def stall(guest: str, length: str) -> Case:
    def measure(results: Path) -> Figures:
        return {f"10 ms, {guest} paused for {length}": 80 / seconds_taken(results, "sender0")[0]}

    events = [{"at": "500ms", "pause": guest, "for": length}]
    return Case(
        "bulk", f"paused {guest}", Bottleneck(MIDDLE_PATH, {"sender": Senders(10**7)}, events=events), measure
    )


CASES = [
    *(bulk("0.5 ms", SHORT_PATH, loss, 100) for loss in ("0%", "0.1%", "1%")),
    bulk("50 ms", LONG_PATH, "0%", 100),
    bulk("50 ms", LONG_PATH, "0.1%", 100),
    bulk("50 ms", LONG_PATH, "1%", 30),
    bulk("50 ms, Reno", LONG_PATH, "0.1%", 100, "reno"),
    bulk("4 ms, DCTCP", {"bandwidth": "100Mbps", "latency": "2ms", "ecn": "12KB"}, "0%", 30, "dctcp"),
    *(bulk("0.5 ms, MTU 9000", SHORT_PATH, loss, 100, mtu=9000) for loss in ("0%", "1%")),
    bulk("50 ms, MTU 9000", LONG_PATH, "0.1%", 100, mtu=9000),
    stall("sink", "300ms"),
    *(short_flows(kilobytes, "0%", 5) for kilobytes in (1, 20, 100, 1000)),
    short_flows(20, "1%", 1000),
    short_flows(100, "1%", 500),
    short_flows(1000, "1%", 50),
    *(data_centre(round_trip, "0.1% loss", {"loss": "0.1%"}) for round_trip in (20, 60, 200)),
    *(data_centre(round_trip, "30 KB queue", {"bandwidth": "5Gbps", "queue": "30KB"}) for round_trip in (20, 200)),
    data_centre(60, "0.1% loss, MTU 9000", {"loss": "0.1%"}, 9000),
    data_centre(200, "100 KB queue, MTU 9000", {"bandwidth": "5Gbps", "queue": "100KB"}, 9000),
    reordering(200, "1%", 5000),
    reordering(200, "10%", 5000),
    reordering(2000, "10%", 1000),
    reordering(10_000, "1%", 1000),
    reordering(10_000, "10%", 1000),
    sharing(100),
    incast(64, "cubic", 60),
    incast(1000, "cubic", 20),
    incast(1000, "dctcp", 4),
    *(drawn_incast(draw) for draw in range(1, 21)),
    outage("data", 0.5),
    outage("SYN", 0),
]
