"""Sockets that share their guest's uplink."""

import pytest

SINK = """
import socket, threading
datagrams = socket.socket(type=socket.SOCK_DGRAM)
datagrams.bind(("", 7))
stream, _ = socket.create_server(("", 7)).accept()
while stream.recv(1 << 20):
    pass
"""
SENDER = """
import select, socket, sys, threading, time
time.sleep(0.1)
stream, uploaded = socket.create_connection(("sink", 7)), 0
def upload():
    global uploaded
    while True:
        uploaded += stream.send(bytes(1 << 16))
threading.Thread(target=upload, daemon=True).start()
beats = socket.socket(type=socket.SOCK_DGRAM)
beats.connect(("sink", 7))
beats.setblocking(False)
time.sleep(1)
for _ in range(100):
    assert select.select([], [beats], [], 0)[1]
    beats.send(bytes(100))
    time.sleep(0.004997)
beats.setblocking(True)
before, flooded, until = uploaded, 0, time.monotonic() + 2
while time.monotonic() < until:
    flooded += beats.send(bytes(1400))
print(uploaded - before, flooded)
"""


@pytest.mark.parametrize("queue", ["512KB", "30KB"])
def test_heartbeats_pass_beside_an_upload_and_a_flood_leaves_it_a_share(simclock, queue):
    access = {"bandwidth": "100Mbps", "latency": "1ms", "queue": queue}
    guests = {
        "sink": {"run": ["python3", "-c", SINK], "cpu": "free", "expect": "any"},
        "sender": {"run": ["python3", "-c", SENDER], "cpu": "free", "access": access},
    }
    uploaded, flooded = map(int, simclock.run({"duration": "10s", "guests": guests}).stdout("sender").split())
    assert min(uploaded, flooded) > 0.2 * 25e6
