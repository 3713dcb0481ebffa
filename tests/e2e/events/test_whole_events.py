"""An event does all that it says at one instant, or none of it."""

import csv
import os
import random

import pytest
import yaml

from support.eventful import KINDS, happened, python, shell

NOBODY = {"last_printed": "never", "among": "a"}
LEADER = {"last_printed": "boot", "among": "a"}
AT_2S = {"at": {"at": "2s"}, "when": {"when": {"started": "b"}, "delay": "1.9s"}}


@pytest.mark.parametrize("kind", KINDS)
def test_a_pick_that_finds_nobody_calls_its_event_off(simclock, kind):
    events = [
        {"at": "1s", "kill": [NOBODY, "b"], "for": "0.2s"},
        {"at": "1.5s", "kill": [LEADER, NOBODY], "for": "0.2s"},
        {"at": "2s", "exec": [LEADER, "a", LEADER, "b"], "command": "echo once"},
    ]
    guests = {name: shell("echo boot; sleep 9", kind, expect="any") for name in "ab"}
    run = simclock.run({"duration": "3s", "guests": guests, "events": events}, hosts=2)
    assert [run.stdout(name) for name in "ab"] == ["boot\nonce\n"] * 2
    assert ["did nothing" in warning for warning in run.warnings] == [True, True]
    run.verify()


def scenario_of_moves(events, kind="process"):
    asking = (
        "for try in 1 2 3 4; do sleep 1; ping -c1 -W0.01 a >/dev/null && echo $(getent ahostsv4 a | head -c 8); done"
    )
    guests = {"a": shell("echo boot; sleep 9", kind, expect="any"), "b": shell("sleep 0.5; " + asking, expect="any")}
    return {"duration": "5s", "guests": guests, "events": events}


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    "start", [AT_2S["at"] | {"start": "a"}, AT_2S["when"] | {"start": "a"}, {"at": "2s", "start": LEADER}]
)
def test_a_start_that_cuts_a_kill_short_gives_its_address(simclock, kind, start):
    scenario = scenario_of_moves([{"at": "1s", "kill": "a", "for": "2s", "address": "10.0.9.9"}, start], kind)
    run = simclock.run(scenario, hosts=2)
    assert run.stdout("b").split() == ["10.0.9.9"] * 3
    assert happened(run, "move") == happened(run, "start") and not run.warnings
    if "when" in start:
        simclock.check_crash_changes_nothing(scenario, run, after=4)


@pytest.mark.parametrize("fault", [{"crash": "a"}, {"kill": "a", "for": "0.1s"}], ids=["crash", "kill"])
def test_a_start_that_boots_nothing_moves_no_name(simclock, fault):
    run = simclock.run(
        scenario_of_moves([{"at": "1s", **fault}, AT_2S["when"] | {"start": "a", "address": "10.0.9.9"}])
    )
    assert run.stdout("b").split() == ["10.0.0.1"] * 4
    assert (happened(run, "move"), run.summary["missed_events"]) == ([], 1)


@pytest.mark.parametrize("when", [{"started": "b"}, {"printed": "never", "by": "b"}], ids=["later", "never"])
def test_an_earlier_start_gives_no_later_kills_address(simclock, when):
    events = [{"at": "0.7s", "kill": "a"}, {"at": "1s", "start": "a"}]
    events.append({"when": when, "delay": "2.7s", "kill": "a", "for": "0.2s", "address": "10.0.9.9"})
    last = "10.0.9.9" if "started" in when else "10.0.0.1"
    assert simclock.run(scenario_of_moves(events)).stdout("b").split() == ["10.0.0.1"] * 2 + [last] * 2


