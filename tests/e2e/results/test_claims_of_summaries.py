"""`verify` passes no summary that claims more records, or more copies of them, than the folder can show."""

import json
import shutil

from support.harness import wait_for
from support.talkers import talkers
from support.tickers import checkpointed


def test_a_copy_of_a_run_on_one_host_needs_all_that_its_summary_shows(simclock):
    with simclock.held_at(1.5):
        run = simclock.start(talkers(host=0))
        wait_for(lambda: (run.dir / "summary.json").exists() and run.summary["virtual_seconds"] >= 1, "results")
        run.process.kill()
        run.wait(None)
    copy = shutil.copytree(run.dir, simclock.folder / "copy", ignore=shutil.ignore_patterns("agents"))
    simclock("verify", copy)
    min(copy.glob("records/*.tape")).write_bytes(b"")
    assert "this copy's records go only up to" in simclock("verify", copy, status=1).stdout


def test_a_run_that_ended_on_its_last_host_cannot_be_called_saved(simclock, make_rig):
    rig = make_rig(2)
    with checkpointed(rig) as run:
        rig.kill_agent(1)
    run.wait().verify()
    assert (run.summary["hosts"], run.summary["copies"]) == (2, 1)
    (run.dir / "summary.json").write_text(json.dumps(run.summary | {"copies": 2, "saved_until_ns": 4 * 10**9}))
    assert "on two hosts up to" in simclock("verify", run.dir, status=1).stdout
