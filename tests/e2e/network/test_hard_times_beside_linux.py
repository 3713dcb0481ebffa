"""Overflowing listeners, dead local ports and narrow paths. Each test also runs in a VM, as its referee."""

import json
import zlib

import pytest

from support.eventful import KINDS, python

pytestmark = [pytest.mark.usefixtures("vm_kernel"), pytest.mark.parametrize("kind", KINDS)]

CROWD = """
    import select
    until(1)
    address, clients = socket.gethostbyname("server"), [socket.socket() for _ in range({count})]
    for client in clients:
        client.setblocking(False)
        client.connect_ex((address, 7))
    until(1.1)
    for client in select.select([], clients, [], 0)[1] if {asks} else []:
        client.send(b"?")
    until(70)
    print(sum(client.recv(9) == b"hello" for client in select.select(clients, [], [], 0)[0] if not client.getsockopt(1, 4)))
"""

SLOW_SERVER = """
    listener, peers = socket.create_server(("", 7), backlog={backlog}), []
    until({wakes})
    listener.settimeout(65 - {wakes})
    try:
        while True:
            peers.append(listener.accept()[0])
            peers[-1].send(b"hello")
            time.sleep(0.01)
    except TimeoutError:
        names, figures = [line.split() for line in open("/proc/net/netstat")][:2]
        print(dict(zip(names, figures))["SyncookiesSent"])
    until(100)
"""


def crowd(simclock, kind, count, backlog, asks, wakes=1.2):
    server = python(SLOW_SERVER.format(backlog=backlog, wakes=wakes), kind, access={"latency": "5ms"}, expect="any")
    clients = python(CROWD.format(count=count, asks=asks))
    return simclock.run({"duration": "200s", "end_early": False, "guests": {"server": server, "clients": clients}})


def test_a_full_listener_forgets_those_that_it_answers_with_cookies(simclock, kind):
    run = crowd(simclock, kind, 200, 8, asks=False)
    assert (int(run.stdout("clients")), int(run.stdout("server"))) == (9, 191)


def test_a_cookie_is_still_good_when_its_client_sends_again(simclock, kind):
    assert int(crowd(simclock, kind, 30, 8, asks=True).stdout("clients")) == 30


def test_a_client_that_retries_a_dead_local_port_connects_to_itself(simclock, kind):
    script = """
        for _ in range(300_000):
            client = socket.socket()
            if client.connect_ex(("127.0.0.1", 40000)) == 0:
                break
        client.send(b"echo")
        print(client.getsockname() == client.getpeername(), client.recv(9), end=" ")
        try:
            socket.create_server(("", 40000))
        except OSError as error:
            print(errno.errorcode[error.errno])
    """
    run = simclock.run({"duration": "60s", "guests": {"a": python(script, kind)}})
    assert run.stdout("a") == "True b'echo' EADDRINUSE\n"


TUNNEL = """
    import struct, subprocess, threading, zlib
    listener, datagrams = socket.create_server(("", 7)), socket.socket(type=socket.SOCK_DGRAM)
    datagrams.bind(("", 7))
    rules = "add table ip t; add chain ip t i {{ type filter hook prerouting priority -450; }}; "
    subprocess.run(["nft", rules + "add rule ip t i meta length gt {mtu} drop"], check=True)
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x800))
    icmp = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
    def complain():
        while packet := tap.recv(9999):
            if len(packet) > {mtu}:
                message = struct.pack(">BBHHH", 3, 4, 0, 0, {mtu}) + packet[:28]
                checksum = struct.pack(">H", -sum(struct.unpack(">18H", message)) % 65535)
                icmp.sendto(message[:2] + checksum + message[4:], (socket.inet_ntoa(packet[12:16]), 0))
    threading.Thread(target=complain, daemon=True).start()
    stream = listener.accept()[0].makefile("rb").read() if {by_tcp} else datagrams.recv(9999)
    print(json.dumps([zlib.crc32(stream), time.monotonic() - 101]))
"""


def through_a_tunnel(simclock, kind, script, mtu, by_tcp):
    tunnel = python(TUNNEL.format(mtu=mtu, by_tcp=by_tcp), "vm", user="root", access={"latency": "5ms"})
    run = simclock.run({"duration": "1000s", "guests": {"tunnel": tunnel, "sender": python(script, kind)}})
    return json.loads(run.stdout("tunnel")), json.loads(run.stdout("sender"))


@pytest.mark.parametrize("mtu", [1400, 600])
def test_tcp_sends_again_at_once_what_was_too_large(simclock, kind, mtu):
    script = """
        import random, zlib
        data = random.randbytes(300_000)
        until(1)
        peer = socket.create_connection(("tunnel", 7))
        peer.sendall(data)
        time.sleep(0.05)
        print([zlib.crc32(data), peer.getsockopt(6, socket.TCP_MAXSEG), peer.getsockopt(0, 14)])
        peer.close()
    """
    (got, seconds), sent = through_a_tunnel(simclock, kind, script, mtu, by_tcp=True)
    assert sent == [got, mtu - 52, mtu]
    assert seconds < 0.2  # The least timeout.


def test_a_connection_tries_the_full_size_again_after_ten_minutes(simclock, kind):
    script = """
        until(1)
        peer, seen = socket.create_connection(("tunnel", 7)), []
        for at, size in ((2, 3000), (590, 1), (620, 1), (630, 3000)):
            until(at)
            peer.sendall(bytes(size))
            time.sleep(1)
            seen.append(peer.getsockopt(6, socket.TCP_MAXSEG))
        print(seen)
        peer.close()
    """
    (got, _), seen = through_a_tunnel(simclock, kind, script, 1400, by_tcp=True)
    assert seen == [1348, 1348, 1448, 1348]
    assert got == zlib.crc32(bytes(6002))


def test_udp_cuts_its_datagrams_to_the_path_for_ten_minutes(simclock, kind):
    script = """
        peer, seen = socket.socket(type=socket.SOCK_DGRAM), []
        peer.connect(("tunnel", 7))
        for at in (1, 2, 590, 620):
            until(at)
            seen.append([peer.getsockopt(1, socket.SO_ERROR), peer.getsockopt(0, 14)])
            at < 3 and peer.send(bytes(1450))
        print(seen)
    """
    (_, seconds), seen = through_a_tunnel(simclock, kind, script, 1400, by_tcp=False)
    assert seen == [[0, 1500], [90, 1400], [0, 1400], [0, 1500]]
    assert seconds == pytest.approx(1, abs=0.05)
