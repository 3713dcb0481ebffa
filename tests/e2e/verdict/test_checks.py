"""Checks in a run and in a study, and how their outcomes are told."""

import json
import shlex
from xml.etree import ElementTree

import pytest

from support.harness import ROOT
from support.tables import rows_of


def printing(text, checks, **metric):
    return {
        "duration": "2s",
        "vars": {"n": 0},
        "guests": {"g": {"run": ["sh", "-c", f"printf '%s\\n' {text} | tee history"]}},
        "metrics": {"lost": {"match": "lost=(.+)", "reduce": "sum"} | metric},
        "checks": checks,
    }


def outcomes(run):
    return {name: check["passed"] for name, check in run.summary["checks"].items()}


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


@pytest.mark.parametrize("reads, words", [("linearizable", "are linearizable"), ("serializable", "no order explains")])
def test_the_example_finds_a_stale_read_only_where_there_may_be_one(simclock, reads, words):
    scenario = ROOT / "examples/stale-reads/stale-reads.yaml"
    assert words in simclock.run(scenario, set=f"vars.reads={reads}", status=int(reads == "serializable")).said
