#!/usr/bin/python3
"""check_history.py RESULTS: checks that each read of corvid-repair gave the latest write, whichever client made it.

Every answer has the object's version. That puts the object's requests in one order, with each write before the reads
of its version. The history is linearizable if that order agrees with the clock, and with what each read held.
"""

import re
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

ANSWER = re.compile(r"\S+ (read|write) \S+ ms, from (\d+) to (\d+): object (\d+) version (\d+) extent (\d+) holds(.+)")
LOADED = 0


class Request(NamedTuple):
    version: int
    is_read: bool
    began: int
    ended: int
    first_extent: int
    writes: list[int]
    guest: str

    def __str__(self) -> str:
        return f"{self.guest}'s {'read' if self.is_read else 'write'} of version {self.version} at {self.began} ns"


def read_histories(results: Path) -> dict[int, list[Request]]:
    histories = defaultdict(list)
    for output in sorted([*results.glob("guests/client*/stdout"), *results.glob("guests/reader*/stdout")]):
        guest, lines = output.parent.name, output.read_text().splitlines()
        answers = [answer for line in lines if (answer := ANSWER.fullmatch(line))]
        if not lines or not lines[-1].startswith(f"done: {len(answers)} "):
            sys.exit(f"{guest} did not print an answer for each of its requests")
        for answer in answers:
            began, ended, number, version, extent = map(int, answer.group(2, 3, 4, 5, 6))
            writes = [*map(int, answer[7].split())]
            histories[number].append(Request(version, answer[1] == "read", began, ended, extent, writes, guest))
    return histories


def faults_in(history: list[Request]) -> Iterator[str]:
    held: dict[int, int] = {}
    history.sort()
    last_to_begin, version_written = history[0], None
    for request in history:
        if request.ended < last_to_begin.began:
            yield f"{last_to_begin} is stale, since {request} had been answered by then"
        if request.began > last_to_begin.began:
            last_to_begin = request
        if not request.is_read:
            if request.version == version_written:
                yield f"{request} has the version of another write"
            held[request.first_extent], version_written = request.writes[0], request.version
        for extent, write in enumerate(request.writes, request.first_extent):
            if write != (latest := held.get(extent, LOADED)):
                yield f"{request} found write {write} in extent {extent}, where the latest was {latest}"


def main(results: Path) -> None:
    histories = read_histories(results)
    if not histories:
        sys.exit("no client made a request")
    for number, history in sorted(histories.items()):
        for fault in faults_in(history):
            sys.exit(f"object {number}: {fault}")
    print(f"{sum(map(len, histories.values()))} requests for {len(histories)} objects are linearizable")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
