"""What the digest tells apart."""


import pytest

from support.digests import digest_by_the_docs
from support.python_guests import python

pytestmark = pytest.mark.usefixtures("vm_kernel")

LISTENER = "import socket; s = socket.socket(type=socket.SOCK_DGRAM); s.bind(('', 9)); time.sleep(9)"


@pytest.mark.parametrize("trace", ["headers", "off"])
def test_the_digest_sees_that_a_packet_was_in_flight_at_the_end(simclock, trace):
    network = {"routers": ["west", "east"], "links": [{"between": ["west", "east"], "latency": "500ms"}]}
    guests = {
        "a": {"at": "west", "run": "bash -c 'echo >/dev/udp/b/9; sleep 9'", "expect": "running"},
        "b": {"at": "east", "run": python(LISTENER), "expect": "running"},
    }
    scenario = {"network": network, "guests": guests, "trace": trace}
    runs = [simclock.run(scenario | {"duration": end}) for end in ("200ms", "300ms", "1s")]
    assert [run.summary["packets"]["delivered"] for run in runs] == [0, 0, 1]
    assert runs[0].digest == runs[1].digest != runs[2].digest
    for run in runs:
        assert run.digest == digest_by_the_docs(run) and run.digest in run.verify().stdout


def pinged(events, packets=30, **keys):
    """The receiver says nothing of what it gets."""
    sender = f"import socket; s = socket.socket(type=socket.SOCK_DGRAM); time.sleep(1)\nfor _ in range({packets}): "
    sender += f"s.sendto(b'x', ('b', 9)); time.sleep(0.9 / {packets})\ntime.sleep(2)"
    guests = {
        "a": {"run": python(sender)},
        "b": {"run": python("print('up', flush=True); " + LISTENER), "expect": "any"},
    }
    return {"duration": "8s", "guests": guests, "events": events, "trace": "off", **keys}


@pytest.mark.parametrize("packets", [30, 1500])
def test_losses_in_a_pause_have_one_digest_whatever_ends_it(simclock, packets):
    pause = {"at": "900ms", "pause": "b"}
    started = [
        simclock.start(scenario, cores=1)
        for scenario in [
            pinged([pause], packets, end_early=False),
            pinged([pause | {"for": "6s"}], packets),
            pinged([pause, {"at": "3s", "kill": "b"}], packets),
            pinged([pause, {"at": "3500ms", "kill": {"last_printed": "up", "among": "b"}}], packets),
        ]
    ]
    runs = [run.wait() for run in started]
    assert {run.summary["packets"]["dropped"] for run in runs} == {packets}
    assert {run.digest for run in runs} == {digest_by_the_docs(runs[0])}
    for run in runs[1:]:
        simclock("diff", runs[0].dir, run.dir)
    assert simclock.run(pinged([pause | {"for": "2s"}], packets)).digest != runs[0].digest


def test_losses_in_a_pause_outlast_a_hosts_crash(simclock):
    scenario = pinged([{"at": "900ms", "pause": "b"}, {"at": "3s", "kill": "b"}])
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario), after=1.5).verify()
