"""Antithesis's test commands. Each command prints when it begins and ends, and the rules are held against that."""

import itertools
import json
import math
from typing import NamedTuple

import pytest

from support.images import file, folder
from support.projects import add_image, project, service

SET_UP = """sleep 1; echo '{"antithesis_setup": {"status": "complete"}}' >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl; """
SIX_KINDS = {
    "main/first_a": "sleep 1",
    "main/first_b": "sleep 1",
    "main/parallel_driver_write": "sleep 0.7",
    "main/serial_driver_compact": "sleep 0.5",
    "main/anytime_probe": "sleep 0.3",
    "main/eventually_agree": "sleep 1",
    "main/finally_count": "sleep 1",
    "main/helper_library": "exit 1",
}


class Life(NamedTuple):
    kind: str
    name: str
    guest: str
    began: float
    ended: float

    def overlaps(self, other):
        return self.began < other.ended and other.began < self.ended


def add_tests(simclock, image, commands):
    top = "opt/antithesis/test/v1"
    folders = {top[:end] for end in (3, 14, 19, 22)} | {f"{top}/{name.split('/')[0]}" for name in commands}
    scripts = [
        file(f"{top}/{name}", f"#!/bin/sh\necho begin {name} $$\n{script}\necho end {name} $$\n", 0o755)
        for name, script in commands.items()
    ]
    add_image(simclock, image, *map(folder, sorted(folders)), *scripts)


def system(simclock, commands, of_db=None, set_up=SET_UP, events=(), **settings):
    """Faults may strike from 6 s until 20 s."""
    add_tests(simclock, "client", commands)
    add_tests(simclock, "db", of_db) if of_db else add_image(simclock, "db")
    services = {"db": service(set_up + "sleep 999", image="db"), "client": service("sleep 999", image="client")}
    scenario = project(services, events=events)
    scenario["x-simclock"] |= {"test_commands": settings} if settings else {}
    return scenario


def lives_in(simclock, results):
    """One that never printed its end lasts until the conductor said that it was gone."""
    lives, open_ones = [], {}
    for at, guest, _, *words in map(str.split, simclock("logs", results).stdout.splitlines()):
        if words[0] == "begin":
            open_ones[guest, words[1], words[2]] = float(at)
        gone = [key for key in open_ones if key[1] == words[0] and {"killed,", "down"} & set(words)][:1]
        for key in [(guest, words[1], words[2])] if words[0] == "end" else gone:
            lives.append(Life(key[1].split("/")[1].split("_")[0], key[1], key[0], open_ones.pop(key), float(at)))
    return lives + [
        Life(name.split("/")[1].split("_")[0], name, guest, at, math.inf) for (guest, name, _), at in open_ones.items()
    ]


def of_kinds(lives, *kinds):
    return [life for life in lives if life.kind in kinds]


def test_commands_in_several_guests_keep_the_published_rules(simclock):
    of_db = {"main/serial_driver_restore": "sleep 0.5", "main/parallel_driver_read": "sleep 0.7"}
    other = {"other/singleton_driver_all": "sleep 3", "other/anytime_watch": "sleep 0.1", "other/finally_sum": "true"}
    study = simclock.run(system(simclock, SIX_KINDS | other, of_db), images="images", seeds="1..12", jobs=3, cores=1)
    seen, together = set(), set()
    for results in study.dir.glob("seed-*/"):
        lives = lives_in(simclock, results)
        [template] = {life.name.split("/")[0] for life in lives}
        drivers = of_kinds(lives, "parallel", "serial", "singleton")
        [last] = of_kinds(lives, "eventually", "finally")
        assert min(life.began for life in lives) > 1 and last.began >= 20 and drivers
        assert all(life.ended <= last.began for life in drivers)
        if template == "main":
            [first] = of_kinds(lives, "first")
            assert all(life.began >= first.ended for life in lives if life != first)
        else:
            assert len(drivers) == 1 and drivers[0].began >= 6
        together |= {(one.kind, two.kind) for one, two in itertools.permutations(lives, 2) if one.overlaps(two)}
        seen |= {life.name for life in lives}
    assert seen == {*SIX_KINDS, *other, *of_db} - {"main/helper_library"}
    assert {pair for pair in together if "anytime" not in pair} == {("parallel", "parallel")}
    assert {("anytime", kind) for kind in ("parallel", "serial", "singleton")} <= together


