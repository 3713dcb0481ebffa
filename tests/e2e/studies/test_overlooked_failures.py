"""Failures that are in the records, and that a run once took no notice of."""

import signal

import pytest
import yaml

from checker.evidence import read_progress
from support.asserting import OUTPUT, report
from support.harness import wait_for
from support.printing import shell


@pytest.mark.parametrize("reduce", ["max", "sum", "last"])
@pytest.mark.parametrize("line", ["lost=0 lost=0 lost={}", "lost=0\\rlost=0\\rlost={}\\r\\n"])
def test_a_later_number_in_a_line_is_held_to_the_bounds(simclock, reduce, line):
    def scenario(figure, match="lost=([0-9]+)"):
        return {
            "duration": "1s",
            "guests": {"c": shell(f"printf '{line.format(figure)}'")},
            "metrics": {"lost": {"match": match, "reduce": reduce}},
            "checks": {"safe": {"metric": "lost", "at_most": 0}},
        }

    summary = simclock.run(scenario(5), status=1).summary
    assert "with the later matches in its lines, is 5" in summary["checks"]["safe"]["detail"]
    assert summary["metrics"]["lost"] == 0
    simclock.run(scenario(0))
    simclock.run(scenario(5, "^lost=([0-9]+)"))


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_server_must_obey_its_stop(simclock, vm_kernel, kind):
    def scenario(handler, stop="2s"):
        server = shell(f"trap '{handler}' TERM; sleep 99 & wait", expect="running", stop=stop, kind=kind)
        return {"duration": "15s", "guests": {"db": server}}

    assert "had not obeyed its `stop`" in simclock.run(scenario("sleep 99"), status=1).summary["reason"]
    assert not simclock.run(scenario("sleep 5; exit 0")).summary["warnings"]
    assert "had not obeyed its `stop`" in simclock.run(scenario("sleep 5; exit 0", stop="12s")).said


def test_a_report_without_a_newline_keeps_its_time(simclock):
    script = f"exec >>{OUTPUT}; sleep 1; printf '{report(False)}'; sleep 7; printf '{report(True)}'"
    scenario = {"duration": "9s", "guests": {"c": shell(script)}, "checks": {"safe": {"antithesis": "c"}}}
    assert "on c at 1." in simclock.run(scenario, status=1).summary["checks"]["safe"]["detail"]


def interrupted_save(simclock, until):
    with simclock.held_at(1):
        run = simclock.start({"duration": "9s", "guests": {"c": shell("sleep 4")}}, until=until, save="state")
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in read_progress(run.dir)), "the start")
        run.process.send_signal(signal.SIGKILL)
    return run.wait(status=None)


def test_a_resumed_save_that_ends_too_early_fails(simclock):
    run = interrupted_save(simclock, "6s")
    for _ in range(2):
        done = simclock("resume", run.dir, status=1)
        assert "no state is saved" in done.stdout + done.stderr


@pytest.mark.parametrize("first_boot", ["true", "echo lost=0"])
def test_an_earlier_boot_does_not_speak_for_a_later_one(simclock, first_boot):
    def scenario(last_kill):
        script = f"if test -e written; then sleep 1; echo lost=0; sleep 5; else touch written; sync; {first_boot}; fi"
        return {
            "duration": "9s",
            "guests": {"c": shell(script)},
            "events": [{"at": "1s", "kill": "c", "for": "1s"}, {"at": last_kill, "kill": "c"}],
            "metrics": {"lost": {"match": "lost=[1-9]|lost=0", "reduce": "count"}},
            "checks": {"safe": {"metric": "lost", "at_most": 2}},
        }

    assert "sh on c gave no number" in simclock.run(scenario("2500ms"), status=1).summary["checks"]["safe"]["detail"]
    simclock.run(scenario("4s"))


@pytest.mark.parametrize("action", ["crash", "kill"])
def test_a_failure_is_excused_only_by_a_restart_that_happens(simclock, action):
    def scenario(length):
        client = shell("test -e tried || { touch tried; sync; sleep 1; exit 3; }", restart="on-failure")
        return {"duration": "9s", "guests": {"c": client}, "events": [{"at": "1050ms", action: "c", "for": length}]}

    assert "status 3 and an event kept it" in simclock.run(scenario("20s"), status=1).summary["reason"]
    simclock.run(scenario("1s"))


def test_a_server_may_be_paused_from_before_its_boot_until_the_end(simclock):
    events = [{"at": "1s", "kill": "db", "for": "2s"}, {"at": "2s", "pause": "db", "for": "5s"}]
    simclock.run({"duration": "5s", "guests": {"db": shell("sleep 99", expect="running")}, "events": events})


def test_a_study_notices_a_rule_that_is_added_beside_its_checker(simclock, shared):
    (shared / "check").write_text(f"test ! -e {shared}/rule && touch {shared}/rule\n")
    scenario = {"duration": "1s", "guests": {"c": shell("true")}, "checks": {"all": {"command": f"sh {shared}/check"}}}
    assert "all failed in 1 of 1 runs" in simclock.run(scenario, seeds="1", status=1).said


def test_a_checkers_log_is_no_input(simclock):
    (simclock.folder / "log").write_text("old\n")
    checks = {"all": {"command": ["sh", "-c", "echo $1 >>$0", "log"]}}
    study = simclock.run({"duration": "1s", "guests": {"c": shell("true")}, "checks": checks}, seeds="1..2")
    simclock("resume", study.dir)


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


def test_a_key_inside_a_varied_key_may_vary(simclock):
    file = simclock.scenario_file({"duration": "9s", "guests": {"db": shell("sleep 99", expect="running")}})
    simclock(
        "run", file, "--vary=events=[{at: 1s, kill: db}],[{at: 1s, pause: db}]", "--vary=events.0.for=1s,2s", out="s"
    )
    assert (simclock.folder / "s/runs.csv").read_text().count(",completed,") == 4


def test_a_resumed_save_makes_its_folder(simclock):
    run = interrupted_save(simclock, "3s")
    simclock("resume", run.dir)
    later = simclock.run({"duration": "9s", "guests": {"c": shell("sleep 4")}}, **{"from": "state"})
    assert "time 0" not in later.said and "state_folder" not in run.summary


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_number_that_the_end_cuts_from_a_child_is_left_out(simclock, vm_kernel, kind):
    scenario = {
        "duration": "9s",
        "guests": {"c": shell("(printf lost=1; sleep 3; echo 2) & sleep 1", kind=kind)},
        "metrics": {"lost": {"match": "lost=([0-9]+)"}},
    }
    assert simclock.run(scenario).summary["metrics"] == {"lost": None}
    assert simclock.run(scenario | {"end_early": False}).summary["metrics"] == {"lost": 12}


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
