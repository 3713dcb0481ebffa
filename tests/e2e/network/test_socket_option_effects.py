"""Socket options that were once accepted, and then heeded in part or not at all."""

import pytest

from support.open_bugs import output_of

pytestmark = pytest.mark.usefixtures("vm_kernel")

PRELUDE = """
import os, select, socket, time
from socket import SOL_SOCKET
SO_MAX_PACING_RATE = 47

def connect():
    listener = socket.create_server(("127.0.0.1", 8080))
    return socket.create_connection(("127.0.0.1", 8080)), listener.accept()[0]
"""


def answer_to(simclock, kind, script):
    return output_of(simclock, {"kind": kind, "cpu": "free", "run": ["/usr/bin/python3", "-c", PRELUDE + script]})


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_sender_keeps_to_its_pacing_rate(simclock, kind):
    script = """
writer, reader = connect()
writer.setsockopt(SOL_SOCKET, SO_MAX_PACING_RATE, 1_000_000)
began = time.monotonic()
if os.fork() == 0:
    writer.sendall(bytes(4_000_000))
    os._exit(0)
assert len(reader.makefile("rb").read(4_000_000)) == 4_000_000
print(time.monotonic() - began)
"""
    assert 3 < float(answer_to(simclock, kind, script)) < 5


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_socket_that_is_bound_to_the_card_hears_nothing_from_the_loopback(simclock, kind):
    script = """
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.setsockopt(SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
receiver.bind(("", 8080))
socket.socket(type=socket.SOCK_DGRAM).sendto(b"data", ("127.0.0.1", 8080))
print(len(select.select([receiver], [], [], 0.1)[0]))
"""
    assert answer_to(simclock, kind, script) == "0"


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_read_of_a_unix_stream_waits_for_its_low_water_mark(simclock, kind):
    script = """
writer, reader = socket.socketpair()
reader.setsockopt(SOL_SOCKET, socket.SO_RCVLOWAT, 4)
writer.send(b"da")
if os.fork() == 0:
    time.sleep(0.1)
    writer.send(b"ta")
    os._exit(0)
print(reader.recv(9).decode())
"""
    assert answer_to(simclock, kind, script) == "data"


def test_a_datagram_with_a_ttl_of_one_does_not_pass_two_routers(simclock):
    script = """
own = socket.socket(type=socket.SOCK_DGRAM)
own.bind(("", 8080))
time.sleep(0.1)
if socket.gethostname() == "a":
    print(own.recv(9).decode())
else:
    for ttl in (1, 64):
        own.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, ttl)
        own.sendto(b"%d" % ttl, ("a", 8080))
        time.sleep(0.1)
"""
    run = ["/usr/bin/python3", "-c", PRELUDE + script]
    guests = {name: {"run": run, "cpu": "free", "at": router} for name, router in [("a", "west"), ("b", "east")]}
    network = {"routers": ["west", "east"], "links": [{"between": ["west", "east"], "latency": "1ms"}]}
    assert output_of(simclock, None, guests=guests, network=network) == "64"
