"""What a guest's network stack does that one Linux host cannot show: its uplink, power and pauses, and names."""

import textwrap

import pytest

PRELUDE = "import errno, socket, time\nnow = lambda: time.monotonic() - 100\n"
IDLE = {"run": "sleep infinity", "expect": "running"}


def python(script, start="0s", **settings):
    command = ["/usr/bin/python3", "-u", "-c", PRELUDE + textwrap.dedent(script)]
    return {"run": [{"command": command, "start": start}], **settings}


def run(simclock, events=(), **guests):
    return simclock.run({"duration": "100s", "guests": guests, "events": list(events)})


COUNT_DATAGRAMS = """
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    server.bind(("", 9000))
    count = 0
    while server.recv(65536) != b"end":
        count += 1
    print(count)
"""


@pytest.mark.parametrize("queue", ["10 packets", "15000B"])
def test_a_full_uplink_blocks_and_never_drops(simclock, queue):
    script = """
        out = socket.socket(type=socket.SOCK_DGRAM)
        out.connect(("sink", 9000))
        start, taken = now(), 0
        try:
            while True:
                taken += out.send(bytes(1472), socket.MSG_DONTWAIT) > 0
        except BlockingIOError:
            for _ in range(100):
                out.send(bytes(1472))
        print(taken, now() - start)
        out.send(b"end")
    """
    source = python(script, "1s", access={"bandwidth": "10Mbps", "queue": queue}, cpu="free")
    result = run(simclock, source=source, sink=python(COUNT_DATAGRAMS))
    taken, seconds = result.stdout("source").split()
    assert int(taken) == 11
    assert float(seconds) == pytest.approx(100 * 1538 * 8 / 10e6, abs=1e-5)
    assert result.stdout("sink") == "111\n"


def test_connections_share_a_full_uplink(simclock):
    sink = """
        import select
        listener = socket.create_server(("", 9000))
        totals = {listener.accept()[0]: 0 for _ in range(4)}
        while now() < 6:
            for connection in select.select(totals, [], [])[0]:
                totals[connection] += len(connection.recv(65536))
        print(*totals.values())
    """
    source = """
        import select
        connections = [socket.create_connection(("sink", 9000)) for _ in range(4)]
        while now() < 6.05:
            for connection in select.select([], connections, [], 0.01)[1]:
                try:
                    connection.send(bytes(65536), socket.MSG_DONTWAIT)
                except ConnectionError:
                    pass
    """
    access = {"bandwidth": "10Mbps", "queue": "10 packets"}
    result = run(simclock, source=python(source, "1s", access=access), sink=python(sink))
    for total in result.stdout("sink").split():
        assert int(total) == pytest.approx(5 * 10e6 / 8 * 1448 / 1538 / 4, rel=0.02)
    assert result.summary["tcp"] == {"retransmits": 0, "timeouts": 0}


def test_datagrams_get_their_turn_on_an_uplink_that_tcp_fills(simclock):
    script = """
        out = socket.socket(type=socket.SOCK_DGRAM)
        out.connect(("sink", 9000))
        start = now()
        for _ in range(100):
            out.send(bytes(1472))
        print("took", now() - start)
        out.send(b"end")
    """
    source = python(script, "2s", access={"bandwidth": "10Mbps", "queue": "10 packets"})
    source["run"].append({"command": "iperf3 --client sink --time 5 --logfile log", "start": "1s"})
    sink = python(COUNT_DATAGRAMS)
    sink["run"].append({"command": "iperf3 --server --one-off --logfile log"})
    result = run(simclock, source=source, sink=sink)
    assert result.stdout("sink") == "100\n"
    # The last ten are still queued as the clock is read. The first ten wait for a whole queue of segments, and each
    # later ten for eight, since the datagrams also get turns at the queue's own room.
    packets = 90 + 10 + 8 * 8
    assert float(result.stdout("source").split()[1]) == pytest.approx(packets * 1538 * 8 / 10e6, rel=0.02)


@pytest.mark.parametrize("kind", ["SOCK_STREAM", "SOCK_DGRAM"])
def test_a_closed_port_refuses_after_one_round_trip(simclock, kind):
    script = f"""
        address = (socket.gethostbyname("far"), 9)
        probe = socket.socket(type=socket.{kind})
        start = now()
        try:
            probe.connect(address)
            probe.send(b"anyone?")
            probe.recv(1)
        except ConnectionRefusedError:
            print(now() - start)
    """
    result = run(
        simclock, near=python(script, "1s", cpu="free"), far=dict(IDLE, access={"latency": "250ms"}, cpu="free")
    )
    assert 0.50002 <= float(result.stdout("near")) <= 0.50003


