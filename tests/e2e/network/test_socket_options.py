"""What each socket option and control message does. Every case also runs in a VM, which shows that Linux agrees."""

import pytest

from support.captures import pcap_of, tshark
from support.open_bugs import output_of
from support.socket_scripts import both_kinds, python

pytestmark = pytest.mark.usefixtures("vm_kernel")

ALONE = {
    "a_pacing_rate_reads_back_in_both_widths": (
        """
own = new(type=SOCK_STREAM)
wide = lambda: struct.unpack("q", own.getsockopt(SOL_SOCKET, SO_MAX_PACING_RATE, 8))[0]
for rate in struct.pack("q", 5 << 32), struct.pack("I", 3 << 30), -1:
    own.setsockopt(SOL_SOCKET, SO_MAX_PACING_RATE, rate)
    print(wide() >> 30, own.getsockopt(SOL_SOCKET, SO_MAX_PACING_RATE) >> 30)
""",
        "20 -1 3 -1 -1 -1",
    ),
    "a_listener_hands_on_its_pacing_rate_and_it_can_be_lifted": (
        """
reader, writer = connect((SOL_SOCKET, SO_MAX_PACING_RATE, 1_000_000))
print(struct.unpack_from("QQ", writer.getsockopt(SOL_TCP, TCP_INFO, 120), 104)[1])
for rate in None, -1:
    if rate:
        writer.setsockopt(SOL_SOCKET, SO_MAX_PACING_RATE, rate)
    began = time.monotonic()
    later(lambda: writer.sendall(bytes(3_600_000)))
    reader.recv(3_600_000, MSG_WAITALL)
    print(round(time.monotonic() - began))
""",
        "1000000 3 0",
    ),
    "each_device_has_its_own_ports": (
        """
inner, outer = (new(on(device), at=("", 8080)) for device in (b"lo", b"eth0"))
print(error_of(new().bind, ("", 8080)), error_of(new(on(b"lo")).bind, ("", 8080)))
for host in HOME, OWN:
    new().sendto(host.encode(), (host, 8080))
print(inner.recv(20).decode(), outer.recv(20).decode(), has_data(inner), has_data(outer))
""",
        "EADDRINUSE EADDRINUSE 127.0.0.1 10.0.0.1 False False",
    ),
    "a_listener_hears_only_its_device": (
        """
listener = listen(on(b"eth0"))
print(dial(HOME), dial(OWN), listener.accept()[0].getsockopt(SOL_SOCKET, SO_BINDTODEVICE, 16)[:4].decode())
""",
        "ECONNREFUSED None eth0",
    ),
    "the_card_does_not_lead_to_the_loopback": (
        """
receiver, listener = new(at=("", 8080)), listen()
print(error_of(new(on(b"eth0")).sendto, b"x", (HOME, 8080)), has_data(receiver), dial(HOME, on(b"eth0")))
print(error_of(new(on(b"eth0"), at=(HOME, 0)).sendto, b"x", (HOME, 8080)))
print(error_of(new(on(b"eth0"), family=AF_INET6).sendto, b"x", ("::1", 8080)), dial(HOME, on(b"lo")))
for index in 9, 2, 1:
    control = [(SOL_IP, IP_PKTINFO, struct.pack("i8x", index))]
    print(error_of(new().sendmsg, [b"x"], control, 0, (HOME, 8080)), has_data(receiver))
""",
        "None False timeout EINVAL ENETUNREACH None ENODEV False None False None True",
    ),
    "no_address_means_the_devices_own": (
        """
receiver, listener = new(at=("", 8080)), listen()
for device in b"eth0", b"lo":
    new(on(device)).sendto(b"x", ("0.0.0.0", 8080))
    print(dial("0.0.0.0", on(device)), has_data(receiver) and receiver.recvfrom(9)[1][0])
""",
        "None 10.0.0.1 None 127.0.0.1",
    ),
    "sockets_bound_to_lo_reach_each_other_at_the_cards_address": (
        """
listener = listen(on(b"lo"))
print(dial(OWN, on(b"lo")) is None)
""",
        "True",
    ),
    "only_root_may_change_a_device": (
        """
os.setuid(1000)
own = new(on(b"lo"))
print(error_of(own.setsockopt, *on(b"eth0")), error_of(own.setsockopt, *on(b"")))
""",
        "EPERM EPERM",
    ),
    "a_low_water_mark_on_a_unix_stream": (
        """
writer, reader = socketpair()
reader.setsockopt(SOL_SOCKET, SO_RCVLOWAT, 4)
writer.send(b"a")
print(has_data(reader), len(reader.recv(9, MSG_PEEK)), len(reader.recv(9, MSG_PEEK | MSG_WAITALL)))
later(*[lambda: writer.send(b"bc")] * 3)
print(os.read(reader.fileno(), 9).decode(), reader.recv(2).decode())
reader.setsockopt(SOL_SOCKET, SO_RCVLOWAT, 1 << 20)
later(lambda: writer.sendall(bytes(1 << 20)), lambda: writer.send(b"end"), lambda: writer.shutdown(SHUT_WR))
print(len(os.read(reader.fileno(), 1 << 21)), reader.recv(9).decode())
""",
        "True 1 1 abcbc bc 1048576 end",
    ),
    "a_timeout_ends_the_wait_for_a_low_water_mark": (
        """
writer, reader = socketpair()
reader.setsockopt(SOL_SOCKET, SO_RCVLOWAT, 4)
reader.setsockopt(SOL_SOCKET, SO_RCVTIMEO, struct.pack("qq", 1, 0))
for read in reader.recv, lambda size: os.read(reader.fileno(), size):
    began = time.monotonic()
    writer.send(b"ab")
    print(read(9).decode(), round(time.monotonic() - began))
""",
        "ab 1 ab 1",
    ),
    "tcp_limits_its_low_water_mark": (
        """
for options in [], [(SOL_SOCKET, SO_RCVBUF, 5000)]:
    print(new(*options, (SOL_SOCKET, SO_RCVLOWAT, 1 << 30), type=SOCK_STREAM).getsockopt(SOL_SOCKET, SO_RCVLOWAT))
""",
        "3145728 5000",
    ),
    "the_type_of_service_sets_the_priority": (
        """
print(*(new((SOL_IP, IP_TOS, tos)).getsockopt(SOL_SOCKET, SO_PRIORITY) for tos in (4, 8, 16, 24, 0xB8)))
""",
        "0 2 6 4 4",
    ),
    "a_locked_filter_stays_locked": (
        """
own = new((SOL_SOCKET, SO_LOCK_FILTER, 1))
print(error_of(own.setsockopt, SOL_SOCKET, SO_LOCK_FILTER, 0), error_of(own.setsockopt, SOL_SOCKET, SO_DETACH_FILTER, 0))
""",
        "EPERM EPERM",
    ),
    "a_shared_port_prefers_the_socket_of_the_incoming_cpu": (
        """
sharers = [new((SOL_SOCKET, SO_REUSEPORT, 1), (SOL_SOCKET, SO_INCOMING_CPU, cpu), at=("", 8080)) for cpu in (1, 0, 2)]
for _ in range(20):
    new().sendto(b"x", (HOME, 8080))
print(*map(has_data, sharers), connect()[1].getsockopt(SOL_SOCKET, SO_INCOMING_CPU))
""",
        "False True False 0",
    ),
    "a_least_ttl_keeps_a_connection_out": (
        """
with listen((SOL_IP, IP_MINTTL, 200)):
    print(dial(HOME), dial(HOME, (SOL_IP, IP_TTL, 200)))
with listen((IPPROTO_IPV6, IPV6_MINHOPCOUNT, 200), at=("::1", 8080), family=AF_INET6):
    print(*(dial("::1", (IPPROTO_IPV6, IPV6_UNICAST_HOPS, hops), family=AF_INET6) for hops in (199, 200)))
""",
        "timeout None timeout None",
    ),
    "ipv6_may_be_told_not_to_fragment": (
        """
small = IPPROTO_IPV6, IPV6_MTU, 1280
send = lambda size, *options, controls=[]: error_of(
    new(small, *options, family=AF_INET6).sendmsg, [bytes(size)], controls, 0, ("::1", 8080))
whole = IPPROTO_IPV6, IPV6_DONTFRAG, 1
print(send(1233), send(1232, whole), send(1233, whole), send(1233, (IPPROTO_IPV6, IPV6_MTU_DISCOVER, 2)))
print(send(1233, controls=[(*whole[:2], struct.pack("i", 1))]), error_of(new(family=AF_INET6).setsockopt, *small[:2], 1279))
""",
        "None None EMSGSIZE EMSGSIZE EMSGSIZE EINVAL",
    ),
    "netlink_heeds_its_options": (
        """
def ask(kind, flags, body, *options):
    own = new(*options, family=AF_NETLINK)
    own.send(struct.pack("IHHII", 16 + len(body), kind, flags, 1, 0) + body)
    return own
for options in [], [(SOL_NETLINK, 10, 1)]:
    print(*struct.unpack_from("IHH", ask(18, 1, struct.pack("4xi8x", 99), *options).recv(999)))
controls = ask(18, 1, struct.pack("4xi8x", 1), (SOL_NETLINK, 3, 1), (SOL_SOCKET, SO_PASSCRED, 1)).recvmsg(9999, 99)[1]
print(*(f"{level}:{kind}:{sum(data)}" for level, kind, data in controls))
print(struct.unpack_from("20xi", ask(22, 0x301, struct.pack("B3xi", AF_INET, 2), (SOL_NETLINK, 12, 1)).recv(9999))[0])
print(new((SOL_NETLINK, 1, 1), (SOL_NETLINK, 1, 5), (SOL_NETLINK, 2, 1), family=AF_NETLINK).getsockname()[1])
""",
        "52 2 0 36 2 256 270:3:0 1:2:0 2 16",
    ),
}

