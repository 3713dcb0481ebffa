"""Packets that a paused or dead guest loses are not called delivered."""

from collections import Counter

import pytest

from checker.evidence import Evidence
from checker.outages import guests_lose_what_their_events_say
from support.releases import RELEASED

RECEIVER = """
import socket
s = socket.socket(type=socket.SOCK_DGRAM)
s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
s.bind(("", 9))
while True:
    print(s.recv(9).decode(), flush=True)
"""
SENDER = """
import socket, time
s = socket.socket(type=socket.SOCK_DGRAM)
to = (socket.gethostbyname("receiver"), 9)
for count in (1500, 10, 20, 30):
    for _ in range(count):
        s.sendto(b"x", to)
    time.sleep(1)
"""
# The four bursts meet a pause that ends, a running guest, a pause that ends in a kill, and a guest that is off.
EVENTS = [
    {"at": "1s", "pause": "receiver", "for": "1s"},
    {"at": "3s", "pause": "receiver", "for": "5s"},
    {"at": "4s", "kill": "receiver"},
]


def run_bursts(simclock, **receiver):
    guests = {
        "receiver": {"run": ["/usr/bin/python3", "-c", RECEIVER], "expect": "any", **receiver},
        "sender": {"run": [{"command": ["/usr/bin/python3", "-c", SENDER], "start": "1500ms"}]},
    }
    return simclock.run({"duration": "9s", "guests": guests, "events": EVENTS})


@pytest.mark.parametrize(
    "receiver", [{}, {"kind": "vm", "sysctl": {"net.core.rmem_max": 1 << 24}}], ids=["process", "vm"]
)
def test_only_what_the_guest_gets_is_delivered(simclock, receiver):
    run = run_bursts(simclock, **receiver)
    got = run.stdout("receiver").count("x")
    assert got == 1024 + 10
    assert Counter(row["fate"] for row in run.trace()) == {"delivered": got, "guest_paused": 476 + 20, "guest_off": 30}
    assert run.summary["packets"] == {"sent": 1560, "delivered": got, "dropped": 1560 - got}
    assert list(guests_lose_what_their_events_say(Evidence(run.dir))) == []


def test_the_outside_checker_sees_a_delivery_to_a_dead_guest(simclock):
    evidence = Evidence(run_bursts(simclock).dir)
    evidence.run["guests"][0]["events"] = [{"at_ns": 1, "kind": "kill"}]
    problems = "\n".join(guests_lose_what_their_events_say(evidence))
    assert "was delivered to a guest that was off" in problems
    assert "no pause" in problems


def test_the_outside_checker_sees_a_loss_in_a_pause_that_left_room(simclock):
    guests = {"a": {"run": "sleep 9", "expect": "any"}}
    guests["b"] = {"run": "ping -q -c 1100 -l 1100 a", "start": "200ms", "user": "root", "expect": "any"}
    run = simclock.run({"duration": "1s", "guests": guests, "events": [{"at": "100ms", "pause": "a", "for": "500ms"}]})
    evidence = Evidence(run.dir)
    assert list(guests_lose_what_their_events_say(evidence)) == []
    first = next(row for row in run.trace() if row["dst"] == "a")
    evidence.run["guests"][0]["events"][0]["at_ns"] = first["delivered_ns"] + 1
    assert "though its NIC had room" in "\n".join(guests_lose_what_their_events_say(evidence))


def test_the_outside_checker_passes_the_foretold_losses_of_0_6_0():
    assert list(guests_lose_what_their_events_say(Evidence(RELEASED / "format-1-agents-4-segments-4/fates"))) == []


def test_the_outside_checker_follows_picks_and_overlapping_kills(simclock):
    pinger = ["sh", "-c", "sleep 0.{{index}}; echo ready; exec ping -q -i 0.01 g{{(index + 1) % 3}}"]
    pick = {"last_printed": "^ready", "among": "g"}
    events = [{"at": "250ms", "kill": pick, "for": "300ms"}, {"at": "450ms", "kill": "g1", "for": "300ms"}]
    guests = {"g": {"count": 3, "run": pinger, "expect": "running"}}
    run = simclock.run({"duration": "1s", "guests": guests, "events": events})
    assert {row["dst"] for row in run.trace() if row["fate"] == "guest_off"} == {"g1"}
    evidence = Evidence(run.dir)
    assert list(guests_lose_what_their_events_say(evidence)) == []
    evidence.run["watches"][0]["among"].remove(1)
    assert "was delivered to a guest that was off" in "\n".join(guests_lose_what_their_events_say(evidence))


