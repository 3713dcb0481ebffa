"""`events` and `shrink`."""

import pytest
import yaml

from support.late_faults import EVENTS, LEADER, LEADING, scenario_with
from support.printing import shell

CHANCY = [
    *(event for kind in EVENTS for event in EVENTS[kind] if kind != "kill for good"),
    {
        "when": LEADING | {"by": {"any": "db"}},
        "delay": "0s..1s",
        "pause": [{"any": ["db", "far"]}, LEADER],
        "for": "9ms",
    },
    {
        "at": "200ms..300ms",
        "every": "1ms..9ms",
        "count": 3,
        "partition": [{"any": "db"}, ["db", "far"]],
        "one_way": True,
        "for": "20ms",
    },
    {"at": "0.7s", "kill": "far", "for": "10ms..20ms", "address": "new"},
]
# It is harmed only if `b` is out of reach for ten pings in a row.
PINGS = """
duration: 20s
guests:
  a: {run: "sh -c 'ping -i 0.1 -w 8 -O b; true'"}
  b: {run: sleep 99, expect: running}
  other: {count: 3, run: sleep 99, expect: running}
events:
  - {at: 1s..2s, every: 1s, count: 3, kill: {any: other}, for: 100ms..300ms}
  - {at: 1s, kill: other0}
  - {at: 1500ms, start: other0}
  - {at: 3s..4s, partition: [[a, other0], [b, other1, other2]], for: 3s}
  - {at: 1s..2s, pause: b, for: 200ms}
metrics:
  silent: {from: a, match: no answer yet, reduce: count}
checks:
  heard: {metric: silent, at_most: 9}
"""


def test_events_as_they_were_drawn_give_the_same_digest(simclock):
    scenario = scenario_with(simclock, CHANCY, disk={"crash": "torn"}, expect="any")
    scenario["network"]["links"] = 2 * scenario["network"]["links"]
    run = simclock.run(scenario, set="fault_seed=5")
    text = simclock("events", run.dir).stdout
    assert "any" not in text and ".." not in text
    again = simclock.run(scenario | yaml.safe_load(text))
    assert again.digest == run.digest != simclock.run(scenario).digest
    assert again.everything_guests_left() == run.everything_guests_left()
    assert simclock("events", again.dir).stdout == text


def test_a_failure_shrinks_to_the_fault_that_matters(simclock):
    failed = simclock.run(PINGS, status=1)
    (simclock.folder / "elsewhere").mkdir()
    smallest = simclock.folder / "elsewhere/smallest.yaml"
    assert "removing events" in simclock("shrink", failed.dir, out=smallest, cores=8).stderr
    [event] = yaml.safe_load(smallest.read_text())["events"]
    assert event["partition"] == [["a"], ["b"]] and event["at"] == "4s"
    assert event["for"] == "1s" or 900 <= int(event["for"].removesuffix("ms")) < 1000
    assert not simclock.run(smallest, status=1).summary["checks"]["heard"]["passed"]
    assert "is there already" in simclock("shrink", failed.dir, out=smallest, status=2).stderr
    assert "no failed check named" in simclock("shrink", failed.dir, out="x", check="herd", status=2).stderr


def test_a_run_that_failed_of_itself_shrinks_too_and_finds_its_files_from_anywhere(simclock):
    (simclock.folder / "db.sh").write_text("test -e used && exit 3; touch used; sync; sleep 99")
    scenario = """
        duration: 5s
        guests: {db: {count: 3, run: sh db.sh, files: [db.sh], expect: running}}
        events: [{at: 1s, pause: db, for: 1s}, {at: 3s, kill: db1, for: 1s}]
    """
    (simclock.folder / "elsewhere").mkdir()
    smallest = simclock.folder / "elsewhere/smallest.yaml"
    simclock("shrink", simclock.run(scenario, status=1).dir, out=smallest, cores=8)
    assert yaml.safe_load(smallest.read_text())["events"] == [{"at": "3s", "kill": "db1", "for": "1ms"}]
    assert "db1" in simclock.run(smallest, status=1).summary["reason"]


@pytest.mark.parametrize(
    "check",
    [
        {"metric": "starts", "at_least": 4, "at_most": 4},
        {"command": ["sh", "-c", 'test $(cat "$0"/guests/*/stdout | wc -l) -gt 4 && exit 1; exit 2']},
    ],
)
def test_a_check_must_go_on_failing_in_the_same_way(simclock, check):
    scenario = {
        "duration": "5s",
        "guests": {"db": {"count": 3, "run": "sh -c 'echo up; sleep 99'", "expect": "running", "done": "up"}},
        "events": [{"at": "1s", "kill": f"db{index}", "for": "1ms"} for index in range(3)],
        "metrics": {"starts": {"match": "up", "reduce": "count"}},
        "checks": {"few": check},
    }
    smallest = simclock.folder / "smallest.yaml"
    simclock("shrink", simclock.run(scenario, status=1).dir, out=smallest, cores=8)
    assert len(yaml.safe_load(smallest.read_text())["events"]) == 2


def test_there_must_be_a_failure_and_a_sound_scenario(simclock):
    passed = simclock.run(PINGS, set="checks.heard.at_most=99")
    assert "nothing failed" in simclock("shrink", passed.dir, out="x", status=2).stderr
    drawn = passed.dir / "records/scenario.yaml"
    drawn.write_text(drawn.read_text().replace("3s", "4s"))
    assert "has been changed" in simclock("events", passed.dir, status=2).stderr
    simclock("collect", passed.dir)
    assert "for: 3s" in simclock("events", passed.dir).stdout


def test_shrink_keeps_the_audit_that_a_check_needs(simclock):
    audit = {"at": "5s", "exec": "db", "command": ["sh", "-c", "cat data; true"]}
    scenario = {
        "duration": "9s",
        "guests": {"db": shell("test -e data || { touch data; sync; echo intact >data; }; sleep 99", expect="running")},
        "events": [{"at": "1s", "pause": "db", "for": "1s"}, {"at": "3s", "kill": "db", "for": "1s"}, audit],
        "metrics": {"sound": {"match": "intact", "reduce": "count"}},
        "checks": {"whole": {"metric": "sound", "at_least": 1}},
    }
    simclock("shrink", simclock.run(scenario, status=1).dir, out="small.yaml")
    events = yaml.safe_load((simclock.folder / "small.yaml").read_text())["events"]
    assert [event.keys() & {"pause", "kill", "exec"} for event in events] == [{"kill"}, {"exec"}]


@pytest.mark.parametrize("others", [[], [{"at": "500ms", "pause": "db", "for": "100ms"}]], ids=len)
def test_shrink_tells_an_audit_from_a_fault_that_is_an_exec_too(simclock, others):
    commands = ["cp given data", "touch harmless", "truncate -s 0 data", "cat data"]
    scenario = {
        "duration": "9s",
        "guests": {"db": shell("echo intact >given; touch data; sleep 99", expect="running")},
        "events": others + [{"at": f"{at}s", "exec": "db", "command": each} for at, each in enumerate(commands, 1)],
        "metrics": {"sound": {"match": "intact", "reduce": "count"}},
        "checks": {"whole": {"metric": "sound", "at_least": 1}},
    }
    simclock("shrink", simclock.run(scenario, status=1).dir, out="small.yaml")
    events = yaml.safe_load((simclock.folder / "small.yaml").read_text())["events"]
    assert [event["command"] for event in events] == [each for each in commands if "harmless" not in each]
