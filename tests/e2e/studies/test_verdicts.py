"""Checks on metrics, commands and assertions, in a run and in a study."""

import csv
import json
import shlex
import shutil
import signal
from xml.etree import ElementTree

import pytest

from support.harness import ROOT, wait_for


def printing(text, checks, **metric):
    return {
        "duration": "2s",
        "vars": {"n": 0},
        "guests": {"g": {"run": ["sh", "-c", f"printf '%s\\n' {text} | tee history"]}},
        "metrics": {"lost": {"match": "lost=(.+)", "reduce": "sum"} | metric},
        "checks": checks,
    }


def checker(simclock, script):
    (simclock.folder / "check").write_text("#!/bin/sh\n" + script)
    (simclock.folder / "check").chmod(0o755)
    return {"command": "./check"}


def outcomes(run):
    return {name: check["passed"] for name, check in run.summary["checks"].items()}


def rows_of(study):
    return list(csv.DictReader((study.dir / "runs.csv").open()))


@pytest.mark.parametrize(
    "text, bounds, metric, passed",
    [
        ("lost=0", {"at_most": 0}, {}, True),
        ("lost=0 lost=3", {"at_most": 0}, {}, False),
        ("lost=2", {"at_least": 2.5, "at_most": 9}, {}, False),
        ("lost=0.1 lost=0.2", {"at_least": 0.3, "at_most": 0.3}, {}, True),
        (f"lost={2**60 + 1}", {"at_most": 2**60}, {"reduce": "last"}, False),
        ("nothing", {"at_most": 0}, {}, False),
    ],
)
def test_a_metric_is_held_to_its_bounds(simclock, text, bounds, metric, passed):
    run = simclock.run(printing(text, {"safe": {"metric": "lost"} | bounds}, **metric), status=0 if passed else 1)
    assert (run.summary["status"], run.summary["verdict"]) == ("completed", "passed" if passed else "failed")
    assert outcomes(run) == {"safe": passed} and run.summary["checks"]["safe"]["detail"] in run.said
    simclock.start_resume(run.dir).wait(status=0 if passed else 1)
    run.verify()
    (run.dir / "summary.json").write_text(json.dumps(run.summary | {"verdict": "failed" if passed else "passed"}))
    assert "the verdict is" in simclock("verify", run.dir, status=1).stdout


def test_a_command_sees_the_whole_results_and_one_that_cannot_be_made_has_failed(simclock):
    checks = {
        "reads": checker(simclock, 'cat "$1/guests/g/files/history"; grep -c completed "$1/summary.json"; sleep 999 &'),
        "objects": {"command": ["sh", "-c", "echo stale >&2; exit 3"]},
        "missing": {"command": "./missing"},
        "hangs": {"command": ["sh", "-c", "sleep 999"], "timeout": "100ms"},
    }
    run = simclock.run(printing("lost=0", checks), status=1)
    details = {name: check["detail"] for name, check in run.summary["checks"].items()}
    assert outcomes(run) == {"reads": True, "objects": False, "missing": False, "hangs": False}
    assert details["reads"] == "lost=0\n1" and details["objects"] == "stale\nits command exited with 3"
    assert "not found" in details["missing"] and "timeout" in details["hangs"]


def test_opening_results_never_runs_a_command(simclock):
    mark = simclock.folder / "ran"
    run = simclock.start(printing("lost=0", {"slow": checker(simclock, "touch ran; test -e go || sleep 999")}))
    wait_for(mark.exists, "the check")
    run.process.send_signal(signal.SIGINT)
    assert run.wait(status=1).summary["verdict"] == "failed"
    mark.unlink()
    (simclock.folder / "go").touch()
    shutil.copytree(run.dir / "agents", simclock.folder / "bare/agents")
    simclock("collect", "bare", run=run.summary["run"])
    for command in "status", "verify", "report", "logs", "trace", "events", "collect":
        simclock(command, run.dir)
    assert not mark.exists() and run.summary["verdict"] == "failed"
    assert simclock.start_resume(run.dir).wait().summary["verdict"] == "passed"
    mark.unlink()
    for command in "collect", "resume":
        simclock(command, run.dir)
    assert not mark.exists() and run.summary["verdict"] == "passed"


