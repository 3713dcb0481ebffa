#!/usr/bin/python3
"""What many echo servers cost to simulate, in each language, for docs/performance.md.

benchmarks/runtimes/compare.py [ROW...] [--pairs N] [--cpu MODEL] [--simclock PROGRAM]... [-- OPTIONS FOR RUN]
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.insert(0, str(HERE.parent))
from experiment import SIMCLOCK, Results, children_cpu_seconds  # noqa: E402

SITES = 40
LOADED_FROM = 2
FILES = ["echo.py", "echo.js", "classes"]
# A server, and its client.
ROWS = {
    "go": ("./fixed", "./fixed"),
    "go-pie": ("./pie", "./pie"),
    "python": ("/usr/bin/python3 echo.py", "./pie"),
    "node": ("node echo.js", "./pie"),
    "java": ("java -cp classes Echo", "./pie"),
}


def build(folder: Path) -> None:
    for name, mode in [("fixed", "default"), ("pie", "pie")]:
        command = ["go", "build", f"-buildmode={mode}", "-o", str(folder / name), str(HERE / "echo.go")]
        subprocess.run(command, check=True, env=os.environ | {"CGO_ENABLED": "0"})
    subprocess.run(["javac", "-d", folder / "classes", HERE / "Echo.java"], check=True)
    for script in ["echo.py", "echo.js"]:
        (folder / script).write_bytes((HERE / script).read_bytes())


def scenario(row: str, arguments: argparse.Namespace) -> dict[str, object]:
    """Sites are 1 ms apart, and each client is at the site after its server's."""
    server, client = ROWS[row]
    both = {"count": arguments.pairs} | ({"cpu": arguments.cpu} if arguments.cpu else {})
    return {
        "duration": "60s",
        "network": {
            "routers": {"hub": {}, "site": {"count": SITES}},
            "links": [{"count": SITES, "between": ["site{{index}}", "hub"], "latency": "500us"}],
        },
        "guests": {
            "server": both | {"at": f"site{{{{index % {SITES}}}}}", "run": server, "files": FILES, "expect": "running"},
            "client": both
            | {
                "at": f"site{{{{(index + 1) % {SITES}}}}}",
                "start": f"{{{{{LOADED_FROM * 1000 - 100} + index % 50}}}}ms",
                "run": f"{client} server{{{{index}}}} {arguments.rate} {arguments.seconds + 0.1}",
            },
        },
    }


def measure(simclock: Path, file: Path, seconds: float, options: list[str]) -> str:
    with tempfile.TemporaryDirectory(dir=file.parent) as parent:
        folder = Path(parent) / "results"
        cpu_before, began = children_cpu_seconds(), time.monotonic()
        run = subprocess.run([simclock, "run", file, "--out", folder, *options], capture_output=True, text=True)
        if run.returncode != 0:
            raise SystemExit(f"{file.stem} failed:\n{run.stderr[-2000:]}")
        results = Results(folder, time.monotonic() - began, children_cpu_seconds() - cpu_before)
        loaded = (LOADED_FROM, LOADED_FROM + seconds)
        slowdown = results.rate("wall_seconds", *loaded)
        return (
            f"loaded slowdown {slowdown:.3f}, {slowdown / results.rate('packets', *loaded) * 1e6:.2f} µs a packet; "
            f"in all {results.wall_seconds:.1f} s, {results.cpu_seconds:.1f} s of CPU; {results.summary['digest'][:8]}"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="*", default=list(ROWS))
    parser.add_argument("--pairs", type=int, default=300)
    parser.add_argument("--rate", type=float, default=400, help="requests a second from each client")
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--cpu")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--simclock", type=Path, action="append", help="several are timed alternately")
    words = [*sys.argv[1:], "--"]
    arguments, options = parser.parse_args(words[: words.index("--")]), words[words.index("--") + 1 : -1]
    with tempfile.TemporaryDirectory(prefix="simclock-benchmark-") as name:
        build(Path(name))
        for row in arguments.rows * arguments.repeats:
            file = Path(name) / f"{row}.json"
            file.write_text(json.dumps(scenario(row, arguments)))
            for simclock in arguments.simclock or [SIMCLOCK]:
                print(f"{row}, {simclock}: {measure(simclock, file, arguments.seconds, options)}", flush=True)


if __name__ == "__main__":
    main()
