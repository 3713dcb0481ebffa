"""Runs seeded trials, and judges each. The status is 1 if a promise is broken, and 2 if a trial could not be set up."""

import argparse
import json
import os
import shutil
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, replace
from pathlib import Path

from drill.judge import Judge, Promise
from drill.plan import Plan, draw
from drill.record import Record

# No process, mount or packet outlives or leaves a trial.
NAMESPACES = ["--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]


def try_plan(plan: Plan, folder: Path) -> Judge:
    folder.mkdir(parents=True)
    (folder / "plan.json").write_text(json.dumps(asdict(plan)))
    as_root = [] if plan.has_real_disks else ["--user", "--map-root-user"]
    # The shell is process 1, and reaps orphans.
    trial = ["bash", "-c", '"$@"; exit $?', "trial", sys.executable, "-m", "drill.trial", str(folder.absolute())]
    environment = dict(os.environ, PYTHONPATH=str(Path(__file__).resolve().parents[1]))
    subprocess.run(["setpriv", "--pdeathsig", "KILL", "unshare", *as_root, *NAMESPACES, *trial], env=environment)
    return Judge(Record(folder))


def report(judge: Judge) -> Judge:
    plan = judge.plan
    verdict = "BROKEN" if judge.breaches else "holds" if judge.is_whole else "NOT SET UP"
    cluster = f"{len(plan.racks)} hosts{' in racks' * any(plan.racks)}, {plan.copies} copies"
    lines = [
        f"seed {plan.seed}: {verdict}: {cluster}, {plan.guests}{', detached' * plan.detached}: {' '.join(plan.steps)}"
    ]
    lines += [f"    {promise.value}: {detail[:1200]}" for promise, detail in judge.breaches.items()]
    print("\n".join(lines), flush=True)
    return judge


def try_seed(seed: int, flags: argparse.Namespace) -> Judge:
    plan = replace(draw(seed, flags.steps), has_real_disks=flags.real_disks, **flags.set)
    judge = report(try_plan(plan, flags.out / str(seed)))
    if judge.is_whole and not judge.breaches:
        shutil.rmtree(judge.record.folder)
    return judge


def seeds_in(text: str) -> range:
    first, _, last = text.partition("..")
    return range(int(first), int(last or first) + 1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("out", type=Path, help="a new folder, in which the records of failed trials stay")
    parser.add_argument("--seeds", type=seeds_in, default="1..20", help="N or FIRST..LAST")
    parser.add_argument("--steps", type=int, default=6, help="in each trial")
    parser.add_argument("--jobs", type=int, default=2, help="trials at once")
    parser.add_argument("--real-disks", action="store_true", help="power cuts lose what was not synced; needs root")
    parser.add_argument("--set", type=json.loads, default={}, help="JSON that replaces fields of each plan")
    flags = parser.parse_args()
    if flags.out.exists():
        parser.error(f"{flags.out} exists already")
    with ThreadPoolExecutor(flags.jobs) as pool:
        judges = list(pool.map(lambda seed: try_seed(seed, flags), flags.seeds))
    checks = sum((judge.checks for judge in judges), Counter[Promise]())
    for promise in Promise:
        print(
            f"{promise.value}: {checks[promise]} checks, broken in {sum(promise in each.breaches for each in judges)} trials"
        )
    return 1 if any(judge.breaches for judge in judges) else 0 if all(judge.is_whole for judge in judges) else 2
