"""A run counts each event that did not do all that it says, warns of it, and lists only what was applied."""

import csv
import json

import pytest

from support.eventful import KINDS, happened, python, shell

IDLE = {"run": "sleep 99", "expect": "running"}
NOBODY = {"last_printed": "never", "among": "a"}
TWO_ROUTERS = {"routers": ["west", "east"], "links": [{"between": ["west", "east"], "paths": 2, "via": 1}]}
SLOW_LINK = {"link": ["west", "east"], "set": {"latency": "50ms"}}


def missed(run):
    return run.summary.get("missed_events"), run.warnings


@pytest.mark.parametrize("kind", KINDS)
def test_events_for_a_guest_that_is_off_are_missed(simclock, kind):
    events = [
        {"at": "1s", "pause": "a", "for": "1s"},
        {"at": "1.2s", "exec": "a", "command": "false"},
        {"at": "1.5s", "kill": "a", "for": "2s"},
        {"at": "2.5s", "exec": "a", "command": "false"},
        {"at": "3s", "kill": ["a", "b"], "for": "1s"},
        {"at": "3.7s", "kill": "a", "for": "1s"},
    ]
    guests = {"a": shell("sleep 99", kind, expect="running"), "b": IDLE}
    run = simclock.run({"duration": "5s", "guests": guests, "events": events})
    assert run.warnings == [
        "the `exec` event at 1.2 s did nothing: a was off",
        "the `exec` event at 2.5 s did nothing: a was off",
        "the `kill` event at 3 s happened only in part: a was off, and was only held",
        "the `kill` event at 3.7 s missed: a was off, and was only held",
    ]
    assert (run.summary["missed_events"], happened(run, "exec")) == (4, [])
    assert happened(run, "kill") + happened(run, "start") == [(1.5, "a"), (3, "b"), (4, "b"), (4.7, "a")]


@pytest.mark.parametrize("kind", KINDS)
def test_a_command_that_waits_in_a_pause_dies_of_a_crash_or_is_listed_when_it_ran(simclock, kind):
    events = [
        {"at": "1s", "pause": "a", "for": "5s"},
        {"at": "2s", "exec": "a", "command": "echo before"},
        {"at": "3s", "crash": "a", "for": "1s"},
        {"when": {"started": "a"}, "delay": "5s", "exec": "a", "command": "echo after"},
    ]
    run = simclock.run({"duration": "7s", "guests": {"a": shell("sleep 99", kind, expect="running")}, "events": events})
    assert (run.stdout("a"), happened(run, "exec")) == ("after\n", [(6, "a")])
    assert missed(run) == (1, ["the `exec` event at 2 s did nothing: a crashed before the command started"])
    run.verify()


@pytest.mark.parametrize("kind", KINDS)
def test_a_crash_counts_just_if_it_finds_a_process_even_a_daemon(simclock, kind):
    events = [{"at": at, "crash": "a"} for at in ("0.5s", "2s", "3s")] + [{"at": "1.5s", "signal": "a", "with": "HUP"}]
    guests = {"a": shell("sleep 99 &", kind, start="1s")}
    run = simclock.run({"duration": "4s", "end_early": False, "guests": guests, "events": events})
    assert [event["text"] for event in run.summary["events"]] == ["Crashed a"] and happened(run, "crash") == [(2, "a")]
    assert run.summary["missed_events"] == len(run.warnings) == 3


@pytest.mark.parametrize("kind", KINDS)
def test_a_check_does_not_pass_on_the_silence_of_an_audit_that_never_began(simclock, kind):
    scenario = {
        "duration": "3s",
        "guests": {"a": shell("sleep 99", kind, expect="running")},
        "events": [{"at": "1s", "kill": "a", "for": "1s"}, {"at": "1.5s", "exec": "a", "command": "echo LOST"}],
        "metrics": {"lost": {"match": "LOST", "reduce": "count"}},
        "checks": {"whole": {"metric": "lost", "at_most": 0}},
    }
    assert "echo on a" in simclock.run(scenario, status=1).summary["checks"]["whole"]["detail"]


