"""Further network cards. test_packets_hop_by_hop.py holds their packets to a model."""

import json
import re

import pytest
import yaml

from support.printing import shell

KINDS = pytest.mark.parametrize("kind", ["process", "vm"])
NETWORK = {"routers": ["front", "back", "far"], "links": [{"between": ["back", "far"], "latency": "2ms"}]}
IDLE = {"run": "sleep 99", "expect": "running"}


def with_card(guest, at="back", **card):
    return {"at": "front", "cards": {"cluster": {"at": at, **card}}, **guest}


def scenario_of(guests, **more):
    return {"duration": "20s", "network": NETWORK, "guests": guests, **more}


@KINDS
def test_a_card_has_its_own_address_route_name_and_counters(simclock, vm_kernel, kind):
    script = """
        ip -o -4 address | awk '{print $2, $4}'
        ip route get 10.7.3.200 | grep -oE '(dev|src) [a-z0-9.]*' | xargs
        ip route get 10.7.4.1 | grep -oE '(dev|src) [a-z0-9.]*' | xargs
        getent hosts b.cluster 10.7.3.2 | xargs
        ping -c 3 -i 0.2 b.cluster > /dev/null; ping -c 1 b > /dev/null
        cd /sys/class/net; cat eth?/statistics/?x_packets eth1/ifindex | xargs
        awk '$1 == "eth1" {print $2, $8}' /proc/net/route
    """
    guests = {"a": with_card(shell(script, kind=kind), address="10.7.3.2/24"), "b": with_card(IDLE, "far")}
    assert simclock.run(scenario_of(guests)).stdout("a").splitlines() == [
        "lo 127.0.0.1/8",
        "eth0 10.0.0.1/8",
        "eth1 10.7.3.2/24",
        "dev eth1 src 10.7.3.2",
        "dev eth0 src 10.0.0.1",
        "10.7.3.1 b.cluster 10.7.3.2 a.cluster",
        "1 1 3 3 3",
        "0003070A 00FFFFFF",
    ]


SOCKETS = r"""
import errno, socket, struct

def attempt(host, source=None, device=None):
    with socket.socket() as out:
        out.settimeout(1.5)
        if source: out.bind((source, 0))
        if device: out.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, device)
        try:
            out.connect(host)
            return out.getsockname()[0]
        except OSError as error:
            return errno.errorcode.get(error.errno, "silence")

own = socket.create_server(("10.1.0.1", 80))
print(attempt(("b", 80)), attempt(("b.cluster", 80)), attempt(("b", 81)), attempt(("b.cluster", 81)))
print(attempt(("b", 82)), attempt(("b.cluster", 82)), attempt(("b.cluster", 80), source="10.0.0.1"))
print(attempt(("b.cluster", 80), device=b"eth1"), attempt(("10.1.0.9", 80)), attempt(("10.1.0.1", 80)))
datagrams = socket.socket(type=socket.SOCK_DGRAM)
datagrams.setsockopt(socket.SOL_IP, 8, 1)
for host in ["b", "b.cluster"]:
    datagrams.sendto(b"x", (host, 7))
    index, local, _ = struct.unpack("i4s4s", datagrams.recvmsg(9, 99)[1][0][2])
    print(socket.if_indextoname(index), socket.inet_ntoa(local))
"""
SERVER = r"""
import socket
servers = [socket.create_server(address) for address in [("", 80), ("b.cluster", 81)]]
bound = socket.socket()
bound.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth1")
bound.bind(("", 82))
bound.listen()
echo = socket.socket(type=socket.SOCK_DGRAM)
echo.bind(("", 7))
while True:
    echo.sendto(*echo.recvfrom(9))
"""


@KINDS
def test_sockets_choose_cards_and_addresses_as_on_linux(simclock, vm_kernel, kind):
    guests = {
        "a": with_card({"run": ["/usr/bin/python3", "-c", SOCKETS], "kind": kind, "after": ["b"]}),
        "b": with_card({**IDLE, "run": ["/usr/bin/python3", "-c", SERVER], "kind": kind, "ready": {"listens": 82}}),
        "outsider": shell("! ping -c 1 -W 1 b.cluster", at="front", kind=kind),
    }
    run = simclock.run(scenario_of(guests))
    assert run.stdout("a").splitlines() == [
        "10.0.0.1 10.1.0.1 ECONNREFUSED 10.1.0.1",
        "ECONNREFUSED 10.1.0.1 10.0.0.1",
        "10.1.0.1 EHOSTUNREACH 10.1.0.1",
        "eth0 10.0.0.1",
        "eth1 10.1.0.1",
    ]
    assert run.trace("outsider") == []
    run.verify()


