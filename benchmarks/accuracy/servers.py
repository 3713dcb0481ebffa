#!/usr/bin/python3
"""Loads each server of servers.yaml on one core, natively and as a guest, and compares service times and latencies."""

import argparse
import itertools
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import]

BUILD = Path(__file__).resolve().parents[2] / "build"
LOAD = BUILD / "benchmarks/load"
TOLERANCE = 1.7
# Of each side's own saturation. A guest's is not known beforehand, so its client works the rates out.
SHARES = (0.1, 0.3, 0.5, 0.7, 0.85)
SECONDS_AT_A_RATE = 1
SECONDS_SATURATED = 2
SECONDS_TO_START = 12
PATIENCE = 60
CALIBRATIONS = 3
GUEST_PORT = 7000
TICKS = os.sysconf("SC_CLK_TCK")
PATH = "/usr/local/bin:/usr/bin:/bin"


@dataclass
class Case:
    name: str
    start: str
    connections: int
    warm_up: int
    request: list[str]

    def load(self, host: str, port: int, rate: float | str, seconds: float) -> list[str]:
        return [*map(str, [LOAD, host, port, self.connections, rate, seconds]), *self.request]


@dataclass
class Outcome:
    saturation: float
    user_us: float  # For each request, at saturation.
    system_us: float
    curve: list[list[float]]  # Requests a second, then the median and 99th percentile in microseconds.

    @property
    def service_us(self) -> float:
        return self.user_us + self.system_us


def read_cases() -> list[Case]:
    servers = yaml.safe_load(Path(__file__).with_suffix(".yaml").read_text())
    return [
        Case(f"{name}, {what}", server["start"], server["connections"], server.get("warm_up", 1), list(map(str, words)))
        for name, server in servers.items()
        for what, words in server["requests"].items()
    ]


def cycle_of(profile: str) -> float:
    return float(yaml.safe_load(profile)["cycle"].removesuffix("ns"))