@pytest.mark.parametrize(
    "check, complaint",
    [
        ({"metric": "lots", "at_most": 0}, "lost"),
        ({"metric": "lost"}, "at_least"),
        ({"metric": "lost", "at_most": "5ms"}, "not a number"),
        ({"metric": "lost", "at_least": 2, "at_most": 1}, "nothing could pass"),
        ({"metric": "lost", "command": "true"}, "cannot be combined"),
        ({"command": "true", "at_most": 0}, "at_most"),
        ({"command": "true && false"}, "no shell reads"),
        ({"command": "echo 'a' | false"}, "its '|'"),
        ({"command": "true\nfalse\n"}, "line break"),
        ({"antithesis": "nobody"}, "nobody"),
    ],
)
def test_a_bad_check_is_refused(simclock, check, complaint):
    assert complaint in simclock.run(printing("", {"bad": check}), status=2).said


def test_quoted_operators_are_a_commands_own(simclock):
    checks = {"text": {"command": 'sh -c \'true && true\' "a|\\";" \\;\n'}, "list": {"command": ["true", "|"]}}
    assert outcomes(simclock.run(printing("", checks))) == {"text": True, "list": True}


@pytest.mark.parametrize(
    "script, reduce, warning",
    [
        ("sleep {{index}}; echo lost=$((1 - {{index}}))", "last", "lost of g0 is 1"),
        ("sleep {{index}}0; echo lost={{index}}", "sum", "g1 gave no number"),
        ("echo lost=1; echo lost=0", "last", None),
    ],
)
def test_a_check_that_overlooks_a_guest_fails(simclock, script, reduce, warning):
    scenario = printing("", {"safe": {"metric": "lost", "at_most": 0}}, **{"from": "g", "reduce": reduce})
    scenario["guests"]["g"] = {"count": 2, "run": ["sh", "-c", script], "expect": "any"}
    said = simclock.run(scenario, status=1 if warning else 0).said
    assert (warning or "Verdict: passed") in said


def test_a_study_without_checks_reports_its_failed_and_unstarted_runs(simclock):
    scenario = {"duration": "2s", "vars": {"n": 0}, "guests": {"g": {"run": "sh -c 'exit {{n}}'"}}}
    study = simclock.run(scenario, vary="vars.n=0..3", cores=4096, stop_on_failure=True, status=1)
    [suite] = ElementTree.parse(study.dir / "junit.xml").getroot()
    assert [suite.get(count) for count in ("tests", "failures", "skipped")] == ["4", "1", "2"]
    assert len(suite.findall("testcase/skipped")) == 2 and "--set=vars.n=1" in study.said


def test_a_study_leads_with_its_failures(simclock):
    checks = {"few <lost>": {"metric": "lost", "at_most": 2}, "some": {"metric": "lost", "at_least": 0}}
    study = simclock.run(printing("lost={{n}}", checks), vary="vars.n=1..4", set="guests.g.env={A: b c}", status=1)
    rows = rows_of(study)
    assert [(row["vars.n"], row["verdict"], row["failed_checks"]) for row in rows] == [
        ("3", "failed", "few <lost>"),
        ("4", "failed", "few <lost>"),
        ("1", "passed", ""),
        ("2", "passed", ""),
    ]
    assert "few <lost> failed in 2 of 4 runs" in study.said
    suites = {suite.get("name"): suite for suite in ElementTree.parse(study.dir / "junit.xml").getroot()}
    assert [(suites[name].get("tests"), suites[name].get("failures")) for name in checks] == [("4", "2"), ("4", "0")]
    command = suites["few <lost>"].find("testcase/failure").text.splitlines()[-1]
    assert command in study.said
    assert rows[0]["digest"] in simclock(*shlex.split(command)[1:], status=1).stdout