# The guest that is tested, its peer (a process guest, `b`), and what the two print.
TOGETHER = {
    "a_read_has_the_time_of_its_own_bytes": (
        """
reader = listen((SOL_SOCKET, SO_TIMESTAMP, 1)).accept()[0]
time.sleep(4)
for size in 1, 18 * 1448, 18 * 1448:
    seconds, micros = struct.unpack("qq", reader.recvmsg(size, 99)[1][0][2])
    print(round(time.time() - seconds - micros / 1e6))
""",
        """
writer = create_connection(("a", 8080))
for _ in range(3):
    writer.send(bytes(18 * 1448))
    time.sleep(1)
""",
        "4 3 1",
    ),
    "the_loopback_does_not_lead_to_a_peer": (
        """
time.sleep(2)
print(dial("b", on(b"lo")), dial("b", on(b"eth0")), error_of(new(on(b"lo")).sendto, b"lo", ("b", 8080)))
new(on(b"eth0")).sendto(b"eth0", ("b", 8080))
""",
        """
listener = listen()
print(new(at=("", 8080)).recv(9).decode())
""",
        "timeout None None eth0",
    ),
    "only_a_transparent_socket_sends_from_a_foreign_address": (
        """
time.sleep(2)
for option in IP_FREEBIND, IP_TRANSPARENT:
    sender = new((SOL_IP, option, 1), at=("10.9.9.9", 0))
    print(*(error_of(sender.sendto, b"x", ("b", port)) for port in (8081, 8080)))
""",
        """
print(new(at=("", 8080)).recvfrom(9)[1][0])
""",
        "ENETUNREACH ENETUNREACH None None 10.9.9.9",
    ),
    "the_size_of_the_largest_fragment_is_told": (
        """
receiver = new((SOL_IP, IP_RECVFRAGSIZE, 1), at=("", 8080))
for _ in range(2):
    print([struct.unpack("i", data)[0] for _, _, data in receiver.recvmsg(9999, 99)[1]])
""",
        """
for size in 100, 4000:
    new().sendto(bytes(size), ("a", 8080))
""",
        "[] [1500]",
    ),
    "a_datagram_that_may_not_be_cut_leaves_an_error": (
        """
for discovery in range(6):
    own = new((SOL_IP, IP_MTU_DISCOVER, discovery), (SOL_IP, IP_RECVERR, 1))
    if error_of(own.sendto, bytes(2000), ("b", 8080)):
        data, controls, _, (host, _) = own.recvmsg(9, 99, MSG_ERRQUEUE)
        print(discovery, len(data), host, *struct.unpack_from("IB3xI", controls[0][2]), len(controls[0][2]))
""",
        "",
        " ".join(f"{discovery} 0 10.0.0.2 90 1 1500 32" for discovery in (2, 3, 4)),
    ),
}