@contextmanager
def profile_to_compare(given: Path | None) -> Iterator[Path]:
    """Another machine's prices would show how the machines differ, and not how far the model is off."""
    if given:
        yield given.resolve()
        return
    texts = [subprocess.check_output([BUILD / "bin/simclock", "calibrate"], text=True) for _ in range(CALIBRATIONS)]
    # The median counts: a calibration is so short that it can fall in a lull of other work, as a native run cannot.
    texts.sort(key=cycle_of)
    print(f"Calibrated a cycle as {', '.join(str(cycle_of(text)) for text in texts)} ns.", file=sys.stderr)
    with tempfile.TemporaryDirectory() as folder:
        profile = Path(folder, "profile.yaml")
        profile.write_text(texts[CALIBRATIONS // 2])
        yield profile


def outcome_of(lines: list[str], user_ticks: int, system_ticks: int) -> Outcome:
    saturated, *curve = [list(map(float, line.split())) for line in lines]
    each = 1e6 / TICKS / (saturated[0] * SECONDS_SATURATED)
    return Outcome(saturated[0], user_ticks * each, system_ticks * each, curve)


def family_of(pid: int) -> list[int]:
    family = [pid]
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            family += [member for child in children.read_text().split() for member in family_of(int(child))]
    return family


def ticks_used(pid: int) -> tuple[int, int]:
    """User and system, with those of all its descendants, living or not."""
    user = system = 0
    for member in family_of(pid):
        with suppress(OSError):
            fields = Path(f"/proc/{member}/stat").read_text().rpartition(")")[2].split()
            user, system = user + int(fields[11]) + int(fields[13]), system + int(fields[12]) + int(fields[14])
    return user, system


def free_port() -> int:
    """The system hands out odd ports for this, so the next is likely to be free too."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        return int(probe.getsockname()[1])


def await_answer(case: Case, port: int) -> None:
    deadline = time.monotonic() + PATIENCE
    while (tried := subprocess.run(case.load("127.0.0.1", port, 0, 0.5), capture_output=True, text=True)).returncode:
        if time.monotonic() > deadline:
            sys.exit(f"{case.name} did not start: {tried.stderr}")
        time.sleep(1)
    time.sleep(2)  # For the rest of its script.


def run_natively(case: Case, core: int) -> Outcome:
    port = free_port()

    def load(rate: float, seconds: float) -> str:
        others = ",".join(map(str, os.sched_getaffinity(0) - {core}))
        return subprocess.check_output(
            ["env", "LOAD_SPINS=1", "taskset", "-c", others, *case.load("127.0.0.1", port, rate, seconds)], text=True
        )

    with tempfile.TemporaryDirectory() as folder:
        os.chmod(folder, 0o777)
        server = subprocess.Popen(
            ["taskset", "-c", str(core), "bash", "-c", case.start],
            cwd=folder,
            env={"PATH": PATH, "HOME": folder, "ADDRESS": "127.0.0.1", "PORT": str(port)},
            user="nobody" if os.geteuid() == 0 else None,  # PostgreSQL refuses root.
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            await_answer(case, port)
            load(0, case.warm_up)
            before = ticks_used(server.pid)
            lines = [load(0, SECONDS_SATURATED)]
            after = ticks_used(server.pid)
            lines += [load(share * float(lines[0].split()[0]), SECONDS_AT_A_RATE) for share in SHARES]
        finally:
            for member in family_of(server.pid):
                with suppress(ProcessLookupError):
                    os.kill(member, signal.SIGQUIT if "postgres" in case.start else signal.SIGKILL)
            server.kill()
            server.wait()
            time.sleep(0.5)
    return outcome_of(lines, after[0] - before[0], after[1] - before[1])


def scenario_of(case: Case, cpu: dict[str, str]) -> dict[str, Any]:
    saturated_from = SECONDS_TO_START + case.warm_up + 1
    curve_from = saturated_from + SECONDS_SATURATED + 1
    sample = "head -n 1 /proc/stat"
    at_shares = f"""
        cat saturated; read most _ <saturated
        for share in {" ".join(f"{share * 100:.0f}" for share in SHARES)}; do
          "${{@:1:4}}" $((${{most%.*}} * share / 100)) "${{@:6}}"
        done"""
    wire = {"latency": "1us", "bandwidth": "100Gbps"}
    server: dict[str, Any] = {
        "run": [
            {"command": ["bash", "-c", "exec >&2\n" + case.start], "expect": "running"},
            *({"command": sample, "start": f"{at - 0.1}s"} for at in (saturated_from, curve_from - 0.7)),
        ],
        "env": {"ADDRESS": "0.0.0.0", "PORT": GUEST_PORT},
    }
    scripts = [
        ('"$@" >&2', case.warm_up, SECONDS_TO_START),
        ('"$@" >saturated', SECONDS_SATURATED, saturated_from),
        (at_shares, SECONDS_AT_A_RATE, curve_from),
    ]
    client = [
        {"command": ["bash", "-ec", script, "bash", *case.load("server", GUEST_PORT, 0, seconds)], "start": f"{at}s"}
        for script, seconds, at in scripts
    ]
    guests: dict[str, Any] = {
        "server": {**server, "access": wire, "cpu": cpu},
        "client": {"run": client, "access": wire, "cpu": "free"},
    }
    return {"duration": "10min", "trace": "off", "guests": guests}


def run_as_guest(case: Case, cpu: dict[str, str], core: int) -> Outcome:
    with tempfile.TemporaryDirectory() as folder:
        scenario, results = Path(folder, "servers.json"), Path(folder, "results")
        scenario.write_text(json.dumps(scenario_of(case, cpu)))
        command = ["taskset", "-c", str(core), str(BUILD / "bin/simclock"), "run", str(scenario), "--out", str(results)]
        if (done := subprocess.run(command, capture_output=True, text=True)).returncode != 0:
            sys.exit(f"{case.name} failed:\n{done.stdout}{done.stderr}")
        before, after = (line.split()[1:] for line in (results / "guests/server/stdout").read_text().splitlines())
        user, _nice, system, _idle, _wait, _irq, softirq, *_ = (int(new) - int(old) for old, new in zip(before, after))
        return outcome_of((results / "guests/client/stdout").read_text().splitlines(), user, system + softirq)


def print_table(pairs: dict[str, tuple[Outcome, Outcome]]) -> None:
    print(
        "| Natively; as a guest | Requests a second | User µs | System µs | Service time's ratio | Median µs at 10% |"
    )
    print("| --- | --- | --- | --- | --- | --- |")
    for name, (native, guest) in pairs.items():
        print(
            f"| {name} | {native.saturation:,.0f}; {guest.saturation:,.0f} | {native.user_us:,.1f}; {guest.user_us:,.1f} "
            f"| {native.system_us:,.1f}; {guest.system_us:,.1f} | {guest.service_us / native.service_us:.2f} "
            f"| {native.curve[0][1]:,.0f}; {guest.curve[0][1]:,.0f} |"
        )


def plot(pairs: dict[str, tuple[Outcome, Outcome]], file: Path) -> None:
    import matplotlib.figure

    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "simclock", "font.size": 8})
    picture = matplotlib.figure.Figure(figsize=(9, 7.5), layout="constrained")
    for place, (name, pair) in enumerate(pairs.items(), 1):
        axes = picture.add_subplot(-(-len(pairs) // 3), 3, place)
        for outcome, label, colour in zip(pair, ("natively", "as a guest"), ("C0", "C1")):
            rates, medians, tails = zip(*outcome.curve)
            axes.plot(rates, medians, "o-", color=colour, markersize=3, label=f"{label}: median")
            axes.plot(rates, tails, "--", color=colour, label=f"{label}: 99th percentile")
            axes.axvline(outcome.saturation, color=colour, linewidth=0.7, label=f"{label}: saturation")
        axes.set(title=name, xlabel="Requests a second", ylabel="Latency (µs)", yscale="log", xlim=(0, None))
        axes.xaxis.set_major_formatter(lambda rate, _: f"{rate / 1000:g}k" if rate >= 1000 else f"{rate:g}")
        if place == 1:
            axes.legend(fontsize=6)
    picture.savefig(file, metadata={"Date": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("only", nargs="*", help="run only the cases whose names contain one of these")
    parser.add_argument("--profile", type=Path, help="instead of calibrating this machine")
    parser.add_argument("--repeats", type=int, default=3, help="native runs of each case, of which the quickest counts")
    parser.add_argument("--jobs", type=int, default=1, help="runs at once")
    parser.add_argument("--native", type=Path, help="a file that keeps the native figures from one run for the next")
    parser.add_argument("--plot", type=Path, help="a file to draw the curves in")
    options = parser.parse_args()
    cases = [case for case in read_cases() if any(word in case.name for word in options.only or [""])]
    kept = json.loads(options.native.read_text()) if options.native and options.native.exists() else {}
    cores = sorted(os.sched_getaffinity(0))

    def native(number: int, case: Case) -> Outcome:
        if case.name in kept:
            return Outcome(**kept[case.name])
        runs = [run_natively(case, cores[(2 * number + repeat) % len(cores)]) for repeat in range(options.repeats)]
        return min(runs, key=lambda run: run.service_us)

    with profile_to_compare(options.profile) as profile, ThreadPoolExecutor(options.jobs) as pool:
        cpu = {"profile": str(profile)}
        natives = {case.name: outcome for case, outcome in zip(cases, pool.map(native, range(len(cases)), cases))}
        if options.native:
            options.native.write_text(json.dumps(kept | {name: asdict(outcome) for name, outcome in natives.items()}))
        guests = pool.map(run_as_guest, cases, itertools.repeat(cpu), itertools.cycle(reversed(cores)))
        pairs = dict(zip(natives, zip(natives.values(), guests)))
    print_table(pairs)
    if options.plot:
        plot(pairs, options.plot)
    ratios = {name: guest.service_us / native.service_us for name, (native, guest) in pairs.items()}
    if apart := [name for name, ratio in ratios.items() if not 1 / TOLERANCE <= ratio <= TOLERANCE]:
        sys.exit(f"more than {TOLERANCE} times apart: {'; '.join(apart)}")


if __name__ == "__main__":
    main()