def test_a_run_repeats_on_other_hosts_and_through_a_lost_one_and_a_guest_that_reboots_takes_part_again(simclock):
    events = [{"at": "7s", "kill": "client", "for": "1s"}, {"at": "12s", "crash": "client", "for": "1s"}]
    scenario = system(simclock, {"main/parallel_driver_slow": "sleep 4", "main/finally_count": "true"}, events=events)
    run = simclock.run(scenario, images="images")
    assert run.summary["verdict"] == "passed" and "went down with client" in run.stdout("simclock-tests")
    starts = [life.began for life in lives_in(simclock, run.dir)]
    assert any(8 < at < 12 for at in starts) and any(13 < at < 20 for at in starts)
    simclock.check_crash_changes_nothing(scenario, run, images="images")
    run.verify()
    simclock.run(scenario, images="images", until="6500ms", save="state")
    branch = simclock.run(scenario, images="images", **{"from": "state"})
    assert "goes on from the saved state" in branch.said and branch.digest == run.digest
    assert "parallel_driver_slow" in simclock("at", run.dir, "6s", "client", "--", "ps").stdout


def test_a_command_that_fails_fails_the_check_and_the_failure_shrinks(simclock):
    commands = {"main/parallel_driver_write": "sleep 1", "main/eventually_agree": "ping -c 1 -W 1 db || exit 4"}
    events = [{"at": "7s", "pause": "db", "for": "1s"}, {"at": "8s", "crash": "db"}]
    run = simclock.run(system(simclock, commands, events=events), images="images", status=1)
    detail = run.summary["checks"]["test-commands"]["detail"]
    assert "'main/eventually_agree exits with 0' was false" in detail and "exited with 4" in detail
    rules = simclock.scenario_file({"metrics": {"begun": {"match": "begin", "reduce": "count"}}})
    assert detail in simclock("judge", run.dir, scenario=rules, status=1).stdout
    said = simclock("shrink", run.dir, out="small.yaml", cores=1, jobs=3).stdout
    assert "crash: db" in said and "pause" not in said


def test_a_vm_may_report_the_set_up_and_its_assertions_are_judged(simclock, vm_kernel):
    broken = {"assert_type": "always", "message": "sound", "must_hit": True, "hit": True, "condition": False}
    set_up = f"{SET_UP} echo '{json.dumps({'antithesis_assert': broken})}' >> $ANTITHESIS_OUTPUT_DIR/sdk.jsonl; "
    scenario = system(simclock, {"main/singleton_driver_a": "true"}, set_up=set_up)
    run = simclock.run(scenario, images="images", set="guests.db.kind=vm", status=1)
    assert run.summary["status"] == "completed" and len(lives_in(simclock, run.dir)) == 1
    assert "'sound' was false" in run.summary["checks"]["test-commands"]["detail"]


def test_a_fault_of_all_guests_at_a_router_spares_the_conductor(simclock):
    events = [{"at": "7s", "kill": {"at": "*"}, "for": "1s"}]
    scenario = system(simclock, {"main/parallel_driver_a": "sleep 1", "main/finally_b": "true"}, events=events)
    run = simclock.run(scenario, images="images", set="faults={among: {at: '*'}, kinds: pause}")
    faults = [event for event in run.summary["events"] if event["action"] in ("kill", "pause")]
    assert {guest for event in faults for guest in event["guests"]} == {"db", "client"}


