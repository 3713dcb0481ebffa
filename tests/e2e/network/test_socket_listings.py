"""What /proc/net and `ss -o` say of sockets, beside what a VM's Linux says."""

import re

import pytest

from support.vm_harness import python

KINDS = ("process", "vm")

PEER = """
listener = socket.create_server(("", 7))
held = [listener.accept()[0] for _ in range(6)]
time.sleep(0.5)
held[3].close()
time.sleep(99)
"""
# Each socket's port names its plight. The peer dies at 3 s.
PLIGHTS = """
import subprocess
def opened(port):
    connection = socket.socket()
    connection.bind(("", port))
    connection.connect(("peer", 7))
    return connection
idle, resending, probing, closed, orphan, blocked = map(opened, range(1000, 1006))
for name, value in ((socket.TCP_KEEPIDLE, 4), (socket.TCP_KEEPINTVL, 20)):
    probing.setsockopt(socket.IPPROTO_TCP, name, value)
probing.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
closed.close()
orphan.close()
blocked.setblocking(False)
while time.monotonic() < 101.3:
    try:
        blocked.send(bytes(100_000))
    except BlockingIOError:
        time.sleep(0.01)
time.sleep(104 - time.monotonic())
resending.send(b"abc")
connecting = socket.socket()
connecting.bind(("", 1006))
connecting.setblocking(False)
connecting.connect_ex(("peer", 7))
listener = socket.create_server(("", 1007))
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1)
udp.bind(("", 1008))
for _ in range(5):
    udp.sendto(bytes(8000), ("127.0.0.1", 1008))
time.sleep(112.5 - time.monotonic())
open("tcp", "w").write(open("/proc/net/tcp").read())
open("udp", "w").write(open("/proc/net/udp").read())
subprocess.run(["ss", "-Htano"])
"""


def rows_of(run, name):
    rows = [line.split() for line in (run.dir / "guests/box/files" / name).read_text().splitlines()[1:]]
    return {int(row[1].split(":")[1], 16): row for row in rows}


def timers_in_ss(run):
    found = re.findall(r":(100\d) .*timer:\((\w+),.*,(\d+)\)", run.stdout("box"))
    return {port: (timer, tries) for port, timer, tries in found}


def test_timers_retries_and_windows_are_as_on_linux(simclock, vm_kernel):
    def scenario(kind):
        guests = {"peer": python(PEER, "process", expect="any"), "box": python(PLIGHTS, kind, start="1s")}
        return {"duration": "20s", "guests": guests, "events": [{"at": "3s", "kill": "peer"}]}

    ours, linuxs = runs = [simclock.run(scenario(kind)) for kind in KINDS]
    assert timers_in_ss(ours) == timers_in_ss(linuxs)
    assert {timer for timer, _ in timers_in_ss(ours).values()} == {"on", "keepalive", "timewait", "persist"}
    our_rows, linuxs_rows = (rows_of(run, "tcp") for run in runs)
    assert sorted(our_rows) == sorted(linuxs_rows) == list(range(1000, 1008))
    for port, row in our_rows.items():
        other = linuxs_rows[port]
        (timer, left), (other_timer, other_left) = row[5].split(":"), other[5].split(":")
        assert [row[3], timer, *row[6:9], *row[12:16]] == [other[3], other_timer, *other[6:9], *other[12:16]], port
        # A lost SYN lowers Linux's threshold, until the handshake ends.
        assert row[16:] == other[16:] or port == 1006
        # Linux's long timers are late by up to an eighth, and that adds up.
        assert int(left, 16) == pytest.approx(int(other_left, 16), abs=100), port
    assert [rows_of(run, "udp")[1008][-1] for run in runs] == ["4", "4"]


def test_icmp_and_fragments_are_counted_as_on_linux(simclock, vm_kernel):
    script = "ping -nqc 3 -i 0.2 -s 4000 10.0.0.3 >/dev/null; exec 3>/dev/udp/10.0.0.3/9; echo >&3; sleep 1; grep -E '^(Ip|Icmp):' /proc/net/snmp"
    guests = {kind: {"kind": kind, "start": "100ms", "run": ["bash", "-c", script]} for kind in KINDS}
    guests["peer"] = {"run": "sleep 9", "expect": "running"}
    run = simclock.run({"duration": "5s", "guests": guests})

    def counters(kind):
        lines = [line.split() for line in run.stdout(kind).splitlines()]
        return {
            (names[0], name): value for names, values in (lines[:2], lines[2:]) for name, value in zip(names, values)
        }

    ours, linuxs = map(counters, KINDS)
    assert (ours["Icmp:", "InMsgs"], ours["Ip:", "FragCreates"]) == ("4", "9")
    assert ours == {name: linuxs[name] for name in ours}
