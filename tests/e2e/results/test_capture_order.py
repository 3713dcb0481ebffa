"""A capture has its packets in an order that a real one could have, as Wireshark judges it."""

import pytest

from support.captures import pcap_of, tshark
from support.python_guests import python

SERVER = {"run": "redis-server --protected-mode no", "expect": "running"}
CLIENT = {"start": "1s", "run": "redis-cli -h server -r 5 ping"}
SHADOW = """
general: {stop_time: 3s}
network: {graph: {type: 1_gbit_switch}}
host_option_defaults: {pcap_enabled: true}
hosts:
  a:
    network_node_id: 0
    processes: [{path: redis-server, args: --protected-mode no, expected_final_state: running}]
  b:
    network_node_id: 0
    processes: [{path: redis-cli, args: -h a -r 5 ping, start_time: 1s}]
"""


def require_a_clean_connection(capture):
    frames = tshark(capture, "tcp.flags", "tcp.analysis.flags")
    assert [int(frame["tcp.flags"], 16) for frame in frames[:3]] == [0x02, 0x12, 0x10]
    assert [frame for frame in frames if frame["tcp.analysis.flags"]] == []


@pytest.mark.parametrize("window", ["0ns", "1ms"])
@pytest.mark.parametrize("order", [1, -1])
def test_no_reply_comes_before_its_cause(simclock, order, window):
    guests = dict([("server", SERVER), ("client", CLIENT)][::order])
    run = simclock.run({"duration": "5s", "window": window, "guests": guests})
    for guest in guests:
        require_a_clean_connection(pcap_of(simclock, run, "--guest", guest))


def test_nor_in_a_shadow_hosts_capture(simclock):
    run = simclock.run(SHADOW)
    for host in "ab":
        require_a_clean_connection(run.dir / "hosts" / host / "eth0.pcap")


@pytest.mark.parametrize("options", [[], ["--guest", "a"]])
def test_a_burst_is_in_the_order_of_its_sending_whatever_became_of_it(simclock, options):
    script = "import socket; socket.socket(type=socket.SOCK_DGRAM).sendto(bytes(60000), ('b', 9)); time.sleep(1)"
    link = {"between": ["west", "east"], "bandwidth": "10Mbps", "queue": "20KB"}
    guests = {"a": {"at": "west", "run": python(script)}, "b": {"at": "east", "run": "sleep 2"}}
    run = simclock.run({"duration": "5s", "network": {"routers": ["west", "east"], "links": [link]}, "guests": guests})
    assert {row["fate"] for row in run.trace()} == {"delivered", "queue_full"}
    offsets = [int(frame["ip.frag_offset"]) for frame in tshark(pcap_of(simclock, run, *options), "ip.frag_offset")]
    assert len(offsets) == 41 and offsets == sorted(offsets)
