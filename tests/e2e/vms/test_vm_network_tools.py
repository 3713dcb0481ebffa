"""Root in a VM can filter, delay and tunnel packets with the usual tools."""

import re
import socket
import struct

import pytest

from support.captures import packets_in, pcap_of
from support.harness import BUILD
from support.vm_harness import python, vm

pytestmark = pytest.mark.usefixtures("vm_kernel")

FLOW = str(BUILD / "benchmarks/flow")
AS_ROOT = {"user": "root", "env": {"PATH": "/usr/sbin:/usr/bin"}}

KNOCK = """
for port in (5001, 5002, 5003, 5004):
    try:
        socket.create_connection(("box", port), timeout=1)
        print("open")
    except OSError as error:
        print(error.strerror or error)
"""
IPTABLES = """
$0 -A INPUT -m conntrack --ctstate ESTABLISHED -j ACCEPT
$0 -A INPUT -p tcp -m multiport --dports 5002,6000 -m comment --comment cut -j DROP
$0 -A INPUT -p tcp --dport 5003 -m statistic --mode random --probability 1 -j REJECT --reject-with icmp-host-unreachable
$0 -t nat -A PREROUTING -p tcp --dport 5004 -j REDIRECT --to-ports 5001
"""
NFT = """
nft 'add table inet t
add chain inet t in { type filter hook input priority 0; }
add chain inet t nat { type nat hook prerouting priority -100; }
add rule inet t in ct state established counter accept
add rule inet t in tcp dport { 5002, 6000 } drop
add rule inet t in tcp dport 5003 reject with icmp host-unreachable
add rule inet t nat tcp dport 5004 redirect to 5001'
"""


@pytest.mark.parametrize(
    "rules",
    [NFT, IPTABLES.replace("$0", "iptables-nft"), IPTABLES.replace("$0", "iptables-legacy")],
    ids=["nft", "iptables-nft", "iptables-legacy"],
)
def test_a_firewall_drops_rejects_and_redirects(simclock, rules):
    guests = {
        "box": vm(f"set -e; {rules} exec {FLOW} sink", expect="running", **AS_ROOT),
        "client": python(KNOCK, "process", start="1s"),
    }
    said = simclock.run({"duration": "9s", "guests": guests}).stdout("client")
    assert said.splitlines() == ["open", "timed out", "No route to host", "open"]


def after(simclock, setting_up, command):
    guests = {
        "box": vm(f"set -e; {setting_up}; sleep 0.1; {command}", **AS_ROOT),
        "sink": {"run": [FLOW, "sink"], "expect": "running"},
    }
    return simclock.run({"duration": "60s", "guests": guests}).stdout("box")


def test_netem_delays_what_a_filter_picks(simclock):
    slow_pings = """tc qdisc replace dev eth0 root handle 1: prio
        tc qdisc add dev eth0 parent 1:3 netem delay 50ms
        tc filter add dev eth0 parent 1: protocol ip u32 match ip protocol 1 0xff flowid 1:3"""
    said = after(simclock, slow_pings, f"{FLOW} send sink 1 1 0; ping -c 1 sink")
    assert float(said.split()[0]) < 0.001
    assert float(re.search(r"time=(\S+)", said)[1]) == pytest.approx(50, abs=0.2)


def test_tbf_limits_the_rate(simclock):
    limit = "tc qdisc replace dev eth0 root tbf rate 10mbit burst 32kb latency 100ms"
    assert float(after(simclock, limit, f"{FLOW} send sink 2500000 1 0")) == pytest.approx(2 * 1500 / 1448, rel=0.05)


TUNNEL = """
import fcntl, struct, subprocess
tun = os.open("/dev/net/tun", os.O_RDWR)
fcntl.ioctl(tun, 0x400454CA, struct.pack("16sH22x", b"tun0", 0x1001))  # TUNSETIFF, with IFF_TUN | IFF_NO_PI
subprocess.run("ip address add 192.168.9.1/24 dev tun0 && ip link set tun0 up", shell=True, check=True)
socket.socket(type=socket.SOCK_DGRAM).sendto(b"through", ("192.168.9.2", 7))
while not os.read(tun, 2000).endswith(b"through"):
    pass
"""


def test_a_tun_device_gets_what_is_routed_to_it(simclock):
    simclock.run({"duration": "9s", "guests": {"box": python(TUNNEL, **AS_ROOT)}})


SEND_ZEROS = """
import subprocess
time.sleep(0.5)
connection = socket.create_connection(("sink", 7))
subprocess.run("tc qdisc replace dev eth0 root netem corrupt 5%".split(), check=True)
connection.sendall(bytes({size}))
"""
# netem damages only the first packet of a batch, and chance decides how long batches get.
NO_BATCHES = """
assert os.system("ip link set eth0 gso_max_segs 1") == 0
"""
COUNT_ZEROS = """
got = socket.create_server(("", 7)).accept()[0].makefile("rb").read()
time.sleep(300)  # Damaged packets may still come as the connection closes.
names, values = (line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:"))
print(got.count(0), values[names.index("InCsumErrors")])
"""


def adds_up(data):
    """The Internet checksum of RFC 1071."""
    return int.from_bytes(data + bytes(len(data) % 2), "big") % 0xFFFF == 0


def has_only_a_wrong_tcp_checksum(packet):
    header, segment = packet[:20], packet[20:]
    pseudo_header = header[12:20] + struct.pack("!HH", socket.IPPROTO_TCP, len(segment))
    return adds_up(header) and not adds_up(pseudo_header + segment)


@pytest.mark.parametrize(
    "setup, size, more_than", [(NO_BATCHES, 3_000_000, 50), ("", 20_000_000, 20)], ids=["single packets", "batches"]
)
def test_a_process_guest_refuses_what_netem_has_damaged(simclock, setup, size, more_than):
    guests = {"box": python(setup + SEND_ZEROS.format(size=size), **AS_ROOT), "sink": python(COUNT_ZEROS, "process")}
    run = simclock.run({"duration": "600s", "trace": "full", "guests": guests})
    zeros, refused = map(int, run.stdout("sink").split())
    assert zeros == size and refused > more_than
    assert refused == sum(map(has_only_a_wrong_tcp_checksum, packets_in(pcap_of(simclock, run, "--guest", "sink"))))
    run.verify()


SEND_DATAGRAMS = """
assert os.system("tc qdisc replace dev eth0 root netem corrupt 100%") == 0
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.connect(("sink", 7))
time.sleep(0.5)
for _ in range(300):
    udp.send(b"x")
    time.sleep(0.001)
"""
PRINT_DATAGRAMS = """
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", 7))
while True:
    print(udp.recv(9))
"""


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_routers_make_no_damaged_header_look_sound(simclock, kind):
    guests = {"box": python(SEND_DATAGRAMS, **AS_ROOT), "sink": python(PRINT_DATAGRAMS, kind, expect="running")}
    run = simclock.run({"duration": "10s", "trace": "full", "guests": guests})
    assert run.stdout("sink") == ""
    assert sum(not adds_up(packet[:20]) for packet in packets_in(pcap_of(simclock, run, "--guest", "sink"))) > 50
    run.verify()