def run_pair(simclock, kind, script, peer_script, access={}, **scenario):
    guests = {"a": python(script, kind=kind), "b": python("time.sleep(1)\n" + peer_script, access=access)}
    return simclock.run({"duration": "120s", "guests": guests, **scenario})


def packets_from_a(simclock, run, *fields):
    frames = tshark(pcap_of(simclock, run), "ip.src", *fields)
    return [[frame[field] for field in fields] for frame in frames if frame["ip.src"] == "10.0.0.1"]


@both_kinds
@pytest.mark.parametrize("name", ALONE)
def test_in_one_guest(simclock, name, kind):
    script, answer = ALONE[name]
    assert output_of(simclock, python(script, kind=kind)).split() == answer.split()


@both_kinds
@pytest.mark.parametrize("name", TOGETHER)
def test_with_a_peer(simclock, name, kind):
    script, peer_script, answer = TOGETHER[name]
    run = run_pair(simclock, kind, script, peer_script)
    assert (run.stdout("a") + run.stdout("b")).split() == answer.split()


PAIRINGS = """
import itertools
bindings = list(itertools.product((b"", b"lo", b"eth0"), ("", HOME, OWN)))
cases = itertools.product(bindings, (HOME, "127.0.0.2", OWN, "0.0.0.0"), bindings)
setdefaulttimeout(0.1)
for port, ((device, host), destination, (far_device, far_host)) in enumerate(cases, 2000):
    print(device, host, "to", destination, "for", far_device, far_host, end=": ")
    sender = new(on(device), at=(host, 0))
    receiver = new(on(far_device), (SOL_IP, IP_PKTINFO, 1), at=(far_host, port))
    seen = [error_of(sender.connect, (destination, port)) or error_of(sender.send, b"x")]
    if has_data(receiver):
        _, controls, _, peer = receiver.recvmsg(9, 99)
        seen += [peer[0], controls[0][2].hex(), error_of(receiver.sendto, b"y", peer)]
    seen.append(error_of(sender.recv, 9))

    client, listener = new(on(device), type=SOCK_STREAM, at=(host, 0)), listen(on(far_device), at=(far_host, port))
    seen.append(error_of(client.connect, (destination, port)))
    if not seen[-1]:
        server, peer = listener.accept()
        seen += [peer[0], client.send(b"x"), server.send(b"y"), error_of(server.recv, 9), error_of(client.recv, 9)]
    print(*seen)
"""


