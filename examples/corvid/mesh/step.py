#!/usr/bin/python3
"""The steps of corvid-mesh. `build` forms and fills the cluster; `watch` times its failover and checks every key."""

import argparse
import binascii
import itertools
import resource
import socket
import time
from collections.abc import Callable, Sequence

SLOTS = 16384
PATIENCE_SECONDS = 600


class Node:
    def __init__(self, name: str) -> None:
        self.name = name
        self.stream = socket.create_connection((name, 6379)).makefile("rwb")

    def ask_all(self, commands: Sequence[str]) -> list[str]:
        self.stream.write("".join(f"{command}\r\n" for command in commands).encode())
        self.stream.flush()
        return [self.next_answer() for _ in commands]

    def ask(self, command: str) -> str:
        return self.ask_all([command])[0]

    def next_answer(self) -> str:
        line = self.stream.readline()
        has_body = line.startswith(b"$") and int(line[1:]) >= 0
        return (self.stream.read(int(line[1:]) + 2) if has_body else line).decode().strip()

    def expect(self, answers: dict[str, str]) -> None:
        for (command, wanted), found in zip(answers.items(), self.ask_all(list(answers))):
            if found != wanted:
                raise SystemExit(f"{self.name} answered {command} with {found!r}, not {wanted!r}")


def wait_until(what: str, is_done: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not is_done():
        if time.monotonic() > deadline:
            raise SystemExit(f"waited {PATIENCE_SECONDS} s for {what}")
        time.sleep(0.25)


def await_info(nodes: Sequence[Node], line: str) -> None:
    for node in nodes:
        wait_until(f"{line} on {node.name}", lambda: line in node.ask("CLUSTER INFO").split())


def slots_of(shard: int, shards: int) -> range:
    return range(SLOTS * shard // shards, SLOTS * (shard + 1) // shards)


def key_for_each_slot() -> dict[int, str]:
    keys: dict[int, str] = {}
    candidates = (f"key{number}" for number in itertools.count())
    while len(keys) < SLOTS:
        key = next(candidates)
        keys.setdefault(binascii.crc_hqx(key.encode(), 0) % SLOTS, key)
    return keys


def connect(group: str, count: int) -> list[Node]:
    return [Node(f"{group}{index}") for index in range(count)]


def build(doomed: int, kept: int, seed: str, until: float) -> None:
    began = time.monotonic()
    primaries, replicas = connect("doomed", doomed) + connect("primary", kept), connect("replica", doomed + kept)
    everyone = primaries + replicas
    for shard, node in enumerate(primaries):
        slots = slots_of(shard, len(primaries))
        node.expect(
            {f"CLUSTER SET-CONFIG-EPOCH {shard + 1}": "+OK", f"CLUSTER ADDSLOTSRANGE {slots[0]} {slots[-1]}": "+OK"}
        )
    for node in everyone[1:]:
        node.expect({f"CLUSTER MEET {socket.gethostbyname(everyone[0].name)} 6379": "+OK"})
    await_info(everyone, f"cluster_known_nodes:{len(everyone)}")
    for primary, replica in zip(primaries, replicas):
        follow = f"CLUSTER REPLICATE {primary.ask('CLUSTER MYID')}"
        wait_until(f"{replica.name} to know {primary.name}", lambda: replica.ask(follow) == "+OK")
    await_info(everyone, "cluster_state:ok")
    print(f"whole after {time.monotonic() - began:.1f} s")

    keys = key_for_each_slot()
    for shard, node in enumerate(primaries):
        node.expect({f"SET {keys[slot]} {seed}-{slot}": "+OK" for slot in slots_of(shard, len(primaries))})
        node.expect({f"WAIT 1 {PATIENCE_SECONDS * 1000}": ":1"})
    time.sleep(max(0, began + until - time.monotonic()))


def watch(doomed: int, kept: int, seed: str) -> None:
    began = time.monotonic()
    primaries, replicas = connect("primary", kept), connect("replica", doomed + kept)
    # The state `fail` may last for less than one poll, so wait for each replica to take its place.
    for node in replicas[:doomed]:
        wait_until(f"{node.name} to take over", lambda: "role:master" in node.ask("INFO replication").split())
    await_info(primaries + replicas, "cluster_state:ok")
    print(f"served again after {time.monotonic() - began:.1f} s")

    keys = key_for_each_slot()
    for shard, node in enumerate(replicas[:doomed] + primaries):
        node.expect({f"GET {keys[slot]}": f"{seed}-{slot}" for slot in slots_of(shard, doomed + kept)})
    print(f"checked {SLOTS} keys")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["build", "watch"])
    parser.add_argument("doomed", type=int, help="how many primaries lose power")
    parser.add_argument("kept", type=int, help="how many do not")
    parser.add_argument("seed", help="goes into every value")
    parser.add_argument("--until", type=float, default=0, help="`build` takes at least so many seconds")
    arguments = parser.parse_args()
    _, most_descriptors = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_descriptors, most_descriptors))
    if arguments.step == "build":
        build(arguments.doomed, arguments.kept, arguments.seed, arguments.until)
    else:
        watch(arguments.doomed, arguments.kept, arguments.seed)


if __name__ == "__main__":
    main()
