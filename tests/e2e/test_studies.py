"""`run --seeds`."""

import csv
import json
import signal

import pytest

from harness import wait_for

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
    statuses = [row["status"] for row in csv.DictReader((study.dir / "seeds.csv").open())]
    assert statuses == ["completed", "failed", "completed"]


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
