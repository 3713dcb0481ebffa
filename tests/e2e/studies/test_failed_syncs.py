"""A study's runs count only once they are on the disk."""

import errno
import json

import pytest

from support.disk_faults import DiskFault
from support.harness import Run

SCENARIO = {
    "duration": "3s",
    "guests": {"a": {"run": ["sh", "-c", "while sleep 0.1; do date +%s.%N; done"], "expect": "running"}},
    "events": [{"at": "2s..2.5s", "pause": "a", "for": "100ms"}],
}


def study_from_a_state(simclock, wrapper=()):
    scenario, out = simclock.scenario_file(SCENARIO), simclock.folder / "study"
    simclock("run", scenario, until="1s", save="state")
    words = ["run", scenario, "--from", "state", "--vary=fault_seed=1..2", "--cores=4096", "--out", out]
    return Run(simclock, out, words, wrapper)


def summary_of(run):
    return json.loads((run / "summary.json").read_text())


def lose(run, unwritten):
    files = list(run.glob(unwritten))
    for file in files:
        size = file.stat().st_size
        file.unlink()  # It may be the state's too.
        file.write_bytes(bytes(size))
    (run / "notes").write_text("mine")
    assert files


@pytest.mark.parametrize("error", [errno.EIO, errno.ENOSPC])
def test_a_run_whose_sync_failed_has_not_completed_until_it_is_mended(simclock, error):
    fault = DiskFault(simclock).begin("sync", "*/fault_seed-2/records/*.tape", error)
    study = study_from_a_state(simclock, fault.wrapper).wait(1)
    sound, spoilt = study.dir / "fault_seed-1", study.dir / "fault_seed-2"
    assert "cannot sync" in study.said and summary_of(spoilt)["status"] != "completed"
    lose(spoilt, "records/*.tape")
    before = summary_of(sound)
    simclock("resume", study.dir)
    assert summary_of(sound) == before and summary_of(spoilt)["status"] == "completed"
    simclock("verify", spoilt)
    assert (spoilt / "notes").read_text() == "mine" and not list(study.dir.glob("*set-aside*"))


@pytest.mark.parametrize("unwritten", ["records/*.tape", "agents/*/runs/*/records/*-host0.log"])
def test_a_run_that_0_10_0_left_unsynced_is_made_again_unless_the_disk_has_all_of_it(simclock, unwritten):
    out = study_from_a_state(simclock).wait().dir
    (out / ".unsynced").write_text("# These runs are not on disk yet.\nfault_seed-1\nfault_seed-2\n")
    sound, spoilt = out / "fault_seed-1", out / "fault_seed-2"
    lose(spoilt, unwritten)
    before = {run: summary_of(run) for run in (sound, spoilt)}
    simclock("resume", out)
    for run, summary in before.items():
        assert (summary_of(run)["run"] == summary["run"]) == (run == sound)
        simclock("verify", run)
    assert (spoilt / "notes").read_text() == "mine"
