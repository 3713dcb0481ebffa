"""Times whole experiments, with the defaults that users get and every answer checked."""

import argparse
import json
import os
import re
import signal
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from experiment import LOADED_FROM, ROOT, Figures, Options, Results, experiment, setting
from guest_kinds import guest_kinds
from irregular_graph import write_irregular_graph
from memory import Sample, sample_until
from native_twins import copies, postgresql, twins_folder, zookeeper
from readers import readers
from stragglers import crowded_host, hot_servers, straggler


# Where the Corvid scenarios' loaded phase ends, in virtual seconds.
LOADED_UNTIL = 12
ONE_MACHINE = ["--hosts", "2", "--placement", "auto"]


def hosts(options: Options, default: Options) -> Options:
    return options if {"--hosts", "--cluster"} & set(options) else [*default, *options]


def loaded_figures(results: Results, start: float = LOADED_FROM, until: float = LOADED_UNTIL) -> Figures:
    packets = results.summary["packets"]["sent"]
    return {
        "loaded slowdown": results.rate("wall_seconds", start, until),
        "whole-command slowdown": results.wall_seconds / results.summary["virtual_seconds"],
        "start-up, s": results.at(start, "wall_seconds"),
        "million packets a simulated second": results.rate("packets", start, until) / 1e6,
        "CPU a packet, us": results.cpu_seconds / packets * 1e6,
        "TCP timeouts": results.summary["tcp"]["timeouts"],
    }


def whole_figures(results: Results) -> Figures:
    return {
        "whole command, s": results.wall_seconds,
        "CPU, s": results.cpu_seconds,
        "virtual time, s": results.summary["virtual_seconds"],
    }


def corvid(scenario: str, options: Options) -> Figures:
    with experiment(scenario, hosts(options, ONE_MACHINE)) as results:
        packets = results.summary["packets"]["sent"]
        return loaded_figures(results) | {
            "trace bytes a packet": results.record_bytes() / packets,
            "verify, million packets a second": packets / results.time_command("verify") / 1e6,
        }


def wan(options: Options) -> Figures:
    return corvid("corvid/wan.yaml", options)


def dc(options: Options) -> Figures:
    return corvid("corvid/dc.yaml", options)


def vms(options: Options) -> Figures:
    """Needs `simclock build-vm-kernel`."""
    return corvid("corvid/vms.yaml", options)


def store(options: Options) -> Figures:
    with experiment("corvid/store.yaml", hosts(options, ONE_MACHINE)) as results:
        return loaded_figures(results, start=8, until=18) | whole_figures(results)


def mesh(options: Options) -> Figures:
    with experiment("corvid/mesh.yaml", [*setting("vars.nodes=250"), *hosts(options, ONE_MACHINE)]) as results:
        return whole_figures(results)


def ceph(options: Options) -> Figures:
    """Needs the image that examples/corvid/ceph/make-image makes."""
    with experiment("corvid/ceph.yaml", hosts(options, ONE_MACHINE)) as results:
        return whole_figures(results)


def slowdown_while_data_moves(results: Results, lost: float, out: float, healed: float) -> float:
    """Over the spans with three times the packets of the seconds before the loss. Ceph repairs in bursts, and says late
    that it has healed."""
    span, calm = 0.25, results.rate("packets", lost - 5, lost)
    starts = [out + number * span for number in range(int((healed - out) / span))]
    busy = [start for start in starts if results.rate("packets", start, start + span) > 3 * calm]
    return statistics.mean(results.rate("wall_seconds", start, start + span) for start in busy)


def repair(options: Options) -> Figures:
    """At its small size, with the same image. `--set vars.osds=600` gives the full size."""
    with experiment("corvid/repair.yaml", [*setting("vars.osds=120"), *hosts(options, ONE_MACHINE)]) as results:
        metrics = results.summary["metrics"]
        lost = next(event["at_ns"] for event in results.summary["events"] if event["action"] == "kill") / 1e9
        out, healed = lost + metrics["out_s"], lost + metrics["healed_s"]
        slowdowns = {
            "slowdown from the rack's loss until healed": results.rate("wall_seconds", lost, healed),
            "slowdown while data moves": slowdown_while_data_moves(results, lost, out, healed),
            "whole-command slowdown": results.wall_seconds / results.summary["virtual_seconds"],
        }
        return slowdowns | whole_figures(results) | dict(metrics)


def pairs(options: Options) -> Figures:
    gigabytes = 128 * 50 / 1000
    figures = {}
    with twins_folder() as folder:
        for mtu in 1500, 9000:
            with experiment(
                str(folder / "pairs.yaml"), [*setting(f"network.mtu={mtu}"), *hosts(options, ONE_MACHINE)]
            ) as results:
                figures[f"MTU {mtu}: CPU a GB, s"] = results.cpu_seconds / gigabytes
                figures[f"MTU {mtu}: wall time a GB, s"] = results.wall_seconds / gigabytes
    return figures


