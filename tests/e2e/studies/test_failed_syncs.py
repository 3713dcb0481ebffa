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


@pytest.mark.parametrize(
    "error, unwritten", [(errno.EIO, "records/*.tape"), (errno.ENOSPC, "agents/*/runs/*/records/*-host0.log")]
)
def test_a_run_whose_sync_failed_is_made_again_unless_the_disk_has_all_of_it(simclock, error, unwritten):
    scenario, out = simclock.scenario_file(SCENARIO), simclock.folder / "study"
    simclock("run", scenario, until="1s", save="state")
    fault = DiskFault(simclock).begin("sync", "*/fault_seed-2/records/*.tape", error, times=1)
    words = ["run", scenario, "--from", "state", "--vary=fault_seed=1..2", "--cores=4096", "--out", out]
    assert "cannot sync" in Run(simclock, out, words, fault.wrapper).wait(1).said
    sound, spoilt = out / "fault_seed-1", out / "fault_seed-2"
    for file in spoilt.glob(unwritten):
        size = file.stat().st_size
        file.unlink()  # It may be the state's too.
        file.write_bytes(bytes(size))
    (spoilt / "notes").write_text("mine")
    before = {run: json.loads((run / "summary.json").read_text()) for run in (sound, spoilt)}
    simclock("resume", out)
    for run, summary in before.items():
        now = json.loads((run / "summary.json").read_text())
        assert (now["run"] == summary["run"]) == (run == sound and summary["ended"])
        simclock("verify", run)
    assert (spoilt / "notes").read_text() == "mine"
