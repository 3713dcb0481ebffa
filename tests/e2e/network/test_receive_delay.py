"""Whatever a packet causes waits for the kernel's work on it, and for `network.receive_delay` at least."""

import pytest

from support.vm_harness import python

pytestmark = pytest.mark.usefixtures("vm_kernel")

US = 1000
DEFAULT = 1800
KINDS = ("process", "vm")

SERVER = """
listener = socket.create_server(("", 7))
echo = socket.socket(type=socket.SOCK_DGRAM)
echo.bind(("", 7))
while True:
    echo.sendto(*echo.recvfrom(100))
"""
# Each draws one answer, to an idle server.
QUESTIONS = {
    "a ping": 'socket.socket(socket.AF_INET, socket.SOCK_DGRAM, 1).sendto(b"\\x08" + bytes(7), (server, 0))',
    "a datagram for nobody": 'udp.sendto(b"x", (server, 9))',
    "a datagram for a program": 'udp.sendto(b"x", (server, 7))',
    "a SYN for nobody": "socket.socket().connect_ex((server, 9))",
    "a SYN": "open_ones.append(socket.create_connection((server, 7)))",
    "data": 'open_ones[-1].send(b"x")',
}
PERIOD = 10_000 * US


def times_to_answer(simclock, servers, events=(), **network):
    """For each server and question. Each server has its own client, which asks at 0.5 s and then once a period."""
    asking = "".join(
        f"time.sleep(100.5 + {index * PERIOD / 1e9} - time.monotonic()); {question}\n"
        for index, question in enumerate(QUESTIONS.values())
    )
    guests = {}
    for name, keys in servers.items():
        start = (
            f'server = socket.gethostbyname("{name}"); udp = socket.socket(type=socket.SOCK_DGRAM); open_ones = []\n'
        )
        guests[name] = python(SERVER, expect="running", **keys)
        guests[f"asks-{name}"] = python(start + asking + "time.sleep(0.01)", "process", cpu="free")
    trace = simclock.run({"duration": "1s", "network": network, "guests": guests, "events": list(events)}).trace()

    def first(end, name, key, index):
        return min(row[key] for row in trace if row[end] == name and row["sent_ns"] >= 500_000 * US + index * PERIOD)

    return {
        name: {
            question: first("src", name, "sent_ns", index) - first("dst", name, "delivered_ns", index)
            for index, question in enumerate(QUESTIONS)
        }
        for name in servers
    }


EVERY_CPU = {
    "free": {"kind": "process", "cpu": "free"},
    "modelled": {"kind": "process"},
    "measured": {"kind": "process", "cpu": "measured"},
    "quick": {"kind": "process", "cpu": {"speed": 100}},
    "cores": {"kind": "process", "cpu": {"cores": 4}},
    "free-vm": {"kind": "vm", "cpu": "free"},
    "modelled-vm": {"kind": "vm"},
}


@pytest.mark.parametrize("network, least", [({}, DEFAULT), ({"receive_delay": "200us"}, 200 * US)])
def test_nothing_is_answered_sooner_under_any_cpu(simclock, network, least):
    times = times_to_answer(simclock, EVERY_CPU, **network)
    assert min(min(of_server.values()) for of_server in times.values()) == least
    for name in ("free", "free-vm", "quick"):
        assert [time for question, time in times[name].items() if "program" not in question] == [least] * 5


@pytest.mark.parametrize("lasts", ["100us", "300us"], ids=["over before the delay is", "over after it"])
@pytest.mark.parametrize("begins_us", [-50, 50], ids=["before the arrival", "after it"])
def test_nor_around_a_pause(simclock, begins_us, lasts):
    servers = {kind: {"kind": kind, "cpu": "free"} for kind in KINDS}
    events = [
        {"at": f"{500_020 + begins_us + index * PERIOD // US}us", "pause": kind, "for": lasts}
        for index in range(len(QUESTIONS))
        for kind in KINDS
    ]
    for of_server in times_to_answer(simclock, servers, events, receive_delay="200us").values():
        assert all(200 * US <= time < 400 * US for time in of_server.values()), of_server


def test_the_kernels_answers_wait_for_a_core_to_wake_and_work(simclock):
    times = times_to_answer(simclock, EVERY_CPU, receive_delay="0s")
    core_wake, packet_received = 8000, 1800
    for question in QUESTIONS:
        if "program" not in question:
            assert {times[name][question] for name in ("modelled", "cores", "modelled-vm")} == {
                core_wake + packet_received
            }
            assert times["free"][question] == times["free-vm"][question] == 0


STAMPED = """
import struct
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.setsockopt(socket.SOL_SOCKET, 35, 1)  # SO_TIMESTAMPNS
udp.bind(("", 7))
seconds, nanoseconds = struct.unpack("qq", udp.recvmsg(100, 100)[1][0][2])
print((seconds - 1893456000) * 10**9 + nanoseconds)
"""


@pytest.mark.parametrize("kind", KINDS)
def test_a_timestamp_is_of_the_arrival(simclock, kind):
    client = python('socket.socket(type=socket.SOCK_DGRAM).sendto(b"x", ("server", 7))', "process", start="500ms")
    guests = {"server": python(STAMPED, kind), "client": client}
    run = simclock.run({"duration": "1s", "network": {"receive_delay": "200us"}, "guests": guests})
    assert int(run.stdout("server")) == pytest.approx(run.trace()[0]["delivered_ns"], abs=256)


def test_a_delay_past_the_limit_is_refused(simclock):
    scenario = {"duration": "1s", "network": {"receive_delay": "2ms"}, "guests": {"box": {"run": "true"}}}
    assert "more than the limit of 1ms" in simclock.run(scenario, status=2).said
