#!/usr/bin/python3
"""client.py SET SECONDS NODE...: adds numbers to a set for so long, and then counts the acknowledged ones that it lacks."""

import itertools
import random
import socket
import sys
import time


class Cluster:
    def __init__(self, nodes: list[str]) -> None:
        self.nodes = nodes
        self.node = random.choice(nodes)
        self.connection: socket.socket | None = None

    def ask(self, command: str) -> int | None:
        """The number that it answers. None if it does not, and then another node is tried next."""
        try:
            self.connection = self.connection or socket.create_connection((self.node, 6379), timeout=0.3)
            self.connection.sendall(command.encode() + b"\r\n")
            reply = self.connection.recv(1000).decode()
        except OSError:
            reply = ""
        if reply.startswith(":"):
            return int(reply[1:])
        self.connection = None
        self.node = reply.split()[2].split(":")[0] if reply.startswith("-MOVED") else random.choice(self.nodes)
        return None

    def insist(self, command: str) -> int:
        while (answer := self.ask(command)) is None:
            time.sleep(0.05)
        return answer


def main() -> None:
    key, seconds, *nodes = sys.argv[1:]
    cluster = Cluster(nodes)
    end = time.monotonic() + float(seconds)
    acknowledged = []
    for number in itertools.takewhile(lambda _: time.monotonic() < end, itertools.count()):
        if cluster.ask(f"SADD {key} {number}") is not None:
            acknowledged.append(number)
        time.sleep(0.02)
    time.sleep(5)
    lost = sum(not cluster.insist(f"SISMEMBER {key} {number}") for number in acknowledged)
    print(f"acknowledged={len(acknowledged)} lost={lost}")


main()