def test_a_study_may_stop_at_its_first_failure(simclock):
    scenario = printing("lost={{n}}", {"few": {"metric": "lost", "at_most": 1}})
    study = simclock.run(scenario, vary="vars.n=1..4", cores=4096, stop_on_failure=True, status=1)
    assert [row["vars.n"] for row in rows_of(study)] == ["2", "1"]
    assert len(rows_of(simclock.start_resume(study.dir).wait(status=1))) == 4
    assert "--vary" in simclock.run(scenario, stop_on_failure=True, status=2).said


def assertion(kind, message, condition=None):
    """A line as the Antithesis SDK writes it. With no condition, it only declares the assertion."""
    family = "always" if "Always" in kind else "sometimes" if kind == "Sometimes" else "reachability"
    record = {"assert_type": family, "display_type": kind, "message": message, "id": message, "details": {"key": 7}}
    record |= {"hit": condition is not None, "must_hit": "Unreachable" not in kind, "condition": bool(condition)}
    return json.dumps({"antithesis_assert": record | {"location": {"file": "db.go", "begin_line": 3}}})


def asserting(simclock, *scripts):
    for number, lines in enumerate(scripts):
        (simclock.folder / f"lines{number}").write_text("".join(line + "\n" for line in lines))
    # In pieces, and after emptying the file, as some of the SDKs do.
    script = "out=$ANTITHESIS_SDK_LOCAL_OUTPUT; truncate -s 0 $out && dd if=lines{{n}} bs=50 >>$out; sleep 9"
    return {
        "duration": "2s",
        "vars": {"n": 0},
        "guests": {"db": {"run": ["sh", "-c", script], "files": ["lines{{n}}"], "expect": "running"}},
        "events": [{"at": "1s", "kill": "db"}],
        "checks": {"sdk": {"antithesis": "db"}},
    }


@pytest.mark.parametrize(
    "lines, fault",
    [
        ([("Always", "a", True), ("AlwaysOrUnreachable", "b"), ("Unreachable", "c"), ("Reachable", "d", True)], None),
        ([("Sometimes", "a", False), ("Sometimes", "a", True)], None),
        ([("Always", "a", True), ("Always", "a", False)], "Always 'a' (db.go:3) was false on db at 0."),
        ([("AlwaysOrUnreachable", "a", False)], 'with {"key":7}'),
        ([("Unreachable", "a", False)], "was reached"),
        ([("Always", "a")], "never reached"),
        ([("Reachable", "a")], "never reached"),
        ([("Sometimes", "a", False)], "never true"),
        ([], "no program reported"),
    ],
)
def test_assertions_are_judged_by_the_sdks_rules_despite_a_power_loss(simclock, lines, fault):
    run = simclock.run(asserting(simclock, [assertion(*line) for line in lines]), status=1 if fault else 0)
    assert (fault or "no assertion was broken") in run.summary["checks"]["sdk"]["detail"]


def test_assertions_outlive_a_hosts_crash_and_a_bad_line_fails(simclock):
    scenario = asserting(
        simclock, [assertion("Always", "a", True)], [assertion("Always", "a", True), '{"antithesis_as']
    )
    plain = simclock.run(scenario)
    assert simclock.check_crash_changes_nothing(scenario, plain).summary["checks"] == plain.summary["checks"]
    assert "cannot be read" in simclock.run(scenario, set="vars.n=1", status=1).said


def test_one_run_of_a_study_is_enough_for_sometimes(simclock):
    scenario = asserting(simclock, *([assertion("Sometimes", "elected", each)] for each in (False, None, True)))
    unmet = simclock.run(scenario, vary="vars.n=0..1", status=1)
    assert "sdk failed over the whole study" in unmet.said and "never true" in (unmet.dir / "junit.xml").read_text()
    assert {row["verdict"] for row in rows_of(unmet)} == {"passed"}
    simclock.run(scenario, vary="vars.n=0..2")


@pytest.mark.parametrize("reads, words", [("linearizable", "are linearizable"), ("serializable", "no order explains")])
def test_the_example_finds_a_stale_read_only_where_there_may_be_one(simclock, reads, words):
    scenario = ROOT / "examples/stale-reads/stale-reads.yaml"
    assert words in simclock.run(scenario, set=f"vars.reads={reads}", status=int(reads == "serializable")).said
