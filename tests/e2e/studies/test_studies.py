"""`run --seeds` and `--vary`, and metrics."""

import csv
import json
import signal

import pytest

from support.harness import wait_for
from support.printing import shell
from support.tables import rows_of

LOSSY = """
    duration: 20s
    network: {routers: [a, b], links: [{between: [a, b], latency: 1ms, loss: 20%}]}
    guests:
      far: {at: a, run: sleep 99, expect: running}
      near: {at: b, run: ping -c 20 -i 0.2 -q far, expect: any}
"""


def test_a_study_has_a_row_for_each_seed_with_the_digest_of_a_single_run(simclock):
    study = simclock.run(LOSSY, seeds="1..3,7", cores=1, set=["guests.near.start=1s"])
    rows = list(csv.DictReader((study.dir / "seeds.csv").open()))
    assert [(row["seed"], row["status"]) for row in rows] == [(seed, "completed") for seed in "1237"]
    assert len({row["digest"] for row in rows}) == 4
    assert rows[3]["digest"] == simclock.run(LOSSY, seed=7, set=["guests.near.start=1s"]).digest
    assert rows[3]["digest"] in study.said
    assert "already holds a run" in simclock.run(LOSSY, seeds="7", out=study.dir, status=2).said


def test_a_study_goes_on_past_a_failed_seed(simclock):
    study = simclock.run("{duration: 1s, guests: {g: {run: 'test {{seed}} != 2'}}}", seeds="1..3", status=1)
    statuses = [(row["seed"], row["status"]) for row in csv.DictReader((study.dir / "seeds.csv").open())]
    assert statuses == [("2", "failed"), ("1", "completed"), ("3", "completed")]


def test_ctrl_c_interrupts_a_studys_runs_and_starts_no_more(simclock):
    endless = "{duration: 3000h, guests: {g: {run: [sh, -c, 'while sleep 0.01; do :; done']}}}"
    study = simclock.start(endless, seeds="1..5000", cores=4096)
    wait_for((study.dir / "seed-1/progress.jsonl").exists, "the first run")
    study.process.send_signal(signal.SIGINT)
    study.wait(status=1)
    assert [row["status"] for row in csv.DictReader((study.dir / "seeds.csv").open())] == ["interrupted"]


def test_more_seeds_join_the_table_of_a_study(simclock):
    study = simclock.run(LOSSY, seeds="2,10")
    simclock.run(LOSSY, seeds="3", out=study.dir)
    assert [row["seed"] for row in csv.DictReader((study.dir / "seeds.csv").open())] == ["2", "3", "10"]


@pytest.mark.parametrize("build", [{}, {"build": "0123456789abcdef"}])
def test_seeds_of_another_release_join_no_table(simclock, build):
    study = simclock.run(LOSSY, seeds="1")
    summary, table = study.dir / "seed-1/summary.json", (study.dir / "seeds.csv").read_text()
    summary.write_text(json.dumps({k: v for k, v in json.loads(summary.read_text()).items() if k != "build"} | build))
    assert "seed-1 was run by another build" in simclock.run(LOSSY, seeds="2", out=study.dir, status=2).said
    assert not (study.dir / "seed-2").exists() and (study.dir / "seeds.csv").read_text() == table


def test_a_study_starts_no_seed_of_a_scenario_that_has_changed(simclock):
    scenario = simclock.scenario_file(LOSSY)
    study = simclock.start(scenario, seeds="1..5000", cores=4096)
    wait_for((study.dir / "seed-1/progress.jsonl").exists, "the first run")
    with scenario.open("a") as file:
        file.write("window: 1ms\n")
    assert f"{scenario} has changed" in study.wait(status=1).said
    assert 0 < len(list(csv.DictReader((study.dir / "seeds.csv").open()))) < 5000


ECHO = """
    duration: 5s
    vars: {n: 1, word: a}
    guests:
      g: {count: 2, run: [sh, -c, 'echo "took $(({{n}} * 10 + {{index}})) ms"; sleep 1; printf "seed {{seed}}"']}
      other: {run: "echo took 999 ms", env: {WORD: "{{word}}"}}
    metrics:
      worst: {from: g, match: 'took (\\d+) ms', reduce: max}
      sent: {from: g0, match: 'seed (\\d+)'}
"""