def lines_of_a_links_fault(simclock, settings):
    event = {"at": "1s", "link": ["west", "east"], "set": settings, "for": "1s"}
    network = {"routers": ["west", "east"], "links": [{"between": ["west", "east"]}]}
    run = simclock.run(
        {"duration": "3s", "network": network, "guests": {"a": IDLE | {"at": "west"}}, "events": [event]}
    )
    run.verify()
    return [each["text"] for each in run.summary["events"]]


def test_a_links_line_gives_the_further_settings_that_have_changed(simclock):
    fault, end = lines_of_a_links_fault(simclock, {"jitter": "50ms", "queue": "2 packets"})
    assert fault == end + " (jitter 50 ms, queue 2 packets)"


def test_a_links_line_gives_a_changed_ecn(simclock):
    fault, end = lines_of_a_links_fault(simclock, {"ecn": "9KB"})
    assert fault == end + " (ecn 9000 bytes)"


def test_each_event_past_the_end_or_behind_an_unmet_when_counts_once(simclock):
    actions = [{"kill": "a", "for": "1s"}, {"partition": ["a0", "a1"], "for": "1s"}, SLOW_LINK | {"for": "1s"}]
    moments = [{"at": "9s"}, {"when": {"started": "a"}, "delay": "9s"}, {"when": {"completed": "a"}}]
    events = [moment | action for moment in moments for action in actions]
    guests = {"a": IDLE | {"count": 2, "at": "west"}}
    run = simclock.run({"duration": "2s", "network": TWO_ROUTERS, "guests": guests, "events": events})
    assert run.summary["events_after_end"] == run.summary.get("missed_events") == 9
    assert run.warnings[0] == "the run ended at 2 s, before the event at 9 s and 5 more; that needs a longer `duration`"
    assert run.warnings[1].startswith("3 events never happened")


def test_the_end_of_a_fault_is_not_missed(simclock):
    guests = {"a": {"run": "sleep 3", "at": "west"}}
    events = [SLOW_LINK | {"at": "1s", "for": "10s"}]
    run = simclock.run({"duration": "60s", "network": TWO_ROUTERS, "guests": guests, "events": events})
    assert missed(run) == (0, [])


def test_a_partition_with_an_empty_side_says_what_it_cut(simclock):
    leader = {"last_printed": "leads", "among": "a"}
    events = [{"at": "1s", "partition": [leader, "a"]}, {"at": "2s", "partition": [NOBODY, "a", "b"]}]
    events.append({"at": "2.5s", "partition": [leader, "a", "b"]})
    guests = {"a": shell("echo leads; ping -qi 0.3 b", expect="running"), "b": IDLE}
    run = simclock.run({"duration": "3s", "guests": guests, "events": events})
    assert run.warnings == [
        "the `partition` event at 1 s did nothing: a side was left with no guest",
        "the `partition` event at 2 s did nothing: none of a had printed 'never'",
        "the `partition` event at 2.5 s happened only in part: a side was left with no guest",
    ]
    assert (run.summary["missed_events"], happened(run, "partition")) == (3, [(2.5, "a", "b")])
    assert {(row["sent_ns"] > 2.5e9, row["fate"]) for row in run.trace()} == {(False, "delivered"), (True, "partition")}


def test_a_study_tells_of_a_corruption_that_found_no_data(simclock):
    scenario = {
        "duration": "2s",
        "vars": {"files": "data"},
        "guests": {"a": shell("echo 1 >data; sync; sleep 1.5; cat data >copy; sleep 9", expect="running")},
        "events": [{"at": "1s", "corrupt": "a", "files": "{{files}}"}],
    }
    study = simclock.run(scenario, vary="vars.files=data,other")
    assert [row["missed_events"] for row in csv.DictReader((study.dir / "runs.csv").open())] == ["0", "1"]
    assert "in 1 run, an event was missed" in study.said


