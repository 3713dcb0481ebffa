#!/usr/bin/env python3
"""A generic workload and checker for etcd: client.py SECONDS MEMBER...

Four workers put, delete, compare-and-swap and read ten keys, grant and revoke leases, and seldom compact or defragment.
One watcher follows each member.
The history is then judged by etcd's own revisions, and each kind of anomaly is counted on the last line."""
import base64
import http.client
import json
import random
import socket
import sys
import threading
import time
from typing import Any

seconds, members = float(sys.argv[1]), sys.argv[2:]
now = time.monotonic
end = now() + seconds


def b64(plain: str) -> str:
    return base64.b64encode(plain.encode()).decode()


def text(coded: str | None) -> str:
    return base64.b64decode(coded or "").decode()


ALL = {"key": b64("k"), "range_end": b64("l")}
history: list[tuple[Any, ...]] = []
revoked: set[str] = set()
streams: dict[str, list[tuple[int, str, str | None]]] = {m: [] for m in members}
anomalies: list[tuple[Any, ...]] = []
latest = 1


def connect(member: str, timeout: float) -> http.client.HTTPConnection:
    c = http.client.HTTPConnection(member, 2379, timeout=timeout)
    c.connect()
    c.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return c


def call(c: http.client.HTTPConnection, path: str, body: Any) -> Any:
    c.request("POST", "/v3/" + path, json.dumps(body).encode())
    r = c.getresponse()
    data = r.read()
    if r.status != 200:
        raise ValueError(data)
    return json.loads(data)


def work(worker: int) -> None:
    global latest
    rng, c, n = random.Random(), None, 0
    seen: dict[str, int] = {}
    leases: list[str] = []
    revoked_here: list[str] = []
    while now() < end:
        n += 1
        key = f"k{rng.randrange(10)}"
        value: str | None = f"{worker}.{n}"
        kind = rng.choices(
            ["put", "delete", "swap", "get", "grant", "revoke", "compact", "defragment"], [32, 18, 18, 19, 5, 5, 2, 1]
        )[0]
        begin = now()
        try:
            if not c:
                member = rng.choice(members)
                c, revoked_here = connect(member, 0.5), []
            put, wrote = {"key": b64(key), "value": b64(f"{worker}.{n}")}, True
            if kind == "put":
                r = call(c, "kv/put", put)
                revoked.update(revoked_here)  # A later write on the same connection shows that these were saved.
            elif kind == "delete":
                r = call(c, "kv/deleterange", {"key": b64(key)})
                wrote, value = "deleted" in r, None
            elif kind == "swap":
                compare = {"key": b64(key), "target": "MOD", "mod_revision": seen.get(key, 0)}
                r = call(c, "kv/txn", {"compare": [compare], "success": [{"request_put": put}]})
                wrote = r.get("succeeded", False)
            elif kind == "get":
                r, wrote = call(c, "kv/range", ALL), False
                seen = {text(kv["key"]): int(kv["mod_revision"]) for kv in r.get("kvs", [])}
            elif kind in ("grant", "revoke"):
                if kind == "grant" or not leases:
                    leases.append(call(c, "lease/grant", {"TTL": 1000})["ID"])
                else:
                    lease = leases.pop(rng.randrange(len(leases)))
                    call(c, "kv/lease/revoke", {"ID": lease})
                    revoked_here.append(lease)
                continue
            else:
                call(
                    c,
                    *(("kv/compaction", {"revision": latest}) if kind == "compact" else ("maintenance/defragment", {})),
                )
                continue
            revision = int(r["header"]["revision"])
            latest = max(latest, revision)
            history.append((begin, now(), member, kind, key, value, wrote, revision))
        except ValueError:
            pass
        except (OSError, http.client.HTTPException):
            c = None
            time.sleep(0.05)
        time.sleep(rng.uniform(0, 0.04))


def watch(member: str) -> None:
    start = 2
    while True:
        try:
            c = connect(member, 5)
            c.request("POST", "/v3/watch", json.dumps({"create_request": dict(ALL, start_revision=start)}).encode())
            for line in c.getresponse():
                r = json.loads(line)["result"]
                if r.get("canceled"):
                    start = max(start, int(r.get("compact_revision", 0)))
                    break
                for e in r.get("events", []):
                    revision = int(e["kv"]["mod_revision"])
                    if revision != start:
                        anomalies.append(
                            (
                                "watch_back" if revision < start else "watch_gap",
                                f"at {now() - 100:.6f} s {member} sent revision {revision} when {start} was due",
                                start,
                            )
                        )
                    streams[member].append(
                        (revision, text(e["kv"]["key"]), None if e.get("type") else text(e["kv"].get("value")))
                    )
                    start = revision + 1
        except (OSError, ValueError, KeyError, http.client.HTTPException):
            time.sleep(0.1)


for m in members:
    threading.Thread(target=watch, args=(m,), daemon=True).start()
workers = [threading.Thread(target=work, args=(w,)) for w in range(4)]
for thread in workers:
    thread.start()
for thread in workers:
    thread.join()
time.sleep(0.5)

final = {}
for m in members:
    for attempt in range(20):
        try:
            begin = now()
            r = call(connect(m, 1), "kv/range", ALL)
            final[m] = (int(r["header"]["revision"]), r.get("kvs"))
            history.append((begin, now(), m, "get", "", None, False, final[m][0]))
            for lease in call(connect(m, 1), "kv/lease/leases", {}).get("leases", []):
                if lease["ID"] in revoked:
                    anomalies.append(("resurrected", f"{m} has the revoked lease {lease['ID']}"))
            break
        except (OSError, ValueError, http.client.HTTPException):
            time.sleep(0.3)
    else:
        anomalies.append(("down", f"{m} does not answer at the end"))
if any(state != other for state in final.values() for other in final.values()):
    anomalies.append(("diverged", f"members end at revisions { {m: s[0] for m, s in final.items()} }"))

ended, best, i = sorted(history, key=lambda op: float(op[1])), None, 0
for op in sorted(history):
    while i < len(ended) and ended[i][1] < op[0]:
        best = ended[i] if not best or ended[i][7] > best[7] else best
        i += 1
    if best and op[7] < best[7] + op[6]:
        anomalies.append(("went_back", f"{op} came after {best}"))
writes: dict[int, tuple[str, str | None]] = {}
for revision, key, value in [(op[7], op[4], op[5]) for op in history if op[6]] + [
    e for s in streams.values() for e in s
]:
    if writes.setdefault(revision, (key, value)) != (key, value):
        anomalies.append(("reused", f"revision {revision} is both {writes[revision]} and {(key, value)}"))
counts = dict.fromkeys(["resurrected", "went_back", "reused", "diverged", "watch_back", "watch_gap", "down"], 0)
for kind, detail, *due in anomalies:
    counts[kind] += 1
    if counts[kind] <= 2:
        print("anomaly", kind, detail, *(f"(a {op[3]})" for op in history if op[6] and [op[7]] == due))
print(f"operations={len(history)}", *(f"{kind}={n}" for kind, n in counts.items()), flush=True)