def test_every_pairing_of_devices_and_addresses_is_as_on_linux(simclock):
    linux, own = (output_of(simclock, python(PAIRINGS, kind=kind), duration="300s") for kind in ("vm", "process"))
    assert len(linux.splitlines()) == 324
    assert own.splitlines() == linux.splitlines()


@pytest.mark.parametrize(
    "rate, size, access",
    [
        (1, 20_000, {"latency": "5ms"}),  # The persist timer sends a segment every two minutes.
        (15, 30_000, {"latency": "5ms"}),  # That makes Linux go on to send a large batch.
        (20, 90_000, {"latency": "5ms"}),
        (24, 30_000, {"latency": "5ms"}),  # The pacer is due within one step of the persist timer.
        (2_000, 60_000, {"latency": "5ms"}),
        (1_000_000, 3_000_000, {"latency": "10ms"}),
        (20_000_000, 10_000_000, {"latency": "100us"}),
        (1_000_000_000, 2_000_000, {"latency": "20ms"}),
        (200_000, 2_000_000, {"latency": "2ms", "loss": "2%"}),
    ],
)
def test_a_paced_transfer_takes_as_long_as_on_linux(simclock, rate, size, access):
    sender = f"""
writer = listen((SOL_SOCKET, SO_MAX_PACING_RATE, {rate})).accept()[0]
writer.sendall(bytes({size}))
"""
    receiver = f"""
reader = create_connection(("a", 8080))
began = time.monotonic()
assert len(reader.makefile("rb").read({size})) == {size}
print(time.monotonic() - began)
"""
    runs = (run_pair(simclock, kind, sender, receiver, access, duration="3h") for kind in ("vm", "process"))
    linux, own = (float(run.stdout("b")) for run in runs)
    assert own == pytest.approx(linux, rel=0.03)


