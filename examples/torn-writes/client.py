#!/usr/bin/python3
"""Puts values into a store for 4 s. Whenever it has had to connect again, it checks all that the store holds."""

import random
import socket
import sys
import time

VALUE_BYTES = 2044
BATCH = 8


def value_at(index: int) -> bytes:
    return random.Random(index).randbytes(VALUE_BYTES)


def main() -> None:
    end = time.monotonic() + 4
    acknowledged = 0
    lost: set[int] = set()
    wrong: set[int] = set()
    while True:
        try:
            with socket.create_connection((sys.argv[1], 7000), timeout=0.2) as store, store.makefile("rb") as replies:
                held = int.from_bytes(replies.read(4), "little")
                lost |= set(range(held, acknowledged))
                wrong |= {index for index in range(held) if replies.read(VALUE_BYTES) != value_at(index)}
                while time.monotonic() < end:
                    store.sendall(b"".join(value_at(held + index) for index in range(BATCH)))
                    if replies.read(1) != b"+":
                        raise ConnectionError
                    acknowledged = held = held + BATCH
                break
        except OSError:
            time.sleep(0.05)
    print(f"{acknowledged} values stored, {len(lost)} lost, {len(wrong)} wrong")


if __name__ == "__main__":
    main()
