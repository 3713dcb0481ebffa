"""Metrics from a span of time, a file or a command, held to arithmetic."""

import json

import pytest

from support.printing import shell

# Prints "v=N" at N tenths of a second, and a little after.
TICKER = shell(
    "for i in $(seq 0 29); do echo v=$i; test $i = 12 && echo open; test $i = 20 && echo shut; sleep 0.1; done"
)
VALUE = {"match": r"^v=(\d+)"}


def scenario_with(guests, metrics, **more):
    return {"duration": "9s", "guests": guests, "metrics": metrics, **more}


def program(folder, name, text):
    (folder / name).write_text(f"#!/bin/sh\n{text}\n")
    (folder / name).chmod(0o755)
    return str(folder / name)


def test_p999_is_by_nearest_rank(simclock):
    guests = {"a": shell("seq 2001"), "b": shell("seq 999")}
    metrics = {name: {"from": name, "match": r"(\d+)", "reduce": "p999"} for name in guests}
    assert simclock.run(scenario_with(guests, metrics)).summary["metrics"] == {"a": 1999, "b": 999}


def test_a_span_takes_the_lines_from_its_start_to_before_its_end(simclock):
    spans = {
        "all": {},
        "late": {"since": "2s"},
        "middle": {"since": "1s", "until": "1500ms"},
        "cued": {"since": {"printed": "^open", "by": "g"}, "until": {"printed": "^shut", "by": "g"}},
        "between": {"since": {"printed": "^v=", "by": "g"}, "until": {"printed": "^v=", "by": "g"}},
    }
    metrics = {name: {**VALUE, "reduce": "sum", **span} for name, span in spans.items()}
    run = simclock.run(scenario_with({"g": TICKER}, metrics))
    samples = run.trace(format="metrics")
    times = {row["value"]: row["time_ns"] for row in samples if row["metric"] == "all"}
    assert list(times) == list(range(30))
    assert run.summary["metrics"] == {
        "all": 435,
        "late": sum(value for value, at in times.items() if at >= 2e9),
        "middle": sum(value for value, at in times.items() if 1e9 <= at < 1.5e9),
        "cued": sum(range(13, 21)),
        "between": 0,
    }
    assert 0 < run.summary["metrics"]["middle"] < run.summary["metrics"]["late"] < 435
    for name, figure in run.summary["metrics"].items():
        assert sum(row["value"] for row in samples if row["metric"] == name) == figure
    run.verify()


@pytest.mark.parametrize(
    "span, why",
    [
        ({"since": "8s"}, "the run had ended"),
        ({"since": {"printed": "never", "by": "g"}}, "begins its span"),
        ({"since": "2500ms", "until": {"printed": "shut", "by": "g"}}, "ends its span"),
        ({"since": {"printed": "shut", "by": "g"}, "until": "1s"}, "`until` had ended"),
    ],
)
def test_a_span_that_never_was_passes_no_count(simclock, span, why):
    metrics = {"errors": {"match": "error", "reduce": "count", **span}}
    checks = {"calm": {"metric": "errors", "at_most": 0}}
    run = simclock.run(scenario_with({"g": TICKER}, metrics, checks=checks), status=1)
    assert run.summary["metrics"] == {"errors": None} and why in " ".join(run.warnings)


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_metric_reads_each_guests_files(simclock, vm_kernel, kind):
    script = "mkdir logs; seq {{index * 1000 + 1}} {{index * 1000 + 1000}} > logs/a.txt; printf '7\\r\\n9' > logs/b.txt"
    script += "; echo 5000; ln -s a.txt logs/link.txt; seq 400000 > big"
    metrics = {
        "slow": {"from": "g", "file": "logs/a.txt", "match": r"^(\d+)$", "reduce": "p999"},
        "all": {"file": "logs/*.txt", "match": r"^(\d+)$", "reduce": "sum"},
        "big": {"from": "g0", "file": "big", "match": r"^(\d+)$", "reduce": "sum"},
    }
    guests = {"g": shell(script, count=2, kind=kind), "other": shell("true")}
    checks = {"quick": {"metric": "slow", "at_most": 1998}}
    run = simclock.run(scenario_with(guests, metrics, checks=checks), hosts=2, cores=1)
    expected = {"slow": 1998, "all": sum(range(2001)) + 2 * 16, "big": sum(range(400001))}
    assert run.summary["metrics"] == expected and run.warnings == []
    (run.files("g0") / "logs/a.txt").write_text("1\n")
    simclock("collect", run.dir)
    assert run.summary["metrics"] == expected
    run.verify()


