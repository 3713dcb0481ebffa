#!/usr/bin/python3
"""client.py MEMBER READS SECONDS: writes and reads one key, and keeps each operation in history.jsonl."""

import base64
import http.client
import json
import random
import socket
import sys
import time
from typing import Any

KEY = base64.b64encode(b"register").decode()


def post(member: str, action: str, request: dict[str, Any]) -> Any:
    connection = http.client.HTTPConnection(member, 2379, timeout=0.3)
    connection.request("POST", f"/v3/kv/{action}", json.dumps({"key": KEY} | request))
    response = connection.getresponse()
    if response.status != 200:
        raise OSError(response.reason)
    return json.load(response)


def write(member: str, value: str) -> dict[str, Any]:
    """One that fails may yet take effect, so it never returns."""
    operation: dict[str, Any] = {"op": "write", "value": value, "call": time.monotonic_ns()}
    try:
        post(member, "put", {"value": base64.b64encode(value.encode()).decode()})
    except OSError:
        return operation | {"return": None}
    return operation | {"return": time.monotonic_ns()}


def read(member: str, is_serializable: bool) -> dict[str, Any] | None:
    call = time.monotonic_ns()
    try:
        found = post(member, "range", {"serializable": is_serializable}).get("kvs")
    except OSError:
        return None
    value = base64.b64decode(found[0]["value"]).decode() if found else None
    return {"op": "read", "value": value, "call": call, "return": time.monotonic_ns()}


def main() -> None:
    member, reads, seconds = sys.argv[1:]
    end = time.monotonic() + float(seconds)
    with open("history.jsonl", "w") as history:
        while (now := time.monotonic()) < end:
            value = f"{socket.gethostname()} at {now:.3f}"
            if operation := write(member, value) if random.random() < 0.4 else read(member, reads == "serializable"):
                print(json.dumps(operation), file=history)
            time.sleep(random.uniform(0.01, 0.1))


main()
