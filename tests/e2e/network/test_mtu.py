"""`network.mtu`, in both kinds of guest."""

import pytest

from support.captures import pcap_of, tshark
from support.harness import BUILD
from support.vm_harness import python

pytestmark = pytest.mark.usefixtures("vm_kernel")

FLOW = str(BUILD / "benchmarks/flow")
KINDS = ("process", "vm")

# A forked child runs in another host process.
WHAT_A_PROGRAM_SEES = """
import fcntl, struct, subprocess
if os.fork():
    os.wait()
    raise SystemExit
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.connect(("sink", 9))
time.sleep(0.1)
print(open("/sys/class/net/eth0/mtu").read().strip())
print(struct.unpack_from("i", fcntl.ioctl(udp, 0x8921, b"eth0".ljust(40, bytes(1))), 16)[0])  # SIOCGIFMTU
print(subprocess.check_output("/usr/sbin/ip -o link show eth0".split(), text=True).split()[4])
print(mtu := udp.getsockopt(socket.IPPROTO_IP, 14))  # IP_MTU
print(socket.create_connection(("sink", 5001)).getsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG) + 52)
udp.setsockopt(socket.IPPROTO_IP, 10, 2)  # IP_PMTUDISC_DO
try:
    udp.send(bytes(mtu - 27))
except OSError:
    print(udp.send(bytes(mtu - 28)) + 28)
"""


@pytest.mark.parametrize("mtu", [1280, 1450, 9000, 9216])
def test_programs_see_it(simclock, mtu):
    guests = {kind: python(WHAT_A_PROGRAM_SEES, kind) for kind in KINDS}
    guests["sink"] = {"run": [FLOW, "sink"], "expect": "running"}
    run = simclock.run({"duration": "9s", "network": {"mtu": mtu}, "guests": guests})
    assert [run.stdout(kind).split() for kind in KINDS] == [[str(mtu)] * 6] * 2


ECHO = """
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", 7))
udp.sendto(*udp.recvfrom(65536))
"""
ONE_LARGE_DATAGRAM = """
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.sendto(message := os.urandom(30000), ("vm", 7))
assert udp.recv(65536) == message
"""


@pytest.mark.parametrize("mtu", [1450, 9000])
def test_both_kinds_cut_a_datagram_alike(simclock, mtu):
    guests = {"vm": python(ECHO), "process": python(ONE_LARGE_DATAGRAM, "process", start="500ms")}
    run = simclock.run({"duration": "9s", "trace": "full", "network": {"mtu": mtu}, "guests": guests}, hosts=2)
    run.verify()
    ours, linuxs = ([row["bytes"] for row in run.trace() if row["src"] == kind] for kind in KINDS)
    assert ours == linuxs and mtu - 8 < max(ours) <= mtu
    seen = tshark(pcap_of(simclock, run), "udp.length", "udp.checksum.status")
    assert [list(row.values()) for row in seen if row["udp.length"]] == [["30008", "1"]] * 2


def transfers(mtu, kind="process", size=10**7, count=1, **network):
    guests = {
        "sink": {"kind": kind, "at": "b", "run": [FLOW, "sink"], "expect": "running"},
        "sender": {"kind": kind, "at": "a", "run": f"{FLOW} send sink {size} {count} 100", "start": "100ms"},
    }
    links = [{"between": ["a", "b"], "bandwidth": "1Gbps", "latency": "20us", "queue": "8MB"}]
    return {
        "duration": "9s",
        "network": {"mtu": mtu, "routers": ["a", "b"], "links": links, **network},
        "guests": guests,
    }


@pytest.mark.parametrize("kind", KINDS)
def test_jumbo_frames_carry_what_arithmetic_says(simclock, kind):
    run = simclock.run(transfers(9000, kind))
    assert 8 * 10**7 / float(run.stdout("sender")) == pytest.approx(10**9 * (9000 - 52) / (9000 + 38), rel=0.01)
    assert max(int(row["frame.len"]) for row in tshark(pcap_of(simclock, run), "frame.len")) in (9000, 9014)


def test_background_packets_are_that_large(simclock):
    scenario = transfers(9000, background=[{"between": ["a", "b"], "rate": "500Mbps", "one_way": True}])
    pings = 'udp = socket.socket(type=socket.SOCK_DGRAM)\nfor _ in range(4000): udp.sendto(b"", ("sink", 9)); time.sleep(0.002)'
    scenario["guests"]["sender"] = python(pings, "process", at="a")
    run = simclock.run(scenario)
    times = [row["arrival_ns"] - row["sent_ns"] for row in run.trace() if row["src"] == "sender"]
    # Pollaczek and Khinchine: at half load, the mean wait is half of one packet's time.
    assert sum(times) / len(times) - min(times) == pytest.approx(8 * (9000 + 38) / 2, rel=0.1)
    waits = [row["queued_ns"] for row in run.trace(format="hops") if (row["from"], row["to"]) == ("a", "b")]
    assert sum(waits) == sum(times) - len(times) * min(times)


def test_hosts_and_their_crashes_change_nothing(simclock):
    scenario = transfers(9216, size=13 * 10**6, count=10)
    plain = simclock.run(scenario)
    assert simclock.run(scenario, hosts=3, cores=1).digest == plain.digest
    simclock.check_crash_changes_nothing(scenario, plain).verify()


@pytest.mark.parametrize("mtu", [1279, 9217, "jumbo"])
def test_one_out_of_range_is_refused(simclock, mtu):
    assert "network.mtu" in simclock.run(transfers(mtu), status=2).said
