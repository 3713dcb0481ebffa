"""Faults that still cost what was called saved."""

import json
import shutil

from disk_faults import rot
from open_bugs import on_the_way, open_bug
from test_released_results import RELEASED, without_votes
from test_silent_rot import noisy


@open_bug("parity mends only one of the blocks that are a multiple of 64 KiB apart")
def test_a_last_copy_with_two_bad_blocks_in_a_column_is_mended(simclock):
    with on_the_way():
        run = simclock.run(noisy(), hosts=2)
        digest, logs = run.digest, list(run.dir.glob("agents/*/runs/*/records/*-host0.log"))
        assert len(logs) == 2
        logs[0].unlink()
        rot(logs[1], 100)
        rot(logs[1], 100 + (64 << 10))
        shutil.rmtree(run.dir / "records")
        collected = simclock("collect", run.dir, status=None)
        assert collected.returncode == 0 or "both copies of records/" in collected.stderr
    assert collected.returncode == 0 and digest in simclock("verify", run.dir).stdout


@open_bug("logs from before 0.4.0 do not say what was saved")
def test_old_logs_outlive_every_vote_and_the_summary(simclock, make_rig, tmp_path):
    folder = without_votes(shutil.copytree(RELEASED / "format-1-agents-3/uncollected/ended", tmp_path / "ended"))
    summary = json.loads((folder / "summary.json").read_text())
    with on_the_way():
        agents = sorted(folder.glob("agents/*"))
        rig = make_rig(len(agents))
        for host, agent in enumerate(agents):
            shutil.copytree(agent / "runs" / summary["run"], rig.data(host) / "runs" / summary["run"])
        without = rig.collect(simclock.fresh_path("results"), run=summary["run"]).wait(None)
        assert rig.collect(folder).wait().digest == summary["digest"]
    assert without.status == 0, without.said