def test_no_fault_holds_in_a_quiet_spell_and_a_request_waits_for_one(simclock):
    commands = {"main/singleton_driver_calm": "env -i sh -c '$ANTITHESIS_STOP_FAULTS 2'; echo quiet; sleep 2"}
    events = [{"at": "500ms", "every": "1s", "count": 29, "pause": "db", "for": "900ms"}]
    scenario = system(simclock, commands, set_up=SET_UP.replace("sleep 1; ", ""), events=events, quiet="2500ms")
    run = simclock.run(scenario, images="images")
    [life] = lives_in(simclock, run.dir)
    assert life.began < 9 and 11 < life.ended < 11.1
    instants = [event["at_ns"] / 1e9 for event in run.summary["events"] if event["action"] in ("pause", "resume")]
    pauses = list(zip(instants[::2], instants[1::2]))
    assert all(any(a <= begin and end <= b for a, b in [(6, 9), (11.5, 14.5), (17, 20)]) for begin, end in pauses)
    assert len(pauses) == 9 and any("quiet spells" in warning for warning in run.warnings)


def test_drawn_faults_keep_out_of_quiet_spells_and_spare_the_conductor(simclock):
    scenario = system(simclock, {"main/parallel_driver_ping": "ping -c 1 -W 1 db || true"}, quiet="2500ms")
    study = simclock.run(scenario, images="images", set="faults={among: [db, client]}", vary="fault_seed=1..6", cores=1)
    summaries = [json.loads(path.read_text()) for path in study.dir.glob("*/summary.json")]
    faults = [event for each in summaries for event in each["events"] if event["action"] not in ("release", "reseed")]
    assert len(faults) > 20 and not any("simclock-tests" in event["guests"] for event in faults)
    for event in faults:
        assert any(a <= event["at_ns"] / 1e9 <= b for a, b in [(6, 9), (11.5, 14.5), (17, 20)]), event
    assert not any("quiet spells" in warning for each in summaries for warning in each["warnings"])


@pytest.mark.parametrize(
    "commands, keys, complaint",
    [
        (SIX_KINDS, {"set_up": ""}, "still waiting at the end for a guest to report setup_complete"),
        (SIX_KINDS, {"from": "2s"}, "its first_ command ended only at"),
        ({"main/first_a": "true"}, {}, "has a driver or an anytime_ command"),
        (SIX_KINDS, {"template": "mian"}, "/opt/antithesis/test/v1/mian"),
        ({"main/anytime_a": "true", "main/finally_slow": "sleep 99"}, {}, "main/finally_slow had not ended"),
        ({"main/parallel_driver_a": "sleep 99", "main/finally_b": "true"}, {}, "command runs' was never reached"),
        ({"main/anytime_a": "true", "main/eventually_b": "kill -9 $PPID"}, {}, "command runs' was never reached"),
        (
            {"main/singleton_driver_a": "true"},
            {"events": [{"at": "6s", "crash": "client"}]},
            "'a driver runs' was never",
        ),
    ],
)
def test_a_run_that_could_not_test_does_not_pass(simclock, commands, keys, complaint):
    assert complaint in simclock.run(system(simclock, commands, **keys), images="images", status=1).said


def test_the_last_command_runs_though_its_guest_comes_back_only_just_then(simclock):
    commands = {"main/singleton_driver_a": "true", "main/eventually_b": "exit 4"}
    scenario = system(simclock, commands, events=[{"at": "19s", "kill": "client", "for": "1s"}])
    assert "'main/eventually_b exits with 0' was false" in simclock.run(scenario, images="images", status=1).said


def test_they_can_be_turned_off_and_bad_settings_are_refused(simclock):
    scenario = system(simclock, SIX_KINDS)
    assert simclock.run(scenario, images="images", set="test_commands=none").summary["guests"] == 2
    for setting, complaint in [
        ("guests.client.kind=vm", "cannot run in a guest of kind: vm"),
        ("faults.among=simclock-tests", "no fault may strike it"),
        ("test_commands.in=db", "db has no /opt/antithesis/test/v1"),
        ("test_commands.quiet=7s", "leave no time for faults"),
        ("test_commands.until=30s", "before the end of `duration`"),
        ("events=[{at: 7s, kill: db}]", "give it a 'for'"),
        ("events=[{at: 7s, upon: {call: any, by: db}, crash: self}]", "give it a 'within'"),
        ("events=[{when: {started: db}, kill: db}]", "could fall in a quiet spell"),
    ]:
        assert complaint in simclock.run(scenario, images="images", set=setting, status=2).said