def test_a_start_for_nobody_leaves_the_move_to_the_end_of_the_for(simclock):
    events = [{"at": "1s", "kill": "a", "for": "2s", "address": "10.0.9.9"}]
    events += [{"at": at, "start": NOBODY} for at in ("2s", "3s")]
    run = simclock.run(scenario_of_moves(events))
    assert (happened(run, "move"), run.stdout("b").split()) == ([(3, "a")], ["10.0.9.9"] * 2)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    "others",
    [
        [{"at": "2s", "kill": "a", "for": "1s"}],
        [{"at": "0.8s", "kill": "a", "for": "2.2s"}],
        [{"at": "2s", "kill": "a", "for": "0.7s"}, {"at": "2.6s", "kill": LEADER, "for": "0.4s"}],
        [AT_2S["when"] | {"kill": "a", "for": "1s"}],
        [AT_2S["when"] | {"kill": "a", "for": "0.7s"}, {"at": "2.6s", "kill": "a", "for": "0.4s"}],
        [{"at": "2s", "kill": "a"}, {"at": "3s", "start": "a"}],
    ],
    ids=["later", "earlier", "chain", "when", "bridge", "start"],
)
def test_a_name_moves_only_when_the_last_kill_lets_its_guest_go(simclock, kind, others):
    scenario = scenario_of_moves([*others, {"at": "1s", "kill": "a", "for": "1.2s", "address": "10.0.9.9"}], kind)
    scenario["guests"]["c"] = shell("sleep 2.5; getent ahostsv4 a | head -c 8; sleep 9", expect="any")
    run = simclock.run(scenario, hosts=2)
    assert (run.stdout("c"), run.stdout("b").split()) == ("10.0.0.1", ["10.0.9.9"] * 2)
    assert happened(run, "move") == happened(run, "start")


@pytest.mark.parametrize("first_lasts, given", [("2s", "10.0.9.1"), ("1.2s", "10.0.9.2")])
def test_of_two_kills_with_addresses_the_last_to_end_gives_its_own(simclock, first_lasts, given):
    events = [{"at": "1s", "kill": "a", "for": first_lasts, "address": "10.0.9.1"}]
    events.append(AT_2S["when"] | {"kill": "a", "for": "0.7s", "address": "10.0.9.2"})
    run = simclock.run(scenario_of_moves(events))
    assert run.stdout("b").split() == [given] * 2
    assert happened(run, "move") == happened(run, "start")


def test_a_start_just_after_a_boot_of_the_same_instant_moves_no_name(simclock):
    kill = {"when": {"started": "b"}, "delay": "1.8s", "kill": "a", "for": "0.1s"}
    run = simclock.run(scenario_of_moves([kill, AT_2S["when"] | {"start": "a", "address": "10.0.9.9"}]))
    assert run.stdout("b").split() == ["10.0.0.1"] * 4
    assert (happened(run, "move"), run.summary["missed_events"]) == ([], 1)


@pytest.mark.parametrize("draw", range(int(os.environ.get("SIMCLOCK_OUTCOME_DRAWS", 12))))
def test_under_drawn_kills_a_name_gives_the_address_of_the_last_boot(simclock, draw):
    chance, events, given_at = random.Random(draw), [], []
    for number in range(1, 7):
        tenths, is_cued = chance.randint(5, 25), chance.random() < 0.5
        event = {"at": f"{tenths}00ms"}
        if is_cued:
            event = {"when": {"printed": chance.choice("xy"), "by": "b"}, "delay": f"{tenths - 1}00ms"}
        who = chance.choice(["a", "a", "a", LEADER])
        event |= (
            {"start": who} if is_cued and chance.random() < 0.3 else {"kill": who, "for": f"{chance.randint(1, 8)}00ms"}
        )
        if who == "a" and chance.random() < 0.6:
            event["address"] = f"10.0.9.{number}"
            given_at += [tenths / 10 + 0.04 * is_cued] * ("kill" in event)
        events.append(event)
    scenario = scenario_of_moves([*events, {"when": {"started": "b"}, "delay": "4s", "kill": "a", "for": "0.1s"}])
    scenario["guests"]["a"]["run"][2] = "echo boot $(hostname -I); sleep 9"
    scenario["guests"]["b"]["run"][2] = "sleep 0.05; echo xy; sleep 4.5; getent ahostsv4 a | head -c 8; sleep 9"
    run = simclock.run(scenario)
    boots, moves = ([at for at, _ in happened(run, action)] for action in ("start", "move"))
    given = {(each["at_ns"], each["text"]) for each in run.summary["events"] if each["action"] == "move"}
    assert len(given) == len(set(moves)) and set(moves) <= set(boots)
    # A boot at the very instant of a kill may come before it or after it.
    assert all(any(at <= move <= min(boot for boot in boots if boot > at + 0.02) for move in moves) for at in given_at)
    assert run.stdout("b").split()[-1] == run.stdout("a").split()[-1]