def incast(options: Options) -> Figures:
    with experiment("corvid/incast.yaml", hosts(options, ONE_MACHINE)) as results:
        starts = [LOADED_FROM + step / 100 for step in range((LOADED_UNTIL - LOADED_FROM) * 100 - 9)]
        worst = max(results.rate("wall_seconds", start, start + 0.1) for start in starts)
        return loaded_figures(results) | {"worst slowdown over 100 ms": worst}


def hello(options: Options) -> Figures:
    """Five guests: one server and four clients."""
    with experiment("hello/hello.yaml", [*setting("guests.client.count=4"), *options]) as results:
        return {"whole command, s": results.wall_seconds}


def long_slowdown(options: Options, seconds: int, meanwhile: Callable[[Path], None] | None = None) -> float:
    longer = ["--set", f"vars.seconds={seconds}", "--duration", f"{seconds + 15}s"]
    with experiment("corvid/wan.yaml", [*options, *longer], meanwhile) as results:
        return results.rate("wall_seconds", LOADED_FROM, LOADED_FROM + seconds)


def trace_cost(options: Options) -> Figures:
    options = hosts(options, ONE_MACHINE)
    return {
        "cost of traces, %": (long_slowdown(options, 20) / long_slowdown([*options, "--set", "trace=off"], 20) - 1)
        * 100
    }


def checkpoint_cost(options: Options) -> Figures:
    """Long enough for at least five checkpoints at the default interval."""
    options = hosts(options, ONE_MACHINE)
    seconds = int(165 / long_slowdown(options, 10))
    without = long_slowdown([*options, "--checkpoint-every", "24h"], seconds)
    return {"cost of checkpoints, %": (long_slowdown(options, seconds) / without - 1) * 100}


def crash(options: Options) -> Figures:
    """Kills a host as the third checkpoint is being written, when there is most to repeat."""

    def kill_a_host(folder: Path) -> None:
        begun: set[str] = set()
        deadline = time.monotonic() + 300
        while len(begun) < 3:
            if time.monotonic() > deadline:
                raise SystemExit("the run has not come to a third checkpoint")
            begun |= {path.name for path in folder.glob("agents/host1/runs/*/checkpoints/*")}
            time.sleep(0.02)
        os.kill(json.loads((folder / "hosts.json").read_text())[1]["pid"], signal.SIGKILL)

    longer = ["--set", "vars.seconds=120", "--duration", "135s"]
    with experiment("corvid/wan.yaml", [*hosts(options, ["--hosts", "4"]), *longer], kill_a_host) as results:
        return {"wall time lost, s": results.summary["recoveries"][0]["wall_seconds"]}


def median_get_microseconds(results: Results) -> float:
    """Each client's median, averaged over the clients."""
    printed = "".join(path.read_text() for path in results.folder.glob("guests/client*/stdout"))
    return statistics.mean(float(median) for median in re.findall(r"^get .*p50_us=(\S+)", printed, re.MULTILINE))


def compare_windows(scenario: str, options: Options) -> Figures:
    """What each window buys, and what it adds to a round trip that a guest measures."""
    seconds = 3
    options = [*setting(f"vars.seconds={seconds}"), *hosts(options, ONE_MACHINE)]
    figures: Figures = {}
    round_trips = {}
    for window in ("0", "100us", "1ms", "10ms"):
        with experiment(scenario, [*options, "--window", window]) as results:
            summary = results.summary
            round_trips[window] = median_get_microseconds(results)
            figures |= {
                f"{window}: loaded slowdown": results.rate("wall_seconds", LOADED_FROM, LOADED_FROM + seconds),
                f"{window}: messages a simulated second": summary["messages_between_hosts"]
                / summary["virtual_seconds"],
                f"{window}: added to the median GET, us": round_trips[window] - round_trips["0"],
            }
    return figures | {"median GET with no window, us": round_trips["0"]}


def wan_windows(options: Options) -> Figures:
    return compare_windows("corvid/wan.yaml", options)


def dc_windows(options: Options) -> Figures:
    return compare_windows("corvid/dc.yaml", options)


def ten_cells(options: Options) -> Figures:
    """All 12,000 guests and 80,000 routers, with few enough connections for one machine."""
    light = setting("vars.groups=10", "vars.keys=6000", "vars.rate=20", "vars.seconds=1")
    with experiment("corvid/ten-cells.yaml", [*light, *options]) as results:
        return {"start-up, s": results.at(LOADED_FROM, "wall_seconds"), "whole command, s": results.wall_seconds}