def test_a_crash_changes_nothing_for_a_paced_sender(simclock):
    sender = "listen((SOL_SOCKET, SO_MAX_PACING_RATE, 100_000)).accept()[0].sendall(bytes(1_000_000))"
    receiver = """
reader = new((SOL_SOCKET, SO_TIMESTAMP, 1), type=SOCK_STREAM)
reader.connect(("a", 8080))
while (message := reader.recvmsg(20_000, 99))[0]:
    print(len(message[0]), message[1], time.sleep(0.3))
"""
    scenario = {"duration": "60s", "guests": {"a": python(sender), "b": python("time.sleep(1)" + receiver)}}
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario))


@both_kinds
def test_headers_show_the_options(simclock, kind):
    script = """
time.sleep(2)
for discovery in range(6):
    new((SOL_IP, IP_MTU_DISCOVER, discovery), (SOL_SOCKET, SO_NO_CHECK, discovery % 2)).sendto(b"x", ("b", 8080))
    time.sleep(0.01)
for discovery in range(6):
    dial("b", (SOL_IP, IP_MTU_DISCOVER, discovery))
"""
    sent = packets_from_a(simclock, run_pair(simclock, kind, script, ""), "ip.flags.df", "udp.checksum")
    bit_of = {"0": "0", "1": "1", "False": "0", "True": "1"}  # tshark prints words from 4.2 on.
    assert "".join(bit_of[whole] for whole, _ in sent) == "011100" + "011000"
    assert [checksum == "0x0000" for _, checksum in sent[:6]] == [False, True] * 3


@both_kinds
@pytest.mark.parametrize("option", ["TCP_QUICKACK, 0", "TCP_DEFER_ACCEPT, 1"])
def test_the_first_data_may_end_the_handshake(simclock, kind, option):
    script = f"""
for pause in 0.1, 0.3:
    time.sleep(2)
    client = new((SOL_TCP, {option}), type=SOCK_STREAM)
    client.connect(("b", 8080))
    time.sleep(pause)
    client.send(b"x")
    client.detach()
"""
    run = run_pair(simclock, kind, script, "listener = listen()\ntime.sleep(9)")
    assert [size for size, in packets_from_a(simclock, run, "tcp.len")][:5] == list("01001")


@both_kinds
def test_a_thin_stream_may_keep_its_timeout_short(simclock, kind):
    script = """
writer = listen((SOL_TCP, 16, 1)).accept()[0]
time.sleep(2)
writer.send(b"x")
time.sleep(5)
"""
    peer = 'reader = create_connection(("a", 8080))\ntime.sleep(9)'
    run = run_pair(simclock, kind, script, peer, events=[{"at": "2s", "partition": [["a"], ["b"]]}])
    times = [row["sent_ns"] for row in run.trace() if row["src"] == "a" and row["bytes"] == 53]
    assert [round((later - earlier) / 2.05e8) for earlier, later in zip(times, times[1:])] == [1] * 8 + [2, 4, 8]
