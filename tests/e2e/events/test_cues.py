"""Events with `when`. The oracle is the same scenario with the instants written out."""

import pytest
from pytest import approx

from checker.evidence import Evidence
from checker.verdict import violations
from support.eventful import KINDS, SECOND, happened, instants, printed_at, python, shell

NEWS = SECOND // 10
# Each sends to the others all the time, and says what it hears. n1 and then n2 print the line.
TALKER = """
    import select, signal
    signal.signal(signal.SIGUSR1, lambda *_: print("signalled"))
    me = int(socket.gethostname()[1:])
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("", 9))
    peers = [socket.gethostbyname(f"n{n}") for n in range(3) if n != me]
    for tick in range(10**6):
        time.sleep(0.0097)
        for peer in peers:
            udp.sendto(bytes(1000), (peer, 9))
        while select.select([udp], [], [], 0)[0]:
            print("heard", udp.recvfrom(2000)[1][0], time.time())
        if me > 0 and tick == 30 + me:
            print("rebalancing")
"""
PRINTED = {"printed": "rebal.*g", "by": "n"}
LINKS = [{"between": list(ends), "latency": "2ms"} for ends in ("ab", "bc", "ac")]
FAULTS = [
    {"kill": "n0", "for": "150ms"},
    {"pause": "n2", "for": "120ms"},
    {"signal": "n0", "with": "SIGUSR1"},
    {"partition": ["n0", ["n1", "n2"]], "for": "100ms"},
    {"guest": "n1", "set": {"access": {"loss": "50%", "latency": "1ms"}}, "for": "100ms"},
    {"link": ["a", "b"], "set": {"down": True}, "for": "200ms"},
    {"link": ["a", "c"], "set": {"latency": "30ms"}, "one_way": True, "for": "100ms"},
    {"crash": "n2", "for": "50ms"},
    {"exec": "n1", "command": "echo visited {{name}}"},
]


def talkers(events, kind="process", **keys):
    guests = {"n": python(TALKER, kind, count=3, at=list("abc"), expect="running")}
    return {
        "duration": "2s",
        "network": {"routers": list("abc"), "links": LINKS},
        "guests": guests,
        "events": events,
        **keys,
    }


def in_turn(timing):
    """Each fault 140 ms after the last."""
    return [fault | timing(10_000_000 + 140_000_000 * index) for index, fault in enumerate(FAULTS)]


@pytest.mark.parametrize("kind, window", [("process", "0"), ("process", "3ms"), ("vm", "0")])
def test_every_kind_of_event_falls_as_if_its_instant_had_been_written(simclock, kind, window):
    scenario = talkers(in_turn(lambda delay: {"when": PRINTED, "delay": f"{delay}ns"}), kind, window=window)
    run = simclock.run(scenario)
    cue = printed_at(run, "n1", "rebalancing")[0] + NEWS + (window != "0")
    fixed = simclock.run(scenario | {"events": in_turn(lambda delay: {"at": f"{cue + delay}ns"})})
    assert run.summary["events"] == fixed.summary["events"] and len(run.summary["events"]) == 16
    assert run.digest == fixed.digest
    assert run.trace() == fixed.trace() and all(run.stdout(f"n{n}") == fixed.stdout(f"n{n}") for n in range(3))
    assert {"guest_off", "partition", "loss", "link_down"} <= {row["fate"] for row in run.trace()}
    assert "visited n1\n" in run.stdout("n1") and not run.warnings
    run.verify()
    assert simclock("trace", run.dir, format="hops").stdout == simclock("trace", fixed.dir, format="hops").stdout
    assert violations(Evidence(run.dir)) == {}
    simclock("report", run.dir)
    assert "Crashed n2" in (run.dir / "report.html").read_text()
    scenario["guests"]["n"]["host"] = "{{index}}"
    assert simclock.run(scenario, hosts=3, cores=1).digest == run.digest


def test_the_written_instant_alone_gives_the_same_digest(simclock):
    slow = {"latency": "20ms", "bandwidth": "100kbps", "queue": "2KB"}

    def run_with(time):
        guests = {
            "a": shell("echo up; sleep 9", at="a", expect="any", access=slow),
            "b": shell("exec ping -q -i 0.003 a", at="b", expect="any"),
        }
        network = {"routers": list("abc"), "links": [link | {"loss": "20%"} for link in LINKS]}
        events = [time | {"kill": "a", "for": "300ms"}]
        return simclock.run({"duration": "1s", "network": network, "guests": guests, "events": events})

    cued = run_with({"when": {"printed": "up", "by": "a"}, "delay": "200ms"})
    fixed = run_with({"at": f"{instants(cued, 'kill')[0]}ns"})
    assert cued.trace() == fixed.trace()
    assert cued.digest == fixed.digest
    simclock("diff", cued.dir, fixed.dir)
    later = run_with({"at": f"{instants(cued, 'kill')[0] + NEWS}ns"})
    partings = {simclock("diff", run.dir, later.dir, status=1).stdout.split("\n")[0] for run in (cued, fixed)}
    assert len(partings) == 1 and "in a packet" in partings.pop() and later.digest != cued.digest


