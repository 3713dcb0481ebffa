"""Judges a results folder, and copies of the hosts' data folders, against docs/promises.md."""

import argparse
from pathlib import Path

from .evidence import Evidence, Glimpse, Silence, read_disk
from .verdict import CHECKS, skipped, violations


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("results", type=Path)
    parser.add_argument("--disks", type=Path, nargs="+", default=[], metavar="DIR", help="a data folder for each host")
    parser.add_argument("--reference", type=Path, metavar="DIR", help="the results of the same scenario without faults")
    parser.add_argument(
        "--silent",
        type=float,
        nargs=2,
        action="append",
        default=[],
        metavar=("FROM", "UNTIL"),
        help="wall_seconds between which a host with guests was silent; it may be repeated",
    )
    return parser.parse_args()


def silence_between(progress, start, until):
    """Only until the next epoch, which goes on without that host."""
    lines = [line for line in progress if start <= line["wall_seconds"] <= until]
    if len(lines) < 2:
        raise ValueError(f"progress.jsonl has fewer than two lines between {start} and {until} s")
    return Silence("a host", lines[0], [line for line in lines if line["epoch"] == lines[0]["epoch"]][-1])


def gather(arguments):
    evidence = Evidence(arguments.results)
    if missing := [str(disk) for disk in arguments.disks if not disk.is_dir()]:
        raise ValueError(f"no such folder: {', '.join(missing)}")
    if arguments.disks:
        run = evidence.summary["run"]
        disks = {disk.resolve(): read_disk(evidence.library, disk, run) for disk in arguments.disks}
        evidence.glimpses.append(Glimpse("at the end", evidence.claim, disks))
    evidence.silences = [silence_between(evidence.progress, *span) for span in arguments.silent]
    evidence.reference = arguments.reference and Evidence(arguments.reference)
    return evidence


def main():
    try:
        evidence = gather(parse_arguments())
    except (OSError, ValueError) as error:
        print(f"check: {error}")
        return 2
    found, untested = violations(evidence), skipped(evidence)
    for name in (check.__name__ for check in CHECKS):
        print("BROKEN " if name in found else "skipped" if name in untested else "holds  ", name.replace("_", " "))
        for finding in found.get(name, []):
            print("         ", finding)
    lines = sum(map(len, evidence.lines.values()))
    print(
        f"{evidence.summary['status']}: {len(evidence.library.segments)} segments, {len(evidence.packets)} packets, {lines} lines"
    )
    return 1 if found else 0
