"""An event acts at its instant on the packets that are under way, as arithmetic and the guests themselves can tell."""

import pytest

from support.python_guests import BOTH_KINDS

pytestmark = pytest.mark.usefixtures("vm_kernel")

# The sender prints `go` at 1 s, so each of these comes at about 1.305 s.
MOMENTS = {"at": {"at": "1305ms"}, "when": {"when": {"printed": "go", "by": "sender"}, "delay": "205ms"}}
BY_CLOCK_AND_BY_CUE = pytest.mark.parametrize("moment", MOMENTS.values(), ids=MOMENTS)
HEAD = """
import socket, time
now = lambda: time.time() - 1893456000
until = lambda instant: time.sleep(max(0, instant - now()))
out = socket.socket(type=socket.SOCK_DGRAM)
out.bind(("", 9))
send = lambda count: [out.sendto(bytes(1184), ("10.0.0.2", 9)) for _ in range(count)]  # 10 ms each at 1 Mbit/s.
"""
BURST = "until(1); print('go'); send(100)"
SLOW = {"bandwidth": "1Mbps"}


def guest(script, **keys):
    run = ["/usr/bin/python3", "-uc", f"{HEAD}{script}\nuntil(100)"]
    return {"run": run, "expect": "any", "cpu": "free", **keys}


def two_guests(events, script=BURST, link=(), downlink=(), **sender):
    return {
        "duration": "4s",
        "network": {"routers": ["a", "b"], "links": [{"between": ["a", "b"], **dict(link)}]},
        "guests": {
            "sender": guest(script, at="a", **sender),
            "peer": guest("while out.recv(1): print(now())", at="b", access=dict(downlink)),
        },
        "events": events,
    }


def heard(run):
    return [float(line) for line in run.stdout("peer").split()]


def fates(run):
    return [row["fate"] for row in run.trace()]


@BOTH_KINDS
@BY_CLOCK_AND_BY_CUE
def test_a_power_loss_empties_the_guests_queue(simclock, kind, moment):
    script = f"if now() < 1: {BURST}\nelse: until(1.7); send(1)"
    run = simclock.run(two_guests([{**moment, "kill": "sender", "for": "100ms"}], script, kind=kind, access=SLOW))
    assert heard(run) == pytest.approx([1.01 + index / 100 for index in range(30)] + [1.71], abs=0.001)
    assert fates(run) == ["delivered"] * 30 + ["sender_off"] * 70 + ["delivered"]
    run.verify()


@BY_CLOCK_AND_BY_CUE
@pytest.mark.parametrize("queue", ["access", "link", "downlink"])
def test_a_partition_stops_what_waits_in_any_queue(simclock, moment, queue):
    run = simclock.run(two_guests([{**moment, "partition": ["sender", "peer"], "for": "500ms"}], **{queue: SLOW}))
    assert fates(run) == ["delivered"] * 31 + ["partition"] * 50 + ["delivered"] * 19
    assert len(heard(run)) == 50


@BY_CLOCK_AND_BY_CUE
def test_a_link_that_is_down_for_a_moment_loses_its_queue(simclock, moment):
    run = simclock.run(two_guests([{**moment, "link": ["a", "b"], "set": {"down": True}, "for": "1ms"}], link=SLOW))
    assert fates(run) == ["delivered"] * 31 + ["link_down"] * 69


@BY_CLOCK_AND_BY_CUE
def test_an_access_link_that_is_down_carries_nothing(simclock, moment):
    event = {**moment, "guest": "sender", "set": {"access": {"down": True}}, "for": "500ms"}
    run = simclock.run(two_guests([event], access=SLOW))
    assert fates(run) == ["delivered"] * 31 + ["link_down"] * 50 + ["delivered"] * 19


def test_a_smaller_queue_drops_nothing_that_came_before(simclock):
    run = simclock.run(two_guests([{"at": "1305ms", "link": ["a", "b"], "set": {"queue": "5 packets"}}], link=SLOW))
    assert fates(run) == ["delivered"] * 100


@BOTH_KINDS
@BY_CLOCK_AND_BY_CUE
def test_a_tiny_bandwidth_holds_nobody_after_its_end(simclock, kind, moment):
    event = {**moment, "guest": "sender", "set": {"access": {"upload": "10bps"}}, "for": "1s"}
    run = simclock.run(two_guests([event], kind=kind, access={**SLOW, "queue": "10 packets"}))
    assert heard(run) == pytest.approx([1.01 + index / 100 + (index >= 30) for index in range(100)], abs=0.001)


@BOTH_KINDS
@BY_CLOCK_AND_BY_CUE
@pytest.mark.parametrize("pauses, goes_on_at", [([], 1.305), ([{"at": "1.2s", "pause": "sender", "for": "1s"}], 2.2)])
def test_a_blocked_sender_goes_on_once_its_link_is_fast(simclock, kind, moment, pauses, goes_on_at):
    event = {**moment, "guest": "sender", "set": {"access": {"upload": "1Gbps"}}}
    run = simclock.run(two_guests([event, *pauses], kind=kind, access={"upload": "10bps", "queue": "10 packets"}))
    assert heard(run)[20:] == pytest.approx([goes_on_at] * 80, abs=0.002)


@pytest.mark.parametrize("event", [{"kill": "sender"}, {"partition": ["sender", "peer"]}], ids=str)
def test_an_event_after_an_early_end_drops_nothing(simclock, event):
    script = f"{BURST}; raise SystemExit"
    run = simclock.run(two_guests([{"at": "1.5s", **event}], script, access=SLOW, expect=0))
    assert run.summary["virtual_seconds"] < 1.5
    assert set(fates(run)) == {"delivered", "in_flight"}


@BY_CLOCK_AND_BY_CUE
def test_a_router_goes_by_the_routes_of_the_moment(simclock, moment):
    script = "until(1); print('go')\nfor index in range(400): until(1.0005 + index / 1000); send(1)"
    scenario = two_guests([{**moment, "link": ["near", "b"], "set": {"down": True}}], script)
    links = {("a", "near"): "200ms", ("near", "b"): "1ms", ("near", "detour"): "1ms", ("detour", "b"): "1ms"}
    scenario["network"] = {
        "routers": ["a", "near", "detour", "b"],
        "links": [{"between": list(ends), "latency": latency} for ends, latency in links.items()],
    }
    assert fates(simclock.run(scenario)) == ["delivered"] * 105 + ["link_down"] * 50 + ["delivered"] * 245


def test_jitter_overflows_no_queue_of_a_link_that_is_as_fast(simclock):
    run = simclock.run(two_guests([], link={**SLOW, "jitter": "300ms"}, downlink={**SLOW, "queue": "1 packets"}))
    assert fates(run) == ["delivered"] * 100