def test_power_loss_is_silent_and_the_next_boot_resets(simclock):
    server = """
        listener = socket.create_server(("", 9000))
        connection = listener.accept()
        time.sleep(1000)
    """
    client = """
        connection = socket.create_connection(("server", 9000), timeout=5)
        for attempt in range(2):
            try:
                connection.recv(1)
            except OSError as error:
                print(type(error).__name__)
            if attempt == 0:
                connection.send(b"still there?")
        socket.create_connection(("server", 9000))
    """
    events = [{"at": "2s", "kill": "server"}, {"at": "3s", "start": "server"}]
    result = run(simclock, events, server=python(server, expect="running"), client=python(client, "1s"))
    assert result.stdout("client").split() == ["TimeoutError", "ConnectionResetError"]


def test_a_paused_nic_queues_and_then_drops(simclock):
    script = """
        out = socket.socket(type=socket.SOCK_DGRAM)
        out.connect(("sink", 9000))
        for _ in range(1500):
            out.send(b"early")
        time.sleep(2)
        out.send(b"end")
    """
    events = [{"at": "1s", "pause": "sink", "for": "2s"}]
    result = run(simclock, events, source=python(script, "2s"), sink=python(COUNT_DATAGRAMS))
    assert result.stdout("sink") == "1024\n"


def test_every_name_resolves_both_ways(simclock):
    script = """
        addresses = set()
        for index in range(100):
            address = socket.gethostbyname(f"idle{index}")
            assert socket.gethostbyaddr(address)[0] == f"idle{index}"
            addresses.add(address)
        print(len(addresses))
    """
    result = run(simclock, asker=python(script), idle=dict(IDLE, count=100))
    assert result.stdout("asker") == "100\n"
    assert result.summary["packets"]["sent"] == 0


def test_the_interface_counts_its_packets(simclock):
    script = "ping -q -c 3 far >/dev/null; grep eth0 /proc/net/dev; ip -json -stats link show eth0"
    near = {"run": [{"command": ["sh", "-c", script], "start": "1s"}]}
    from_proc, from_netlink = run(simclock, near=near, far=IDLE).stdout("near").splitlines()
    assert from_proc.split()[1:3] == from_proc.split()[9:11] == [str(3 * 98), "3"]
    assert from_netlink.count(f'"bytes":{3 * 98},"packets":3') == 2


def test_ss_shows_a_connection_from_inside(simclock):
    script = """
        import subprocess
        listener = socket.create_server(("", 9001), backlog=7)
        connection = socket.create_connection(("far", 9000))
        subprocess.run("ss -HtMln; ss -Htin dport = 9000; ss -Htn dport = 1", shell=True)
    """
    far = python("listener = socket.create_server(('', 9000)); time.sleep(5)", access={"latency": "10ms"})
    result = run(simclock, near=python(script, "1s", tcp={"congestion": "reno"}), far=far)
    listening, established, details = (line.split() for line in result.stdout("near").splitlines())
    assert listening[:5] == ["tcp", "LISTEN", "0", "7", "0.0.0.0:9001"]
    assert established[0] == "ESTAB"
    assert {"reno", "cwnd:10", "mss:1448"} <= set(details)
    assert any(detail.startswith("rtt:20.039") for detail in details), "the path, and 9.8 µs of work at each end"
    assert result.stderr("near") == ""


def test_the_remains_of_a_lost_datagram_do_not_join_a_later_one(simclock):
    """The ids wrap, with too few fragments in between for their distance to give it away."""
    sender = """
        out = socket.socket(type=socket.SOCK_DGRAM)
        for turn in range(3):
            for number in range(20):
                out.sendto(bytes([20 * turn + number]) * 2400, ("sink", 9000))
            for _ in range(65536 - 20):
                out.sendto(b"", ("sink", 9001))
    """
    receiver = """
        server, unread = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
        server.bind(("", 9000)), unread.bind(("", 9001))
        server.settimeout(5)
        try:
            while True:
                print(len(set(server.recv(65536))))
        except TimeoutError:
            names, counts = [line.split() for line in open("/proc/net/snmp") if line.startswith("Udp:")]
            assert int(counts[names.index("InCsumErrors")]) > 0
    """
    done = run(simclock, sink=python(receiver, access={"loss": "30%"}), source=python(sender, "1s"))
    assert set(done.stdout("sink").split()) == {"1"}


@pytest.mark.parametrize("size", [1473, 2400, 65507])
def test_fragments_from_a_vm_pass_the_check(simclock, vm_kernel, size):
    sender = f"""
        out = socket.socket(type=socket.SOCK_DGRAM)
        SO_NO_CHECK = 11
        for has_none in 0, 1:
            out.setsockopt(socket.SOL_SOCKET, SO_NO_CHECK, has_none)
            out.sendto(b"x" * {size}, ("sink", 9000))
            time.sleep(0.1)
        out.sendto(b"end", ("sink", 9000))
    """
    assert run(simclock, sink=python(COUNT_DATAGRAMS), source=python(sender, "1s", kind="vm")).stdout("sink") == "2\n"
