#!/usr/bin/python3
"""Usage: steady_writer.py NAME RATE SECONDS MEMBER...

Writes new keys to etcd with Poisson arrivals, however slow the answers are, and tries each at one member after another
until it succeeds. It prints each write's latency from when that was due, and at the end how many of them are lost."""

import asyncio
import base64
import itertools
import json
import random
import sys
import time
from typing import Any

PATIENCE_SECONDS = 0.1
PAUSE_SECONDS = 0.01
# With no bound, the tries after a long outage would keep this program too busy to hear any answer in time.
PLACES = asyncio.Semaphore(128)


def encoded(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


async def ask_once(member: str, call: str, body: bytes) -> Any:
    reader, writer = await asyncio.open_connection(member, 2379)
    try:
        writer.write(b"POST /v3/kv/%s HTTP/1.0\r\nContent-Length: %d\r\n\r\n%s" % (call.encode(), len(body), body))
        head, _, answer = (await reader.read()).partition(b"\r\n\r\n")
    finally:
        writer.close()
    if not head.startswith(b"HTTP/1.0 200"):
        raise ConnectionError(head)
    return json.loads(answer)


async def ask(members: list[str], call: str, request: dict[str, str]) -> Any:
    for member in itertools.cycle(random.sample(members, len(members))):
        try:
            async with PLACES:
                return await asyncio.wait_for(ask_once(member, call, json.dumps(request).encode()), PATIENCE_SECONDS)
        except (OSError, asyncio.TimeoutError):
            await asyncio.sleep(PAUSE_SECONDS)


async def write(members: list[str], key: str, due: float) -> str:
    await ask(members, "put", {"key": key, "value": key})
    print(f"write {(time.monotonic() - due) * 1000:.3f} ms", flush=True)
    return key


async def main(name: str, rate: float, seconds: float, members: list[str]) -> None:
    writes: list[asyncio.Task[str]] = []
    start = time.monotonic()
    due = start
    while (due := due + random.expovariate(rate)) < start + seconds:
        await asyncio.sleep(due - time.monotonic())
        writes.append(asyncio.create_task(write(members, encoded(f"{name}/{len(writes)}"), due)))
    acknowledged = set(await asyncio.gather(*writes))
    stored = await ask(members, "range", {"key": encoded(f"{name}/"), "range_end": encoded(f"{name}0")})
    print(f"lost {len(acknowledged - {pair['value'] for pair in stored.get('kvs', [])})}")


asyncio.run(main(sys.argv[1], float(sys.argv[2]), float(sys.argv[3]), sys.argv[4:]))
