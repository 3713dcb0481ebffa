#!/usr/bin/env python3
"""A generic workload and checker for ZooKeeper: client.py SECONDS SERVER...

Three writers create numbered nodes. At the end, every server must have the same nodes, and all that were acknowledged."""
import random
import socket
import struct
import sys
import threading
import time

seconds, servers = float(sys.argv[1]), sys.argv[2:]
now = time.monotonic
acknowledged: set[str] = set()


def string(text: str) -> bytes:
    return struct.pack(">i", len(text)) + text.encode()


class Session:
    def __init__(self, server: str) -> None:
        self.socket = socket.create_connection((server, 2181), 0.5)
        self.replies = self.socket.makefile("rb")
        self.exchange(struct.pack(">iqiqi16x", 0, 0, 4000, 0, 16))

    def exchange(self, body: bytes) -> bytes:
        self.socket.sendall(struct.pack(">i", len(body)) + body)
        return self.replies.read(struct.unpack(">i", self.replies.read(4))[0])

    def call(self, operation: int, body: bytes) -> bytes:
        reply = self.exchange(struct.pack(">ii", 1, operation) + body)
        if struct.unpack_from(">iqi", reply)[2]:
            raise OSError
        return reply[16:]

    def children(self) -> set[str]:
        self.call(9, string("/"))
        reply, at, names = self.call(8, string("/") + b"\0"), 4, set()
        while at < len(reply):
            (length,) = struct.unpack_from(">i", reply, at)
            names.add(reply[at + 4 : at + 4 + length].decode())
            at += 4 + length
        return names


def write(writer: int) -> None:
    session, n = None, 0
    while now() < end:
        n += 1
        try:
            session = session or Session(random.choice(servers))
            session.call(
                1,
                string(f"/{writer}.{n}")
                + string("")
                + struct.pack(">ii", 1, 31)
                + string("world")
                + string("anyone")
                + bytes(4),
            )
            acknowledged.add(f"{writer}.{n}")
        except (OSError, struct.error):
            session = None
        time.sleep(random.uniform(0, 0.1))


end, final = now() + seconds, []
writers = [threading.Thread(target=write, args=(w,)) for w in range(3)]
for thread in writers:
    thread.start()
for thread in writers:
    thread.join()
for server in servers:
    for attempt in range(40):
        try:
            final.append(Session(server).children())
            break
        except (OSError, struct.error):
            time.sleep(0.5)
lost = set().union(*(acknowledged - names for names in final))
print(
    *sorted(lost)[:5],
    f"acknowledged={len(acknowledged)} lost={len(lost)} diverged={sum(n != final[0] for n in final)} down={len(servers) - len(final)}",
    flush=True,
)