def irregular(options: Options) -> Figures:
    """Corvid's guests, scattered over 80,000 routers with no symmetry."""
    with tempfile.TemporaryDirectory() as folder:
        graph = Path(folder) / "irregular.gml"
        write_irregular_graph(graph, side=283, seed=1)
        anywhere = (f"guests.{group}.at=dc" for group in ("primary", "second", "third"))
        network = setting(
            f"network.fabrics.dc={{file: {graph}}}", *anywhere, "network.long_paths=true", "vars.seconds=2"
        )
        with experiment("corvid/dc.yaml", [*network, *hosts(options, ONE_MACHINE)]) as results:
            return loaded_figures(results, until=LOADED_FROM + 2)


def link_failures(options: Options) -> Figures:
    """corvid-dc, in which 300 links fail and come back, dozens at a time."""
    failures = "{at: 2s, every: 10ms..30ms, count: 300, link: any, set: {down: true}, for: 500ms..2s}"
    with experiment("corvid/dc.yaml", [*setting(f"events=[{failures}]"), *hosts(options, ONE_MACHINE)]) as results:
        return loaded_figures(results)


def idle(options: Options) -> Figures:
    with experiment(str(ROOT / "benchmarks/scenarios/idle.yaml"), hosts(options, ONE_MACHINE)) as results:
        return {"whole command, s": results.wall_seconds, "CPU, s": results.cpu_seconds}


BULK_PATHS: dict[str, list[str]] = {
    "10 Gbit/s": [],
    "100 Gbit/s": ["bandwidth=100Gbps", "latency=200us", "queue=20MB", "seconds=1"],
    "100 ms, with loss": ["latency=50ms", "queue=100MB", "loss=0.001%", "seconds=60"],
    "4,096 flows": ["latency=1ms", "pairs=32", "streams=128"],
}


def bulk(options: Options) -> Figures:
    figures = {}
    for name, path in BULK_PATHS.items():
        settings = setting(*(f"vars.{assignment}" for assignment in path))
        with experiment(str(ROOT / "benchmarks/scenarios/bulk.yaml"), [*settings, *options]) as results:
            figures[f"{name}, wall time a packet, us"] = results.wall_seconds / results.summary["packets"]["sent"] * 1e6
    return figures


def hour(options: Options) -> Figures:
    """corvid-wan at a twentieth of the load. Growth is over the second half, when Redis's own buffers have settled."""
    seconds = 3600
    samples: list[Sample] = []
    longer = [*setting("vars.rate=50", f"vars.seconds={seconds}"), "--duration", f"{seconds + 15}s"]
    options = [*longer, *hosts(options, ["--hosts", "2"])]
    with experiment("corvid/wan.yaml", options, lambda folder: samples.extend(sample_until(folder, seconds))) as run:
        reached = run.summary["virtual_seconds"]
        middle = next(sample for sample in samples if sample.virtual_seconds >= reached / 2)
        last = [sample for sample in samples if sample.virtual_seconds < reached - 1][-1]
        figures = {"slowdown": run.wall_seconds / reached, "records, MB": run.record_bytes() / 1e6}
        for role, megabytes in last.megabytes.items():
            figures[f"{role}, MB at the end"] = megabytes
            figures[f"{role}, MB of growth"] = megabytes - middle.megabytes[role]
        return figures


TARGETS = (hello, wan, dc, store, mesh, pairs, incast, trace_cost, checkpoint_cost, crash, straggler)
TWINS = (zookeeper, postgresql, copies)
BREADTH = (crowded_host, hot_servers, wan_windows, dc_windows, ten_cells, irregular, link_failures, idle, bulk, hour)
BENCHMARKS: dict[str, Callable[[Options], Figures]] = {
    benchmark.__name__: benchmark for benchmark in (*TARGETS, *TWINS, *BREADTH, ceph, repair, vms, guest_kinds, readers)
}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Any other option is passed to `simclock run`.", allow_abbrev=False
    )
    parser.add_argument("--only", nargs="+", choices=BENCHMARKS, default=list(BENCHMARKS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1, help="each repeat takes the next seed")
    arguments, options = parser.parse_known_args()
    for name in arguments.only:
        seeds = range(arguments.first_seed, arguments.first_seed + arguments.repeats)
        runs = [BENCHMARKS[name]([*options, "--seed", str(seed)]) for seed in seeds]
        for figure in runs[0]:
            values = [run[figure] for run in runs]
            print(
                f"{name}: {figure}: {statistics.median(values):.3f} ({min(values):.3f} to {max(values):.3f})",
                flush=True,
            )


if __name__ == "__main__":
    main()