@pytest.mark.parametrize(
    "guest, events, figure, verdict, why",
    [
        (shell("echo 1 > other"), [], None, "failed", "none of its guests left a file"),
        (shell("echo x > out"), [], None, "failed", "has no figure"),
        (shell("test {{index}} = 1 || echo 1 > out"), [], 1, "inconclusive", "leaves out g1"),
        (shell("echo 1 > out", keep="none"), [], None, "inconclusive", "stayed on the hosts"),
        (shell("echo 1 > out; truncate -s 2G out"), [], None, "inconclusive", "stayed on the hosts"),
        (shell("echo 99 > out; sleep 5", stop="1s"), [], 99, "inconclusive", "its `stop`"),
        (shell("printf '1\\n9' > out; echo end; sleep 5", stop="1s", done="end"), [], 1, "inconclusive", "cut short"),
        (shell("echo 1 > out; sync; echo 99 >> out"), [{"at": "50ms", "kill": "g"}], 1, "inconclusive", "undid"),
    ],
    ids=["absent", "no-number", "one-absent", "not-kept", "too-large", "unheard", "cut", "unsynced"],
)
def test_a_file_that_may_lack_something_passes_no_check(simclock, guest, events, figure, verdict, why):
    metrics = {"worst": {"from": "g", "file": "out", "match": "(.+)", "reduce": "max"}}
    checks = {"quick": {"metric": "worst", "at_most": 5}}
    run = simclock.run(scenario_with({"g": {**guest, "count": 2}}, metrics, checks=checks, events=events), status=1)
    assert (run.summary["metrics"]["worst"], run.summary["verdict"]) == (figure, verdict)
    assert why in " ".join([run.summary["checks"]["quick"]["detail"], *run.warnings])


def test_a_command_prints_a_figure_once_and_checks_rest_on_it(simclock):
    counter = program(simclock.folder, "count", 'echo ran >> tally; echo noise >&2; wc -l < "$1/guests/g/files/out"')
    huge = program(simclock.folder, "huge", "echo 18446744073709551615")
    metrics = {"lines": {"command": counter}, "huge": {"command": huge}}
    checks = {"enough": {"metric": "lines", "at_least": 12}, "few": {"metric": "lines", "at_most": 11}}
    run = simclock.run(scenario_with({"g": shell("seq 12 > out")}, metrics, checks=checks), status=1)
    for command in ["verify", "collect", "verify"]:
        simclock(command, run.dir)
        assert run.summary["metrics"] == {"lines": 12, "huge": 2**64 - 1}
        assert {name: check.get("way") for name, check in run.summary["checks"].items()} == {
            "enough": None,
            "few": "at most 11",
        }
    simclock("resume", run.dir, status=1)
    assert (simclock.folder / "tally").read_text() == "ran\n"

    forged = run.summary
    forged["metrics"]["lines"] = 11
    (run.dir / "summary.json").write_text(json.dumps(forged))
    assert "the records give" in simclock("verify", run.dir, status=1).stdout
    simclock("collect", run.dir)
    assert run.summary["metrics"]["lines"] is None and run.summary["verdict"] == "failed"
    simclock("resume", run.dir, status=1)
    assert run.summary["metrics"]["lines"] == 12 and run.summary["checks"]["enough"]["passed"]
    run.verify()


def test_a_command_that_prints_no_one_number_gives_no_figure(simclock):
    scripts = {
        "fails": ("echo 1; echo broken >&2; exit 3", "exited with 3:\nbroken"),
        "silent": ("true", "printed nothing"),
        "two": ("echo 1; echo 2", "not one number"),
        "nan": ("echo nan", "not one number"),
        "long": ("printf 'x%3000s1' ''", "not one number"),
        "slow": ("echo 1; sleep 999", "`timeout`"),
    }
    metrics = {name: {"command": program(simclock.folder, name, text)} for name, (text, _) in scripts.items()}
    metrics["slow"]["timeout"] = "100ms"
    checks = {name: {"metric": name, "at_least": 0} for name in scripts}
    run = simclock.run(scenario_with({"g": shell("true")}, metrics, checks=checks), status=1)
    assert run.summary["metrics"] == dict.fromkeys(scripts)
    for name, (_, why) in scripts.items():
        assert why in run.summary["checks"][name]["detail"] and run.summary["checks"][name]["detail"] in run.warnings


def test_a_command_is_not_run_without_its_files_and_passes_no_check_unheard(simclock):
    one = {"command": program(simclock.folder, "one", "echo 1")}
    guests = {"db": shell("echo 1 > big; truncate -s 2G big"), "ok": shell("true"), "cut": shell("sleep 5", stop="1s")}
    metrics = {"all": one, "db": {**one, "from": "db"}, "ok": {**one, "from": "ok"}, "cut": {**one, "from": "cut"}}
    checks = {name: {"metric": name, "at_least": 1} for name in metrics}
    run = simclock.run(scenario_with(guests, metrics, checks=checks), status=1)
    assert run.summary["metrics"] == {"all": None, "db": None, "ok": 1, "cut": 1}
    assert [name for name, check in run.summary["checks"].items() if "inconclusive" not in check] == ["ok"]
    assert run.summary["checks"]["ok"]["passed"] and "db's file big" in run.summary["checks"]["db"]["detail"]


@pytest.mark.parametrize(
    "metric, why",
    [
        ({**VALUE, "file": "a", "since": "1s"}, "have no times"),
        ({**VALUE, "file": "/var/log/a"}, "working folder"),
        ({**VALUE, "file": "../a"}, "working folder"),
        ({**VALUE, "since": "2s", "until": "2s"}, "later than"),
        ({**VALUE, "until": {"printed": "x"}}, "by"),
        ({**VALUE, "timeout": "1s"}, "timeout"),
        ({**VALUE, "command": "true"}, "does not go with 'command'"),
    ],
)
def test_keys_that_do_not_go_together_are_refused(simclock, metric, why):
    scenario = simclock.scenario_file(scenario_with({"g": shell("true")}, {"m": metric}))
    assert why in simclock("check", scenario, status=2).stderr
