#!/usr/bin/python3
"""A store that appends values to a log, and syncs before it answers. With `--checksums`, it checks the log as it starts."""

import os
import socket
import sys
import zlib

VALUE_BYTES = 2044
RECORD_BYTES = VALUE_BYTES + 4
BATCH = 8


def record_of(value: bytes) -> bytes:
    return value + zlib.crc32(value).to_bytes(4, "little")


def recover(log: int) -> list[bytes]:
    """Gives the values, and cuts off what follows them. Without checksums, every whole record is taken on trust."""
    values = []
    while len(record := os.read(log, RECORD_BYTES)) == RECORD_BYTES:
        if "--checksums" in sys.argv and record != record_of(record[:VALUE_BYTES]):
            break
        values.append(record[:VALUE_BYTES])
    os.ftruncate(log, len(values) * RECORD_BYTES)
    os.fsync(log)
    return values


def serve(client: socket.socket, log: int, values: list[bytes]) -> None:
    """Sends all the values, and then takes batches of new ones."""
    client.sendall(len(values).to_bytes(4, "little") + b"".join(values))
    requests = client.makefile("rb")
    while len((batch := [requests.read(VALUE_BYTES) for _ in range(BATCH)])[-1]) == VALUE_BYTES:
        os.write(log, b"".join(map(record_of, batch)))
        os.fdatasync(log)
        values += batch
        client.sendall(b"+")


def main() -> None:
    log = os.open("log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
    values = recover(log)
    server = socket.create_server(("", 7000))
    while True:
        with server.accept()[0] as client:
            serve(client, log, values)


if __name__ == "__main__":
    main()