@pytest.mark.parametrize("leader", ["a", "c"])
def test_a_paused_guest_that_a_pick_may_kill_gets_the_packets_that_are_called_delivered(simclock, leader):
    guests = {name: {"run": ["sh", "-c", f"echo {name}; sleep 9"], "expect": "any"} for name in "ac"}
    guests["b"] = {"run": "ping -q -i 0.01 -c 250 -W 1 a", "expect": "any"}
    pick = {"last_printed": f"^{leader}", "among": ["a", "c"]}
    events = [{"at": "1s", "pause": "a", "for": "1500ms"}, {"at": "2s", "kill": pick}]
    run = simclock.run({"duration": "3s", "guests": guests, "events": events})
    delivered = Counter(row["dst"] for row in run.trace() if row["fate"] == "delivered")
    assert delivered["a"] == delivered["b"] > 50
    lost = sum(row["fate"] == "guest_paused" for row in run.trace())
    assert (lost > 50) if leader == "a" else (lost == 0 and delivered["a"] == 250)
    assert run.summary["packets"]["delivered"] == delivered.total()
    assert run.summary["packets"]["dropped"] == run.summary["packets"]["sent"] - delivered.total()
    run.verify()
    evidence = Evidence(run.dir)
    assert list(guests_lose_what_their_events_say(evidence)) == []
    evidence.run["watches"][0]["pattern"] = "^c" if leader == "a" else "^a"
    assert "a is said to keep and lose" in "\n".join(guests_lose_what_their_events_say(evidence))


@pytest.mark.parametrize("trace", ["headers", "off"])
@pytest.mark.parametrize("kind", ["process", "vm"])
def test_what_a_paused_guest_still_keeps_at_an_early_end_is_not_delivered(simclock, kind, trace):
    guests = {
        "server": {"run": "sleep 999", "expect": "running", "kind": kind},
        "client": {"start": "2s", "run": "ping -q -c 10 -i 0.2 -W 1 server", "expect": 1},
    }
    events = [{"at": "1s", "pause": "server", "for": "60s"}]
    run = simclock.run({"duration": "100s", "trace": trace, "guests": guests, "events": events})
    assert run.summary["packets"] == {"sent": 10, "delivered": 0, "dropped": 10}
    assert trace == "off" or [row["fate"] for row in run.trace()] == ["guest_paused"] * 10
    run.verify()
    assert list(guests_lose_what_their_events_say(Evidence(run.dir))) == []


def test_what_a_paused_guest_keeps_is_in_flight_until_the_run_ends_though_a_pick_was_open(simclock):
    guests = {name: {"run": ["sh", "-c", f"echo {name}; sleep 9"], "expect": "any"} for name in "ac"}
    guests["b"] = {"start": "1100ms", "run": "ping -q -c 10 -i 0.01 a", "expect": "any"}
    events = [{"at": "1s", "pause": "a"}, {"at": "2s", "kill": {"last_printed": "^c", "among": ["a", "c"]}}]
    run = simclock.run({"duration": "3s", "guests": guests, "events": events}, until="1500ms", save="state")
    assert run.summary["packets"] == {"sent": 10, "delivered": 0, "dropped": 0}
    assert [row["fate"] for row in run.trace()] == ["in_flight"] * 10
    run.verify()
    run = simclock.run({"duration": "3s", "guests": guests, "events": events})
    assert run.summary["packets"] == {"sent": 10, "delivered": 0, "dropped": 10}
    assert [row["fate"] for row in run.trace()] == ["guest_paused"] * 10
    run.verify()


def test_what_a_paused_guest_keeps_is_counted_once_across_a_crash(simclock):
    guests = {name: {"run": ["sh", "-c", f"echo {name}; sleep 99"], "expect": "any"} for name in "ac"}
    guests["b"] = {"run": "ping -q -i 0.01 a", "expect": "running"}
    events = [
        {"at": "1s", "pause": "a", "for": "8s"},
        {"at": "8s", "kill": {"last_printed": "^a", "among": ["a", "c"]}},
    ]
    scenario = {"duration": "10s", "window": "3ms", "guests": guests, "events": events}
    plain = simclock.run(scenario)
    fates = Counter(row["fate"] for row in plain.trace())
    assert fates["guest_paused"] > 300
    assert plain.summary["packets"]["delivered"] == fates["delivered"]
    crashed = simclock.check_crash_changes_nothing(scenario, plain)
    assert crashed.summary["packets"] == plain.summary["packets"]