@KINDS
def test_a_full_card_holds_up_no_other_and_each_carries_its_bandwidth(simclock, vm_kernel, kind):
    script = "iperf3 -J -t 2 -c b > front & iperf3 -J -t 2 -p 5202 -c b.cluster > back; wait"
    servers = {"run": [{"command": "iperf3 -s"}, {"command": "iperf3 -s -p 5202"}], "expect": "running"}
    client = shell(script, kind=kind, start="100ms", access={"bandwidth": "40Mbps"})
    guests = {"a": with_card(client, access={"upload": "10Mbps"}), "b": with_card(servers)}
    run = simclock.run(scenario_of(guests), hosts=2, cores=1)
    for name, bandwidth in [("front", 40e6), ("back", 10e6)]:
        received = json.loads((run.files("a") / name).read_text())["end"]["sum_received"]
        assert received["bits_per_second"] == pytest.approx(bandwidth * 1448 / 1538, rel=0.02)


@KINDS
def test_faults_strike_one_card_and_leave_the_other(simclock, vm_kernel, kind):
    script = "ping -c 8 -W 1 b > front & ping -c 8 -W 1 b.cluster > back; wait"
    guests = {"a": with_card(shell(script, kind=kind)), "b": with_card({**IDLE, "kind": kind}, "far")}
    changes = [
        {"guest": "b", "set": {"cards": {"cluster": {"access": {"down": True}}}}},
        {"guest": "a", "set": {"access": {"loss": "100%"}}},
        {"router": "back", "set": {"down": True}},
        {"router": "front", "set": {"down": True}},
        {"guest": "a", "set": {"cards": {"cluster": {"access": {"latency": "5010us"}}}}},
        {"partition": ["a", "b"]},
    ]
    events = [{"at": f"{1000 * index + 700}ms", "for": "700ms", **each} for index, each in enumerate(changes)]
    run = simclock.run(scenario_of(guests, events=events))

    def answers(file):
        found = re.findall(r"icmp_seq=(\d+).*time=([0-9.]+)", (run.files("a") / file).read_text())
        return {int(number): round(float(time)) for number, time in found}

    assert answers("front") == {1: 0, 2: 0, 4: 0, 6: 0, 8: 0}
    assert answers("back") == {1: 4, 3: 4, 5: 4, 6: 14, 8: 4}
    assert run.summary["missed_events"] == 0
    assert "cards.cluster.access.down=true" in run.summary["events"][0]["text"]
    assert "router back, that of a" in " ".join(event["text"] for event in run.summary["events"])
    run.verify()
    again = scenario_of(guests, **yaml.safe_load(simclock("events", run.dir).stdout))
    assert simclock.run(again).digest == run.digest


@pytest.mark.parametrize(
    "first, second, events, why",
    [
        ({"address": "10.0.1.1"}, {}, [], "first card of a has an address within 10.0.0.0/16"),
        ({"address": "10.1.0.1"}, {"address": "10.2.0.1"}, [], "are on one subnet"),
        ({"address": "10.1.0.1"}, {"address": "10.1.0.1"}, [], "'a.cluster' already has"),
        ({"address": "10.1.0.255/24"}, {}, [], "first or the last address"),
        ({"address": "10.1.0.1/31"}, {}, [], "from 8 to 30"),
        ({}, {"at": "front"}, [], "no route between a.cluster (at back) and b.cluster (at front)"),
        ({}, {}, [{"at": "1s", "kill": "a", "for": "1s", "address": "10.1.9.9"}], "within 10.1.0.0/16"),
        ({}, {}, [{"at": "1s", "guest": "c", "set": {"cards": {"cluster": {"access": {"loss": 1}}}}}], "c has no card"),
        ({}, {}, [{"at": "1s", "guest": "a", "set": {"cards": {"clustr": {"access": {"loss": 1}}}}}], "'cluster'"),
        ({}, {}, [{"at": "1s", "guest": "a", "set": {"cards": {"cluster": {"down": True}}}}], "access"),
    ],
)
def test_cards_that_make_no_network_are_refused(simclock, first, second, events, why):
    guests = {"a": with_card(IDLE, **first), "b": with_card(IDLE, **second), "c": {**IDLE, "at": "front"}}
    assert why in simclock("check", simclock.scenario_file(scenario_of(guests, events=events)), status=2).stderr