def test_background_behind_a_long_link_follows_a_cue_as_it_does_an_instant(simclock):
    links = [("ab", "100Mbps", "1ms"), ("bc", "1Gbps", "300ms"), ("cd", "100Mbps", "1ms")]
    links += [("de", "1Gbps", "5ms"), ("df", "1Gbps", "5ms")]
    pings = "for n in 0 1; do ping -q -s 1000 -i 0.003 receiver$n & done"
    scenario = {
        "duration": "1200ms",
        "end_early": False,
        "network": {
            "routers": list("abcdef"),
            "links": [{"between": list(ends), "bandwidth": rate, "latency": delay} for ends, rate, delay in links],
            "background": [{"between": ["a", "d"], "rate": "40Mbps", "one_way": True}],
        },
        "guests": {
            "sender": shell(f"{pings}; sleep 0.43; echo halfway; wait", at="a", expect="running"),
            "receiver": shell("sleep 9", count=2, at=["e", "f"], expect="running"),
        },
    }

    def run_with(time, **options):
        return simclock.run(
            scenario | {"events": [time | {"link": ["a", "b"], "set": {"bandwidth": "50Mbps"}}]}, **options
        )

    cued = [
        run_with({"when": {"printed": "halfway", "by": "sender"}}, hosts=hosts, cores=1, placement="spread")
        for hosts in (1, 3)
    ]
    fixed = run_with({"at": f"{instants(cued[0], 'link')[0]}ns"})
    assert [run.digest for run in cued] == [fixed.digest] * 2


@pytest.mark.parametrize("kind, after", [("process", 0.4), ("process", 1.2), ("vm", 0.6)])
def test_a_hosts_crash_changes_nothing(simclock, kind, after):
    scenario = talkers(in_turn(lambda delay: {"when": PRINTED, "delay": f"{delay - 10_000_000}ns"}), kind)
    scenario["guests"]["late"] = shell("echo begins", at="a", after={"n": "started"}, delay="1500ms", expect="any")
    plain = simclock.start(scenario)
    crashed = simclock.check_crash_changes_nothing(scenario, plain, after)
    assert crashed.summary["events"] == plain.summary["events"]
    crashed.verify()


def test_link_events_of_different_cues_combine_in_the_order_that_they_come(simclock):
    first, second = ({"printed": "rebalancing", "by": name} for name in ("n1", "n2"))
    link = {"link": ["a", "b"]}
    events = [
        link | {"when": second, "delay": "300ms", "set": {"down": False}},
        link | {"when": first, "delay": "10ms", "set": {"down": True, "latency": "1ms"}},
        link | {"at": "1200ms", "set": {"latency": "9ms"}, "for": "300ms"},
        {"at": "900ms", "link": ["b", "c"], "set": {"down": True}, "for": "500ms"},
    ]
    run = simclock.run(talkers(events))
    for event, delay in zip(events, (300_000_000, 10_000_000)):
        event["at"] = f"{printed_at(run, event.pop('when')['by'], 'rebalancing')[0] + NEWS + delay}ns"
        del event["delay"]
    fixed = simclock.run(talkers(events))
    assert run.digest == fixed.digest and run.summary["events"] == fixed.summary["events"]


def test_the_guest_that_printed_can_be_picked_and_copies_follow_the_first(simclock):
    printer = {"last_printed": "rebalancing", "among": "n"}
    when = {"printed": "rebalancing", "by": "n1"}
    scenario = talkers([{"when": when, "count": 2, "every": "1s", "pause": printer, "for": "50ms"}])
    scenario["guests"]["n"]["members"] = {"n2": {"start": "200ms"}}
    run = simclock.run(scenario)
    at = (printed_at(run, "n1", "rebalancing")[0] + 2 * NEWS) / SECOND
    assert happened(run, "pause") == [(approx(at), "n1"), (approx(at + 1), "n2")]
    assert simclock.run(scenario, hosts=3, cores=1).digest == run.digest
    run.verify()
    assert violations(Evidence(run.dir)) == {}


def test_delays_and_victims_are_drawn_from_the_fault_seed(simclock):
    guests = {"db": shell("echo up; sleep 99", count=5, ready={"prints": "up"}, expect="running")}
    events = [{"when": {"ready": "db"}, "delay": "1s..3s", "kill": {"any": "db"}, "for": "1s..2s"}]
    scenario = {"duration": "6s", "guests": guests, "events": events}
    kills = [happened(simclock.run(scenario | {"fault_seed": seed}), "kill")[0] for seed in (1, 2, 3, 1)]
    assert kills[0] == kills[3] and len(set(kills)) == 3 and len({guest for _, guest in kills}) > 1
    assert all(1.1 < at < 3.11 for at, _ in kills)


def test_an_event_whose_cue_never_falls_is_warned_of(simclock):
    events = [{"when": {"printed": "never", "by": "a"}, "kill": "a"}]
    run = simclock.run({"duration": "1h", "guests": {"a": shell("sleep 1")}, "events": events})
    assert run.warnings == ["an event never happened: its `when` was still waiting for a to print 'never'"]
    assert run.summary["virtual_seconds"] < 1.2 and not run.summary["events"]
    assert run.summary["events_after_end"] == 1


def test_a_guest_and_a_partition_that_wait_for_the_same_are_both_warned_of(simclock):
    guests = {"a": shell("sleep 9", expect="running"), "b": shell("true", after="a", expect="any")}
    events = [{"when": {"ready": "a"}, "partition": ["a", "b"]}]
    assert simclock.run({"duration": "1s", "guests": guests, "events": events}).warnings == [
        "b never started: still waiting for a to exit with 0",
        "an event never happened: its `when` was still waiting for a to exit with 0",
    ]


@pytest.mark.parametrize("kind", KINDS)
def test_patterns_match_lines_that_are_not_utf8(simclock, kind):
    line = "node .* is leader"
    a = shell(r"printf 'node caf\351 is leader\n'; sleep 9", kind, expect="any")
    events = [
        {"at": "1s", "kill": {"last_printed": line, "among": "a"}},
        {"when": {"printed": line, "by": "a"}, "pause": "a"},
    ]
    run = simclock.run({"duration": "2s", "guests": {"a": a}, "events": events})
    assert happened(run, "kill") == [(1, "a")] and len(instants(run, "pause")) == 1