@pytest.mark.parametrize("paused_at", ["500ms", "1100ms"])
def test_a_pause_outlasts_a_kill_and_a_start(simclock, paused_at):
    guests = {"a": {"run": "sleep 9", "expect": "any"}, "b": {"run": "ping -q -i 0.01 -c 250 -W 1 a", "expect": "any"}}
    events = [
        {"at": paused_at, "pause": "a"},
        {"at": "1s", "kill": "a", "for": "200ms"},
        {"at": "2s", "resume": "a"},
    ]
    run = simclock.run({"duration": "3s", "guests": guests, "events": events})
    replies = [int(row["sent_ns"]) for row in run.trace() if row["src"] == "a"]
    assert 2_000_000_000 <= min(sent for sent in replies if sent > 1_000_000_000) < 2_001_000_000
    assert list(guests_lose_what_their_events_say(Evidence(run.dir))) == []


def with_and_without_a_last_pause(simclock, trace="headers", first=()):
    """The receiver answers nothing, so only the packets' fates differ."""
    sender = SENDER.replace("(1500, 10, 20, 30)", "(10, 20)")
    guests = {
        "receiver": {
            "run": ["python3", "-c", RECEIVER.replace("print(s.recv(9).decode(), flush=True)", "s.recv(9)")],
            "expect": "running",
        },
        "sender": {"start": "1s", "run": ["python3", "-c", sender]},
    }
    scenario = {"duration": "100s", "trace": trace, "guests": guests}
    runs = [
        simclock.run(scenario | {"events": events})
        for events in (list(first), [{"at": "1900ms", "pause": "receiver", "for": "60s"}])
    ]
    assert [run.summary["packets"]["dropped"] for run in runs] == [20 if first else 0, 20]
    return runs


@pytest.mark.parametrize("trace, said", [("headers", "guest_paused"), ("off", "10 delivered, 20 dropped")])
def test_diff_sees_what_a_paused_guest_never_got(simclock, trace, said):
    plain, paused = with_and_without_a_last_pause(simclock, trace)
    assert said in simclock("diff", plain.dir, paused.dir, status=1).stdout
    simclock("diff", paused.dir, paused.dir)


@pytest.mark.parametrize("trace", ["headers", "off"])
def test_the_digest_sees_what_a_paused_guest_never_got(simclock, trace):
    plain, paused = with_and_without_a_last_pause(simclock, trace)
    assert plain.digest != paused.digest
    assert paused.digest in simclock("verify", paused.dir).stdout


def with_a_silent_receiver(events):
    sender = SENDER.replace("(1500, 10, 20, 30)", "(10, 20)")
    guests = {
        "receiver": {"run": ["python3", "-c", "print('up')" + RECEIVER.replace("print(", "dict(x=")], "expect": "any"},
        "sender": {"start": "1s", "run": ["python3", "-c", sender]},
    }
    guests["receiver"]["env"] = {"PYTHONUNBUFFERED": "1"}
    return {"duration": "100s", "guests": guests, "events": events}


PICKED_KILL = {"at": "2500ms", "kill": {"last_printed": "^up", "among": ["receiver"]}}
LAST_PAUSE = {"at": "1900ms", "pause": "receiver", "for": "60s"}


def test_the_digest_sees_what_a_picked_kill_destroyed_and_is_the_same_on_two_hosts(simclock):
    # The two differ only in which burst the pause keeps until the kill.
    one, both = (with_a_silent_receiver([LAST_PAUSE | {"at": at}, PICKED_KILL]) for at in ("1900ms", "900ms"))
    runs = [simclock.run(one), simclock.run(both), simclock.run(both, hosts=2)]
    assert [run.summary["packets"]["dropped"] for run in runs] == [20, 30, 30]
    assert runs[0].digest != runs[1].digest == runs[2].digest


def test_diff_calls_two_pauses_the_same_that_lose_the_same_packets(simclock):
    runs = with_and_without_a_last_pause(simclock, first=[{"at": "1900ms", "pause": "receiver"}])
    assert runs[0].trace() == runs[1].trace()
    assert simclock("diff", runs[0].dir, runs[1].dir, status=None).returncode == 0


def test_diff_goes_by_the_fates_whether_or_not_they_were_foreseen(simclock):
    named, picked, resumed = (
        simclock.run(with_a_silent_receiver([LAST_PAUSE | {"for": length}, kill]))
        for length, kill in [
            ("60s", PICKED_KILL | {"kill": "receiver"}),
            ("60s", PICKED_KILL),
            ("500ms", PICKED_KILL),
        ]
    )
    simclock("diff", named.dir, picked.dir)
    for lost in named, picked:
        assert "guest_paused" in simclock("diff", lost.dir, resumed.dir, status=1).stdout


def test_two_pauses_that_lose_the_same_packets_are_the_same_without_a_trace(simclock):
    runs = with_and_without_a_last_pause(simclock, "off", first=[{"at": "1900ms", "pause": "receiver"}])
    assert runs[0].digest == runs[1].digest
    simclock("diff", runs[0].dir, runs[1].dir)
