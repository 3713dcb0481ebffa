"""Times the commands that gather and read a run's results, on corvid-wan with one second of load."""

import subprocess
import time
from pathlib import Path

from experiment import ROOT, SIMCLOCK, Figures, Options, setting
from loopback_cluster import loopback_cluster


def output_of(*words: str | Path) -> str:
    return subprocess.run([SIMCLOCK, *words], check=True, stdout=subprocess.PIPE, text=True).stdout.strip()


def seconds_of(*words: str | Path) -> float:
    began = time.monotonic()
    done = subprocess.run([SIMCLOCK, *words], stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    if done.returncode != 0:
        raise SystemExit(f"simclock {words[0]} failed:\n{done.stderr[-2000:]}")
    return time.monotonic() - began


def readers(options: Options) -> Figures:
    with loopback_cluster(2) as cluster:
        hosts = ["--cluster", str(cluster.file)]
        scenario = ROOT / "examples/corvid/wan.yaml"
        run = output_of("run", scenario, "--detach", *hosts, *setting("vars.seconds=1"), *options)
        # The first one waits for the run's end, so that the second only gathers and audits.
        seconds_of("attach", cluster.folder / "followed", *hosts, "--run", run)
        folder = cluster.results
        one_client = ["--guest", "client0", "--until", "2100ms"]
        return {
            "attach, s": seconds_of("attach", folder, *hosts, "--run", run),
            "verify, s": seconds_of("verify", folder),
            "report, s": seconds_of("report", folder),
            "trace of all packets, s": seconds_of("trace", folder),
            "trace of one client's hops, s": seconds_of("trace", folder, "--format", "hops", *one_client),
        }
