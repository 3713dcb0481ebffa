"""`judge`, and a study's means over its seeds."""

import csv
import json
import statistics

import pytest

from support.printing import shell
from support.tables import rows_of

# Student's t for a two-sided 95%, by degrees of freedom, from the printed tables.
T_95 = {1: 12.7062, 2: 4.30265, 3: 3.18245, 4: 2.77645}
SQUARES = {
    "duration": "2s",
    "vars": {"n": 1, "limit": 10},
    "guests": {"g": shell("echo v={{n * 100 + seed * seed}}; printf w={{seed}}"), "none": shell("true", count=0)},
}


def everything_in(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def groups_in(folder):
    return list(csv.DictReader((folder / "groups.csv").open()))


def expect_interval(group, metric, figures):
    margin = T_95[len(figures) - 1] * statistics.stdev(figures) / len(figures) ** 0.5
    mean, low, high, runs = (float(group[f"{metric}_{part}"]) for part in ["mean", "low", "high", "runs"])
    assert (mean, runs) == (pytest.approx(statistics.mean(figures), rel=1e-12), len(figures))
    assert (mean - low, high - mean) == pytest.approx((margin, margin), rel=1e-5)


def test_each_combination_gets_its_means_and_intervals_over_the_runs_that_have_a_figure(simclock):
    script = "echo v={{n * 100 + seed * seed}}; test {{seed}} = 2 && echo w=5; test {{n}}{{seed}} != 101"
    metrics = {"v": {"match": r"v=(\d+)"}, "w": {"match": r"w=(\d+)"}, "x": {"match": r"x=(\d+)"}}
    scenario = {**SQUARES, "guests": {"g": shell(script)}, "metrics": metrics}
    study = simclock.run(scenario, vary="vars.n=10,9", seeds="1..4", cores=1, status=1)
    nine, ten = groups_in(study.dir)
    assert [(group["vars.n"], group["runs"], group["completed"]) for group in (nine, ten)] == [
        ("9", "4", "4"),
        ("10", "4", "3"),
    ]
    expect_interval(nine, "v", [901, 904, 909, 916])
    expect_interval(ten, "v", [1004, 1009, 1016])
    assert [nine[f"{metric}_{part}"] for metric in "wx" for part in ["mean", "low", "runs"]] == [
        "5",
        "",
        "1",
        "",
        "",
        "0",
    ]
    assert "908 +- 10" in study.said and "1010 +- 15 (3 of 4)" in study.said


def test_runs_that_missed_an_event_are_not_mixed_with_the_others(simclock):
    guests = {"g": shell("echo v={{fault}}; sleep {{seed % 2}}"), "db": shell("sleep 9", expect="any")}
    scenario = {
        "duration": "2s",
        "vars": {"fault": 3},
        "guests": guests,
        "events": [{"at": "500ms", "kill": "db"}],
        "metrics": {"v": {"match": r"v=(\d+)"}},
    }
    groups = groups_in(simclock.run(scenario, seeds="1..3", cores=1).dir)
    assert [(group["missed_an_event"], group["runs"], group["v_low"]) for group in groups] == [
        ("0", "2", "3"),
        ("1", "1", ""),
    ]


def test_a_run_with_no_checks_is_judged_as_if_it_had_had_them_and_stays_as_it_was(simclock):
    (simclock.folder / "lines").write_text('#!/bin/sh\ngrep -c = "$1/guests/g/stdout"\n')
    (simclock.folder / "lines").chmod(0o755)
    guests = {**SQUARES["guests"], "cut": shell("sleep 5", stop="1s")}
    rules = {
        "metrics": {
            "v": {"from": ["g", "none"], "match": r"v=(\d+)"},
            "w": {"match": r"w=(\d+)"},
            "lines": {"command": "./lines", "from": "g"},
        },
        "checks": {
            "low": {"metric": "v", "at_most": "{{n * 100 + g.count}}"},
            "unheard": {"metric": "w", "at_least": 1},
            "long": {"metric": "lines", "at_least": 3},
            "there": {"command": "test -d", "from": "g"},
        },
    }
    run = simclock.run({**SQUARES, "guests": guests}, set="vars.n=7")
    twin = simclock.run({**SQUARES, "guests": guests, **rules}, set="vars.n=7", status=1)
    before = everything_in(run.dir)
    for number, file in enumerate([rules, {**SQUARES, **rules}]):
        out = simclock.folder / f"out{number}"
        done = simclock("judge", run.dir, scenario=simclock.scenario_file(file), out=out, status=1)
        judged = json.loads((out / "judgement.json").read_text())
        assert {key: judged[key] for key in ["metrics", "checks", "verdict", "digest"]}.items() <= twin.summary.items()
        assert "v: 701\n" in done.stdout and "unheard INCONCLUSIVE" in done.stdout and "long FAILED" in done.stdout
        assert ("vars.n: the run's own value counts, which is 7" in done.stderr) == ("vars" in file)
        assert "vars.limit" not in done.stderr
        assert [row["value"] for row in csv.DictReader((out / "samples.csv").open())] == ["701", "1"]
    assert everything_in(run.dir) == before

    low = simclock.scenario_file({**SQUARES, **rules, "checks": {"low": rules["checks"]["low"]}})
    simclock("judge", twin.dir, scenario=low)
    assert "at most 601" in simclock("judge", twin.dir, scenario=low, set="vars.n=6", status=1).stdout
    assert twin.summary["verdict"] == "failed"


def test_a_study_is_judged_by_each_runs_own_values(simclock):
    study = simclock.run(SQUARES, vary="vars.n=1,2", seeds="1..3", cores=1)
    before = everything_in(study.dir)
    rules = {"metrics": {"v": {"match": r"v=(\d+)"}}, "checks": {"low": {"metric": "v", "at_most": "{{n * 100 + 4}}"}}}
    file, out = simclock.scenario_file({**SQUARES, **rules}), simclock.folder / "out"
    done = simclock("judge", study.dir, scenario=file, out=out, status=1)
    assert "low failed in 2 of 6 runs" in done.stdout and f"simclock judge {study.dir}/n-1_seed-3" in done.stdout
    assert done.stderr == "" and everything_in(study.dir) == before
    rows = list(csv.DictReader((out / "runs.csv").open()))
    assert [(row["v"], row["verdict"]) for row in rows[:3]] == [("109", "failed"), ("209", "failed"), ("101", "passed")]
    expect_interval(groups_in(out)[1], "v", [201, 204, 209])
    assert 'failures="2"' in (out / "junit.xml").read_text() and (out / "report.html").exists()


def test_a_study_takes_a_commands_figure_again_when_what_it_reads_has_changed(simclock):
    (simclock.folder / "factor").write_text("2")
    (simclock.folder / "scale").write_text('#!/bin/sh\necho $(( $(cat factor) * $(tail -c 1 "$1/guests/g/stdout") ))\n')
    (simclock.folder / "scale").chmod(0o755)
    rules = {"metrics": {"scaled": {"command": "./scale"}}, "checks": {"low": {"metric": "scaled", "at_most": 5}}}
    study = simclock.run({**SQUARES, **rules}, seeds="1,2", cores=1)
    assert [row["scaled"] for row in rows_of(study)] == ["2", "4"]
    (simclock.folder / "factor").write_text("3")
    simclock("resume", study.dir, status=1)
    assert [(row["scaled"], row["verdict"]) for row in rows_of(study)] == [("6", "failed"), ("3", "passed")]
    expect_interval(groups_in(study.dir)[0], "scaled", [3, 6])
    simclock("verify", study.dir / "seed-2")


def test_what_cannot_be_judged_is_refused(simclock):
    run = simclock.run(SQUARES)
    metric = {"v": {"match": r"v=(\d+)"}}

    def refusal(file, status=2, folder=run.dir, **options):
        return simclock("judge", folder, scenario=simclock.scenario_file(file), status=status, **options).stderr

    assert "nothing to judge by" in refusal(SQUARES)
    assert "unknown guest or group 'db'" in refusal({"metrics": {"v": {**metric["v"], "from": "db"}}})
    assert "were not recorded" in refusal({"checks": {"c": {"antithesis": "g"}}})
    assert "only `metrics`" in refusal({"metrics": metric}, set="duration=1s")
    assert "another --out" in refusal({"metrics": metric}, out=run.dir)
    assert "outside" in refusal({"metrics": metric}, out=run.dir / "guests/g")
    simclock("run", simclock.scenario_file({**SQUARES, "end_early": False}), until="1s", save="warm", cores=1)
    assert "has not reached its end" in refusal({"metrics": metric}, folder="warm")
    (run.dir / "guests/g/stdout").write_text("v=0\n")
    assert "cannot be judged" in refusal({"metrics": metric}, status=1)
