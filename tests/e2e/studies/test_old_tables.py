"""Tables of runs that earlier releases made."""

import json
import shutil
from pathlib import Path

import pytest

from support.open_bugs import on_the_way, open_bug
from support.printing import shell
from support.tables import rows_of


@pytest.mark.parametrize("end_early, cell", [(True, ""), (False, "0")])
def test_a_table_does_not_count_the_missed_events_that_0_3_0_did_not(simclock, end_early, cell):
    study = simclock.run({"duration": "2s", "end_early": end_early, "guests": {"g": {"run": "true"}}}, seeds="1")
    file = study.dir / "seed-1/summary.json"
    summary = json.loads(file.read_text())
    del summary["events_after_end"], summary["missed_events"]
    file.write_text(json.dumps(summary))
    simclock("report", study.dir)
    assert rows_of(study)[0]["missed_events"] == cell


def cell_of_a_sum_that_0_4_0_took(simclock, lost=None, edit=lambda file: None):
    metrics = {"v": {"match": "v=(.*)", "reduce": "sum"}}
    scenario = {"duration": "1s", "guests": {"g": shell("printf 'v=%s\\n' 0.1 0.2 -0.3")}, "metrics": metrics}
    study = simclock.run(scenario, seeds="1")
    file = study.dir / "seed-1/records/metrics.json"
    in_binary = {"metrics": {"v": 0.1 + 0.2 - 0.3}}
    file.write_text(json.dumps({key: json.loads(file.read_text())[key] for key in ("format", "computed")} | in_binary))
    summary = study.dir / "seed-1/summary.json"
    summary.write_text(json.dumps(json.loads(summary.read_text()) | in_binary))
    if lost:
        shutil.rmtree(study.dir / "seed-1" / lost)
    edit(Path(json.loads((study.dir / "study.json").read_text())["scenario_file"]))
    simclock("report", study.dir)
    return rows_of(study)[0]["v"]


def test_a_table_shows_no_noise_of_a_sum_that_0_4_0_took(simclock):
    assert cell_of_a_sum_that_0_4_0_took(simclock) == "0"


def test_a_table_shows_no_noise_of_a_sum_that_0_4_0_took_on_other_hosts(simclock):
    assert cell_of_a_sum_that_0_4_0_took(simclock, lost="agents") == "0"


def test_a_pattern_that_has_been_edited_since_changes_no_old_sum(simclock):
    edit = lambda file: file.write_text(file.read_text().replace("v=(.*)", "v=(0.*)"))
    assert 0 < float(cell_of_a_sum_that_0_4_0_took(simclock, lost="agents", edit=edit)) < 1e-15


@open_bug("nothing is left that has the pattern of the metric, and 0.4.0 kept only the binary sum")
def test_a_table_shows_no_noise_of_a_sum_that_0_4_0_took_although_its_scenario_is_gone(simclock):
    with on_the_way():
        cell = cell_of_a_sum_that_0_4_0_took(simclock, lost="agents", edit=Path.unlink)
        assert abs(float(cell)) < 1e-15
    assert cell == "0"
