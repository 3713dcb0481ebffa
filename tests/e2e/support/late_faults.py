"""Guests on which any fault leaves a mark, and schedules of faults that differ only after a second."""

import sys

# Writes with and without a sync, and through a mapping, talks to its peers, and says what a restart finds.
NODE = """
import mmap, os, select, signal, socket, sys, time, zlib
signal.signal(signal.SIGUSR1, lambda *_: print("signalled", time.time(), flush=True))
log, mapped = os.open("log", os.O_RDWR | os.O_CREAT | os.O_APPEND), os.open("mapped", os.O_RDWR | os.O_CREAT)
print("found", [zlib.crc32(os.pread(file, 1 << 20, 0)) for file in (log, mapped)], flush=True)
os.ftruncate(mapped, 1 << 16)
memory = mmap.mmap(mapped, 0)
peers = [socket.gethostbyname(name) for name in sys.argv[1:] if name != socket.gethostname()]
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", 7))
for turn in range(100000):
    for peer in peers:
        socket.socket(type=socket.SOCK_DGRAM).sendto(b"%d" % turn, (peer, 7))
    while select.select([udp], [], [], 0)[0]:
        os.write(log, b"%r %s\\n" % (time.time(), udp.recv(99)))
    memory[turn * 997 % len(memory)] = turn % 255 + 1
    if turn in (5, 20):
        os.sync()
    if turn < 30 and os.urandom(1)[0] < 40:
        print("leading", flush=True)
    time.sleep(0.007)
"""
LINKS = [{"between": list(ends), "latency": "9ms"} for ends in ("ab", "ac", "bd", "cd")]
LEADER = {"last_printed": "leading", "among": "db"}
LEADING = {"printed": "leading", "by": "db"}
LATE = {"at": "1s..1.15s", "for": "20ms..150ms"}
EVENTS = {
    "kill": [LATE | {"kill": {"any": "db"}}],
    "kill for good": [{"at": "1s..1.3s", "kill": "db0"}],
    "second kill": [{"at": "400ms", "for": "20ms", "kill": "db0"}, LATE | {"kill": "db0"}],
    "pause": [LATE | {"pause": {"any": ["db", "far"]}}],
    "partition": [{"at": "500ms", "for": "500ms..700ms", "partition": [{"any": ["db0"]}, "far"]}],
    "link": [LATE | {"link": ["a", "b"], "set": {"down": True}}, LATE | {"link": ["c", "d"], "set": {"loss": "50%"}}],
    "any link": [LATE | {"link": "any", "set": {"loss": "30%..70%"}}, LATE | {"link": "any", "set": {"down": True}}],
    "any access": [LATE | {"guest": {"any": ["db", "far"]}, "set": {"access": {"loss": "30%", "bandwidth": "1Gbps"}}}],
    "rack and ports": [
        LATE | {"kill": {"at": {"any": ["a", "d"]}}},
        LATE | {"partition": [{"at": "a"}, "far"], "ports": 7},
    ],
    "router": [LATE | {"router": "any", "set": {"down": True}}, LATE | {"router": "a", "set": {"down": True}}],
    "quota": [LATE | {"guest": {"any": "db"}, "set": {"cpu": {"quota": "0.01..0.02"}}}],
    "renewal": [
        LATE | {"kill": {"any": "db"}, "run": [sys.executable, "-S", "node.py", "far"]},
        LATE | {"kill": "far", "disk": "empty"},
    ],
    "corrupt": [
        {"at": "1s..1.1s", "corrupt": {"any": "db"}, "files": "log"},
        {"at": "1.2s", "for": "9ms", "kill": "db"},
    ],
    "any exec": [{"at": "1s..1.3s", "count": 2, "exec": {"any": "db"}, "command": "echo {{name}} {{index}} {{'{{'}}"}],
    "signal": [{"at": "1s..1.3s", "signal": {"any": "db"}, "with": "SIGUSR1"}],
    "set": [LATE | {"guest": "db1", "set": {"access": {"latency": "1ms", "loss": "30%"}, "cpu": {"speed": 0.5}}}],
    "last_printed": [LATE | {"kill": LEADER}, {"at": "1.16s..1.3s", "partition": [LEADER, "far"]}],
    "crash": [LATE | {"crash": "db0"}, {"at": "1.16s..1.3s", "exec": "far", "command": "echo here"}],
    "after cues": [
        {"when": LEADING, "delay": "50ms", "for": "80ms", "kill": LEADER},
        {"when": LEADING, "delay": "1s", "for": "80ms", "pause": "far"},
        {"when": LEADING, "delay": "600ms", "for": "500ms", "link": ["a", "b"], "set": {"down": True}},
        LATE | {"kill": "db1"},
    ],
}


def scenario_with(simclock, events, **defaults):
    (simclock.folder / "node.py").write_text(NODE)
    run = [sys.executable, "-S", "node.py", "db0", "db1", "far"]
    node = {"run": run, "files": ["node.py"], "expect": "running", "access": {"latency": "3ms"}} | defaults
    return {
        "duration": "1.6s",
        "network": {"routers": list("abcd"), "links": LINKS},
        "guests": {"db": node | {"count": 2, "at": "a"}, "far": node | {"at": "d"}},
        "events": events,
    }