def test_a_guest_may_go_back_to_an_earlier_address(simclock):
    events = [{"at": f"0.{at}s", "kill": "a", "for": "0.1s", "address": f"10.0.9.{at}"} for at in (2, 4)]
    events += [{"at": "1s", "kill": "a"}, AT_2S["when"] | {"start": "a", "address": "10.0.9.2"}]
    run = simclock.run(scenario_of_moves(events))
    assert (run.stdout("b").split(), run.warnings) == (["10.0.9.2"] * 3, [])


def test_the_events_of_one_instant_are_listed_as_each_guest_met_them(simclock):
    events = [{"at": "1s", "every": "1s", "count": 2, "kill": "a", "for": "1s"}]
    events += [{"at": "2s", "kill": "b"}, {"at": "2s", "start": "b"}]
    listed = simclock.run(scenario_of_moves(events)).summary["events"]
    actions = [[each["action"] for each in listed if name in each["guests"]] for name in "ab"]
    assert actions == [["kill", "start"] * 2, ["kill", "start"]]


TIMED = """
    file = os.open("file", os.O_CREAT | os.O_WRONLY)
    until(1.5)
    os.write(file, bytes(256 << 10))
    os.fsync(file)
    try:
        socket.create_connection(("b", 9))
    except OSError:
        print(time.monotonic() - 100)
"""


def scenario_under(settings, **keys):
    guests = {"a": python(TIMED, **keys), "b": shell("sleep 999", expect="any")}
    return {"duration": "400s", "guests": guests, "events": [{"at": "1s", "guest": "a", "set": settings, "for": "1s"}]}


@pytest.mark.parametrize("kind", KINDS)
def test_a_slow_disk_ends_with_its_for(simclock, kind):
    assert 2 < float(simclock.run(scenario_under({"disk": {"bandwidth": "1KBps"}}, kind=kind)).stdout("a")) < 2.05


@pytest.mark.parametrize(
    "settings", [{"access": {"jitter": "5ms"}}, {"disk": {"spread": "90%"}}], ids=["jitter", "spread"]
)
def test_fault_seed_moves_the_delays_that_an_event_sets(simclock, settings):
    scenario = scenario_under(settings)
    study = simclock.run(scenario, vary="fault_seed=1..3")
    rows = list(csv.DictReader((study.dir / "runs.csv").open()))
    assert len({(study.dir / row["folder"] / "guests/a/stdout").read_text() for row in rows}) == 3
    again = simclock.run(scenario | yaml.safe_load(simclock("events", study.dir / rows[2]["folder"]).stdout))
    assert again.digest == rows[2]["digest"] and all(hop["matches_trace"] for hop in again.trace(format="hops"))


@pytest.mark.parametrize("who, offset", [("a", "1s..2s"), ({"any": "a"}, "1s")])
def test_a_drawn_step_back_of_a_clock_is_missed_and_not_refused(simclock, who, offset):
    steps = ("1s", "a", "5s"), ("2s", who, offset)
    scenario = scenario_of_moves([{"at": at, "guest": of, "set": {"clock": {"offset": to}}} for at, of, to in steps])
    run = simclock.run(scenario)
    assert run.summary["missed_events"] == 1
    assert simclock.run(scenario | yaml.safe_load(simclock("events", run.dir).stdout)).digest == run.digest
