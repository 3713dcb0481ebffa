"""A VM reaches what a process guest reaches, and hears of what it does not."""

import pytest

from support.vm_harness import python

pytestmark = [pytest.mark.usefixtures("vm_kernel"), pytest.mark.parametrize("kind", ["vm", "process"])]

CONNECT = """
time.sleep(1)
for address in {}:
    began = time.monotonic()
    print(os.strerror(socket.socket().connect_ex((address, 9))), time.monotonic() - began < 0.01)
"""


@pytest.mark.parametrize("own, other", [("192.168.0.2", "192.168.0.255"), ("172.20.0.2", "172.20.255.255")])
def test_no_class_of_address_makes_a_guests_a_broadcast(simclock, kind, own, other):
    server = python("s = socket.create_server(('', 9)); time.sleep(2)", "process", address=other)
    client = python(CONNECT.format([other]), kind, address=own)
    run = simclock.run({"duration": "3s", "guests": {"client": client, "server": server}})
    assert run.stdout("client") == "Success True\n"


def test_a_connection_to_nobodys_address_fails_at_once(simclock, kind):
    run = simclock.run({"duration": "3s", "guests": {"a": python(CONNECT.format(["10.9.9.9", "192.0.2.1"]), kind)}})
    assert run.stdout("a").splitlines() == ["No route to host True", "Network is unreachable True"]


@pytest.mark.parametrize(
    "group, warnings", [("239.1.1.1", 1), ("255.255.255.255", 1), ("10.255.255.255", 1), ("127.0.0.1", 0)]
)
def test_packets_to_a_group_get_a_warning(simclock, kind, group, warnings):
    script = f"""
s = socket.socket(type=socket.SOCK_DGRAM)
s.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
s.sendto(b"hello", ("{group}", 5000)), time.sleep(1)"""
    events = [{"at": "500ms", "kill": "a", "for": "1ms"}]
    run = simclock.run({"duration": "3s", "guests": {"a": python(script, kind)}, "events": events})
    assert sum("multicast and broadcast packets reach no other guest" in each for each in run.warnings) == warnings