def test_a_saved_states_outcomes_serve_a_scenario_that_numbers_its_events_otherwise(simclock):
    past = [{"at": "1s", "kill": "a", "for": "1s"}, {"at": "1.5s", "signal": "a", "with": "HUP"}]
    past += [{"when": {"started": "a"}, "delay": "1.2s", "crash": "a"}]
    scenario = {"duration": "9s", "guests": {"a": IDLE}, "events": past}
    simclock("run", simclock.scenario_file(scenario), until="3s", save="state")
    scenario["events"] = [{"at": "6s", "signal": "a", "with": "CONT"}, *past]
    branch, whole = simclock.run(scenario, **{"from": "state"}), simclock.run(scenario)
    assert "time 0" not in branch.said
    assert (branch.summary["events"], missed(branch)) == (whole.summary["events"], missed(whole))
    assert missed(whole)[0] == 2


BURSTS = """
    out = socket.socket(type=socket.SOCK_DGRAM)
    for second in range(1, 5):
        until(second + 0.5)
        for _ in range(11):
            out.sendto(bytes(1184), ("b", 9))
    until(99)
"""


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    "own, megabits", [({}, [2, 1, 1, 5]), ({"upload": "4Mbps"}, [4, 1, 1, 4]), ({"upload": "8Mbps"}, [8, 1, 1, 8])]
)
def test_a_change_of_bandwidth_leaves_a_given_upload_alone(simclock, kind, own, megabits):
    events = [
        {"at": "1s", "guest": "a", "set": {"access": {"bandwidth": "2Mbps"}}},
        {"at": "2s", "guest": "a", "set": {"access": {"upload": "1Mbps"}}, "for": "2s"},
        {"at": "3s", "guest": "a", "set": {"access": {"bandwidth": "5Mbps"}}},
    ]
    guests = {"a": python(BURSTS, kind, access={"bandwidth": "8Mbps", **own}, expect="running"), "b": IDLE}
    run = simclock.run({"duration": "5s", "guests": guests, "events": events})
    arrivals = [row["arrival_ns"] for row in run.trace() if row["src"] == "a"]
    assert [round(1e8 / (arrivals[first + 10] - arrivals[first]), 2) for first in range(0, 44, 11)] == megabits
    assert run.trace(format="hops")  # It repeats the links' work from the saved settings.


NEW = {"run": "sleep 98"}
PAUSE, SIGNAL = {"at": "1s", "pause": "a"}, {"at": "2s", "signal": "a", "with": "CONT"}
UNFELT = {
    "a late start": ([{"at": "1s", "kill": "a"}, {"at": "30s", "start": "a"} | NEW], "before the event at 30 s"),
    "a late address": ([{"at": "1s", "kill": "a"}, {"at": "30s", "start": "a", "address": "10.9.9.9"}], "at 30 s"),
    "a long kill": ([{"at": "1s", "kill": "a", "for": "30s"} | NEW], "a never booted with the new"),
    "a short kill": ([{"at": "1s", "kill": "a", "for": "1s"} | NEW], None),
    "a plain late start": ([{"at": "1s", "kill": "a"}, {"at": "30s", "start": "a"}], None),
    "an endless pause": ([PAUSE, SIGNAL], "did nothing: a stayed paused"),
    "a kill in a pause": ([PAUSE | {"for": "3s"}, SIGNAL, {"at": "3s", "kill": "a", "for": "0.5s"}], "stayed paused"),
    "a short pause": ([PAUSE | {"for": "2s"}, SIGNAL], None),
}


@pytest.mark.parametrize("name", UNFELT)
def test_what_a_guest_never_ran_with_is_missed(simclock, name):
    events, warning = UNFELT[name]
    run = simclock.run({"duration": "5s", "guests": {"a": IDLE}, "events": events})
    assert missed(run)[0] == len(run.warnings) == bool(warning) and (not warning or warning in run.warnings[0])
    run.verify()
    # As 0.16.0 counted.
    earlier = run.summary | {"missed_events": 0, "events_after_end": 0}
    (run.dir / "summary.json").write_text(json.dumps(earlier))
    simclock("verify", run.dir)
    (run.dir / "summary.json").write_text(json.dumps(earlier | {"missed_events": 2}))
    simclock("verify", run.dir, status=1)
