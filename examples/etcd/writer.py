#!/usr/bin/python3
"""Usage: writer.py SECONDS MEMBER...

Writes to etcd without a break, and turns to the next member when one does not answer. It stops at the first write that
succeeds after SECONDS, and prints the longest that it waited between two."""

import itertools
import socket
import sys
import time

PATIENCE_SECONDS = 0.05
BODY = b'{"key": "a2V5", "value": "dmFsdWU="}'
REQUEST = b"POST /v3/kv/put HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s" % (len(BODY), BODY)


def put(member: str) -> bool:
    try:
        with socket.create_connection((member, 2379), PATIENCE_SECONDS) as connection:
            connection.sendall(REQUEST)
            return connection.makefile("rb").read().startswith(b"HTTP/1.0 200")
    except OSError:
        return False


def main() -> None:
    end = time.monotonic() + float(sys.argv[1])
    members = itertools.cycle(sys.argv[2:])
    member = next(members)
    written: list[float] = []
    while not written or written[-1] < end:
        if put(member):
            written.append(time.monotonic())
        else:
            member = next(members)
        time.sleep(0.01)
    longest = max(later - earlier for earlier, later in itertools.pairwise(written))
    print(f"{len(written)} writes; longest wait: {longest * 1000:.1f} ms")


main()
