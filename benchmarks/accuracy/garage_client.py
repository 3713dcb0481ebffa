#!/usr/bin/python3
"""Usage: garage_client.py OBJECTS AT_ONCE HOST:PORT...

Makes a cluster of those Garage nodes, which serve RPC at PORT, S3 at the next and their admin API at the one after.
It stores so many objects of 64 KB and reads them back, and prints a line before, between and after those phases."""

import hashlib
import hmac
import http.client
import json
import random
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

OBJECT_BYTES = 64_000
ADMIN_TOKEN = "token"
Node = tuple[str, int]


def administer(node: Node, call: str, request: object = None) -> Any:
    while True:
        connection = http.client.HTTPConnection(node[0], node[1] + 2)
        try:
            body = None if request is None else json.dumps(request)
            connection.request(
                "POST" if body else "GET", f"/v2/{call}", body, {"Authorization": f"Bearer {ADMIN_TOKEN}"}
            )
        except ConnectionRefusedError:
            time.sleep(0.1)
            continue
        answer = connection.getresponse()
        if answer.status != 200:
            sys.exit(f"{call}: {answer.read().decode()}")
        return json.load(answer)


def make_cluster(nodes: list[Node]) -> tuple[str, str]:
    """Returns a key to the bucket."""
    ids = [next(iter(administer(node, "GetNodeInfo?node=self")["success"])) for node in nodes]
    peers = [f"{id}@{socket.gethostbyname(host)}:{port}" for id, (host, port) in zip(ids, nodes)]
    for place, node in enumerate(nodes):
        administer(node, "ConnectClusterNodes", peers[place + 1 :])
    roles = [{"id": id, "zone": id[:8], "capacity": 10**10, "tags": []} for id in ids]
    administer(nodes[0], "UpdateClusterLayout", {"roles": roles})
    administer(nodes[0], "ApplyClusterLayout", {"version": 1})
    time.sleep(2)
    key = administer(nodes[0], "CreateKey", {"name": "client"})
    bucket = administer(nodes[0], "CreateBucket", {"globalAlias": "bucket"})
    grant = {"bucketId": bucket["id"], "accessKeyId": key["accessKeyId"], "permissions": {"read": True, "write": True}}
    administer(nodes[0], "AllowBucketKey", grant)
    time.sleep(1)  # The third node may not have heard yet.
    return key["accessKeyId"], key["secretAccessKey"]


def signed(key: tuple[str, str], method: str, host: str, path: str, body: bytes) -> dict[str, str]:
    now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    headers = {"host": host, "x-amz-content-sha256": hashlib.sha256(body).hexdigest(), "x-amz-date": now}
    names, scope = ";".join(headers), f"{now[:8]}/garage/s3/aws4_request"
    lines = [method, path, "", *(f"{name}:{value}" for name, value in headers.items()), "", names]
    request = "\n".join([*lines, headers["x-amz-content-sha256"]])
    secret = f"AWS4{key[1]}".encode()
    for part in [
        *scope.split("/"),
        f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
    ]:
        secret = hmac.digest(secret, part.encode(), "sha256")
    credential = f"Credential={key[0]}/{scope}, SignedHeaders={names}, Signature={secret.hex()}"
    return {**headers, "authorization": f"AWS4-HMAC-SHA256 {credential}"}


def transfer(key: tuple[str, str], node: Node, method: str, numbers: range) -> None:
    connection = http.client.HTTPConnection(node[0], node[1] + 1)
    for number in numbers:
        contents, path = random.Random(number).randbytes(OBJECT_BYTES), f"/bucket/{number}"
        body, expected = (contents, b"") if method == "PUT" else (b"", contents)
        connection.request(method, path, body, signed(key, method, node[0], path, body))
        if (answer := connection.getresponse().read()) != expected:
            sys.exit(f"{method} {path}: {answer[:200]!r}")


def main() -> None:
    objects, at_once = map(int, sys.argv[1:3])
    nodes = [(host, int(port)) for host, port in (word.split(":") for word in sys.argv[3:])]
    key = make_cluster(nodes)
    for method in ["PUT", "GET"]:
        print(method, flush=True)
        with ThreadPoolExecutor(at_once) as threads:
            shares = [range(first, objects, at_once) for first in range(at_once)]
            list(threads.map(lambda share: transfer(key, nodes[share.start % len(nodes)], method, share), shares))
        time.sleep(1)  # For the third copies, and what is done in the background.
    print("end", flush=True)


main()