def test_varied_keys_give_a_run_for_each_combination_with_its_metrics(simclock):
    study = simclock.run(ECHO, vary=["vars.n=10,2..3", 'vars.word==1+1,"x,y"'], seeds="4,5", cores=1)
    rows = rows_of(study)
    assert [(row["vars.n"], row["vars.word"], row["seed"]) for row in rows] == [
        (n, word, seed) for n in ["2", "3", "10"] for word in ["'=1+1", '"x,y"'] for seed in "45"
    ]
    assert all(row["worst"] == row["vars.n"] + "1" and row["metrics.sent"] == row["seed"] for row in rows)
    assert len({row["folder"] for row in rows}) == 12 and not (study.dir / "seeds.csv").exists()
    alone = simclock.run(ECHO, set=["vars.n=10", 'vars.word="x,y"'], seed=5)
    assert (rows[-1]["status"], rows[-1]["digest"]) == ("completed", alone.digest)
    assert alone.summary["metrics"] == {"worst": 101, "sent": 5}
    simclock("verify", study.dir / rows[-1]["folder"])
    assert "12 completed" in simclock("status", study.dir).stdout


def test_each_reduction_of_a_metric(simclock):
    wanted = dict(first=7, last=100, min=1, max=100, sum=5057, mean=5057 / 101, median=50, p90=90, p99=99, count=101)
    metrics = {name: {"match": "^([0-9]+)$", "reduce": name} for name in wanted} | {"none": {"match": "absent=(.*)"}}
    run = simclock.run({"duration": "1s", "guests": {"g": {"run": "sh -c 'echo 7; seq 100'"}}, "metrics": metrics})
    assert run.summary["metrics"] == wanted | {"none": None}
    assert "no line of output gave a number for the metric none" in run.summary["warnings"]
    assert "completed" in simclock("status", run.dir).stdout


@pytest.mark.parametrize(
    "flags, cause",
    [
        (dict(vary="vars.n"), "is not KEY=VALUES"),
        (dict(vary="vars.n=1,,2"), "has an empty value"),
        (dict(vary="vars.n=5..1"), "must go upwards"),
        (dict(vary=["vars.n=1", "vars.n=2"]), "varied twice"),
        (dict(vary=["vars.n=1..1000", "seed=1..1000"]), "at most 100000 runs"),
        (dict(vary="vars.m=1,2"), "variable 'm'"),
        (dict(vary="duration=1s,soon"), "soon"),
        (dict(vary="duration=1s,2s", duration="3s"), "--duration would undo"),
        (dict(set="metrics.worst.match=took"), "put brackets round the number"),
        (dict(set="metrics.worst.match=(("), "not a regular expression"),
        (dict(set="metrics.worst.from=h"), "metrics.worst.from"),
        (dict(set="metrics.worst.reduce=most"), "most"),
    ],
)
def test_a_mistake_in_a_study_is_refused_before_anything_runs(simclock, flags, cause):
    study = simclock.run(ECHO, status=2, **flags)
    assert cause in study.said
    assert not study.dir.exists()


def test_runs_of_another_experiment_join_no_table(simclock):
    study = simclock.run(ECHO, vary="vars.n=1")
    again = dict(out=study.dir, status=2)
    assert "varies vars.n" in simclock.run(ECHO, seeds="1", **again).said
    assert "other settings" in simclock.run(ECHO, vary="vars.n=2", set="window=1ms", **again).said
    assert "another scenario" in simclock.run(ECHO.replace("999", "998"), vary="vars.n=2", **again).said
    assert len(rows_of(study)) == 1


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL])
def test_an_interrupted_study_goes_on_where_it_was(simclock, how):
    busy = "{duration: 1h, guests: {g: {run: [sh, -c, 'for i in $(seq 300); do sleep {{seed}}; done; echo {{seed}}']}}}"
    with simclock.held_at(450):  # The first run ends before that.
        study = simclock.start(busy, seeds="1..4", cores=4096)
        wait_for((study.dir / "seed-2/progress.jsonl").exists, "the second run")
        study.process.send_signal(how)
        study.process.wait()
    first = (study.dir / "seed-1/summary.json").read_text()
    assert "waiting" in simclock("status", study.dir).stdout
    simclock("resume", study.dir)
    assert [(row["status"], row["digest"]) for row in rows_of(study)] == [
        ("completed", row["digest"]) for row in rows_of(simclock.run(busy, seeds="1..4"))
    ]
    assert (study.dir / "seed-1/summary.json").read_text() == first


def test_a_key_inside_a_varied_key_may_vary(simclock):
    file = simclock.scenario_file({"duration": "9s", "guests": {"db": shell("sleep 99", expect="running")}})
    simclock(
        "run", file, "--vary=events=[{at: 1s, kill: db}],[{at: 1s, pause: db}]", "--vary=events.0.for=1s,2s", out="s"
    )
    assert (simclock.folder / "s/runs.csv").read_text().count(",completed,") == 4


def test_a_study_passes_on_its_runs_warnings(simclock):
    study = simclock.run({"guests": {"c": shell("test {{seed}} = 1", expect="warn")}, "duration": "1s"}, seeds="1..3")
    assert "warning: in seed-2 and 1 other run: c: sh exited with" in study.said
