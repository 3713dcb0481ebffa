#!/usr/bin/env python3
"""A generic workload and checker for NATS JetStream: client.py SECONDS SERVER...

Three writers publish numbered messages to one stream of three replicas. At the end, every acknowledged one is read back."""
import base64
import json
import random
import socket
import sys
import threading
import time
from typing import Any

seconds, servers = float(sys.argv[1]), sys.argv[2:]
now = time.monotonic
acknowledged: list[tuple[int, str, float]] = []


class Connection:
    socket: Any = None
    asked = 0

    def ask(self, subject: str, body: str) -> Any:
        """Gives the reply, or None if there was none in time."""
        try:
            if not self.socket:
                self.socket = socket.create_connection((random.choice(servers), 4222), 0.5)
                self.lines, self.inbox = self.socket.makefile("rb"), f"in.{random.getrandbits(64)}"
                self.socket.sendall(f'CONNECT {{"verbose":false}}\r\nSUB {self.inbox}.* 1\r\n'.encode())
            self.asked += 1
            self.socket.sendall(f"PUB {subject} {self.inbox}.{self.asked} {len(body)}\r\n{body}\r\n".encode())
            for line in self.lines:
                words = line.decode().split()
                if words == ["PING"]:
                    self.socket.sendall(b"PONG\r\n")
                if words[:1] == ["MSG"]:
                    reply = self.lines.read(int(words[-1]) + 2)
                    if words[1] == f"{self.inbox}.{self.asked}":
                        return json.loads(reply)
        except (OSError, ValueError):
            time.sleep(0.05)
        self.socket = None

    def insist(self, subject: str, body: str, patience: float) -> Any:
        give_up = now() + patience
        while now() < give_up:
            reply = self.ask(subject, body)
            if reply and reply.get("error", {}).get("code", 0) in (0, 404):
                return reply
            time.sleep(0.2)


def write(writer: int) -> None:
    c, n = Connection(), 0
    while now() < end:
        n += 1
        reply = c.ask("events", f"{writer}.{n}")
        if reply and "error" not in reply:
            acknowledged.append((reply["seq"], f"{writer}.{n}", now()))
        time.sleep(random.uniform(0, 0.2))


c, lost, down = Connection(), [], 0
assert c.insist(
    "$JS.API.STREAM.CREATE.s",
    json.dumps({"name": "s", "subjects": ["events"], "num_replicas": 3, "storage": "file"}),
    30,
)
print("created", flush=True)
end = now() + seconds
writers = [threading.Thread(target=write, args=(w,)) for w in range(3)]
for thread in writers:
    thread.start()
for thread in writers:
    thread.join()
time.sleep(10)
for sequence, value, at in acknowledged:
    reply = c.insist("$JS.API.STREAM.MSG.GET.s", json.dumps({"seq": sequence}), 60)
    if not reply:
        down = 1
        break
    found = base64.b64decode(reply.get("message", {}).get("data", "")).decode()
    if found != value:
        lost.append(
            f"{value}, acknowledged at {at - 100:.6f} as number {sequence}, is now {found or reply['error']['description']}"
        )
print(*lost[:3], f"acknowledged={len(acknowledged)} lost={len(lost)} down={down}", sep="\n", flush=True)
