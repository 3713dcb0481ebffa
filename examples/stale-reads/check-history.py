#!/usr/bin/python3
"""check-history.py RESULTS: exits with 0 if the clients' histories of a register are linearizable.

It is Wing and Gong's search, which never visits a state twice. Guests' monotonic clocks are true time, so the histories
can simply be joined. No value may be written twice.
"""

import json
import math
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple


class Operation(NamedTuple):
    call: int
    returned: float
    is_write: bool
    value: str | None
    client: str


def read_histories(results: Path) -> list[Operation]:
    operations = [
        Operation(each["call"], each["return"] or math.inf, each["op"] == "write", each["value"], file.parts[-3])
        for file in results.glob("guests/*/files/history.jsonl")
        for each in map(json.loads, file.read_text().splitlines())
    ]
    # A write that never returned, and that nobody saw, can always come last.
    seen = {each.value for each in operations if not each.is_write}
    return sorted(
        (each for each in operations if each.returned < math.inf or each.value in seen), key=lambda each: each.call
    )


def candidates(operations: list[Operation], placed: int) -> Iterator[int]:
    """Those that may come next: no other that is yet to be placed had returned when they were called."""
    deadline = math.inf
    for index in range((~placed & placed + 1).bit_length() - 1, len(operations)):
        if operations[index].call > deadline:
            return
        if not placed >> index & 1:
            deadline = min(deadline, operations[index].returned)
            yield index


def find_obstacle(operations: list[Operation]) -> Operation | None:
    """The read at which the longest valid order stops. None if there is an order of all."""
    stack: list[tuple[int, str | None]] = [(0, None)]  # A bit for each operation that is placed, and the value then.
    visited = set(stack)
    furthest = 0
    while stack and furthest.bit_count() < len(operations):
        placed, value = stack.pop()
        furthest = max(furthest, placed, key=int.bit_count)
        for index in candidates(operations, placed):
            state = (placed | 1 << index, operations[index].value)
            if (operations[index].is_write or operations[index].value == value) and state not in visited:
                visited.add(state)
                stack.append(state)
    return next((operations[index] for index in candidates(operations, furthest)), None)


def main() -> None:
    operations = read_histories(Path(sys.argv[1]))
    if all(each.is_write for each in operations):
        sys.exit("no client has read anything")
    if obstacle := find_obstacle(operations):
        sys.exit(f"no order explains that {obstacle.client} read '{obstacle.value}' at {obstacle.call / 1e9:.3f}")
    print(f"{len(operations)} operations are linearizable")


if __name__ == "__main__":
    main()
