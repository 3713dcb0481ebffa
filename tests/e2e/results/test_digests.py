"""What the digest tells apart."""


import pytest

from support.open_bugs import on_the_way, open_bug
from support.python_guests import python

pytestmark = pytest.mark.usefixtures("vm_kernel")

LISTENER = "import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('', 9)); time.sleep(9)"


@open_bug("a packet is hashed as delivered once it is due")
def test_the_digest_sees_that_a_packet_was_in_flight_at_the_end(simclock):
    network = {"routers": ["west", "east"], "links": [{"between": ["west", "east"], "latency": "500ms"}]}
    guests = {
        "a": {"at": "west", "run": "bash -c 'echo >/dev/udp/b/9; sleep 9'", "expect": "running"},
        "b": {"at": "east", "run": python(LISTENER), "expect": "running"},
    }
    with on_the_way():
        runs = [simclock.run({"duration": end, "network": network, "guests": guests}) for end in ("300ms", "1s")]
        assert [[row["fate"] for row in run.trace()] for run in runs] == [["in_flight"], ["delivered"]]
    assert runs[0].digest != runs[1].digest
