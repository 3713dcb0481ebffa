"""A receive buffer grows as Linux's does, through the losses of a shallow queue."""

import pytest

from support.eventful import python
from support.harness import BUILD
from support.open_bugs import on_the_way, open_bug
from support.small_programs import c_source, compile_c


@pytest.mark.parametrize("read_size", [131072, 500], ids=["quick reader", "reader that lags"])
def test_the_buffer_is_tuned_for_the_same_rate(simclock, vm_kernel, read_size):
    reader = [compile_c(simclock, c_source("network/buffer_watcher.c")), str(read_size)]
    sender = [str(BUILD / "benchmarks/flow"), "send", "sink", "3000000", "1", "0"]
    link = {"between": ["near", "far"], "bandwidth": "5Gbps", "queue": "20KB", "latency": "111.3us"}

    def tuned_for(kind):
        common = {"kind": kind, "cpu": "free", "access": {"latency": "2us"}}
        guests = {
            "sink": {**common, "at": "far", "run": reader},
            "sender": {**common, "at": "near", "run": sender, "start": "100ms", "expect": "any"},
        }
        network = {"routers": ["near", "far"], "links": [link]}
        return int(simclock.run({"duration": "10s", "network": network, "guests": guests}).stdout("sink"))

    # The round that is measured may end a few segments apart.
    assert tuned_for("process") == pytest.approx(tuned_for("vm"), abs=3 * 1448)


def check_small_buffer(simclock, size, latency, mtu=1500, writes=1):
    reader = f"""
        listener = socket.socket()
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, {size})
        listener.bind(("", 7))
        listener.listen()
        peer, began = listener.accept()[0], time.monotonic()
        while peer.recv(65536):
            pass
        print(time.monotonic() - began)
    """
    writer = f"""
        until(1)
        with socket.create_connection(("sink", 7)) as peer:
            for _ in range({writes}):
                peer.sendall(bytes(100_000 // {writes}))
        until(9)
    """

    @on_the_way()
    def seconds(kind):
        guests = {
            "sink": python(reader, kind, cpu="free", access={"latency": latency}),
            "sender": python(writer, kind, cpu="free"),
        }
        return float(simclock.run({"duration": "10s", "network": {"mtu": mtu}, "guests": guests}).stdout("sink"))

    assert seconds("process") == pytest.approx(seconds("vm"), rel=0.03)


@pytest.mark.parametrize(
    "size, latency",
    [(1, "5ms"), (2048, "5ms"), (4096, "5ms"), (6000, "5ms"), (6000, "1ms"), (7000, "100us"), (8192, "100us")],
)
def test_a_small_buffer_is_as_slow(simclock, vm_kernel, size, latency):
    check_small_buffer(simclock, size, latency)


@pytest.mark.parametrize("size, mtu", [(1, 9000), (4096, 9000), (6000, 4000)])
def test_a_small_buffer_is_as_slow_with_jumbo_frames(simclock, vm_kernel, size, mtu):
    check_small_buffer(simclock, size, "1ms", mtu)


@open_bug("short writes into a small window are not paced as on Linux")
def test_a_small_buffer_is_as_slow_with_short_writes(simclock, vm_kernel):
    check_small_buffer(simclock, 2800, "1ms", writes=100)
