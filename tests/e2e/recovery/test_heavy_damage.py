"""Heavy damage to a last copy, and new runs that are made from what is left."""

import os
import shutil

import pytest

from support.host_folders import folder_of
from support.lost_copies import pieces_on, spread, stopped_at_a_checkpoint, without_host0s_log_or_the_file_that_g1_read
from support.open_bugs import on_the_way, open_bug
from support.releases import as_before_0_4_0, without_ledgers
from support.rot import collected_from_another_logs_frames, noisy, zero


@open_bug("more is destroyed than parity holds")
def test_a_last_log_is_collected_however_much_of_it_is_damaged(simclock):
    with on_the_way():
        run = simclock.run(noisy(), hosts=2)
        logs = list(run.dir.glob("agents/*/runs/*/records/*-host0.log"))
        logs[0].unlink()
        zero(logs[1], 0, 200_000)
        shutil.rmtree(run.dir / "records")
        collected = simclock("collect", run.dir, status=None)
        assert collected.returncode == 0 or "both copies of records/" in collected.stderr
    assert collected.returncode == 0


@pytest.mark.parametrize(
    "kind",
    ["log", pytest.param("piece", marks=open_bug("more is destroyed than parity holds, and no repeat gives the same"))],
)
def test_a_run_that_does_not_repeat_goes_on_however_much_is_damaged(simclock, make_rig, kind):
    with on_the_way():
        rig = make_rig(2)
        script = "head -c 300000 /dev/urandom | tee kept; while sleep 0.05; do :; done"
        run = stopped_at_a_checkpoint(rig, spread(cpu="measured", run=["sh", "-c", script]))
        logs = [log for host in rig.hosts for log in folder_of(rig, host, run).glob("records/*.log")]
        for file in logs if kind == "log" else pieces_on(rig, rig.hosts, run):
            zero(file, 0, file.stat().st_size)
        for host in rig.hosts:
            rig.start_agent(host)
        resumed = rig.resume(run.dir, as_new_run=True, host_timeout="5s").wait(None)
        assert resumed.status == 0 or "both copies of" in resumed.said
    assert resumed.status == 0


@open_bug("more is destroyed than parity holds, and the original is gone")
def test_a_last_large_file_is_collected_however_much_of_it_is_damaged(simclock):
    with on_the_way():
        (simclock.folder / "data").write_bytes(os.urandom(1 << 20))
        run = simclock.run({"duration": "1s", "guests": {"a": {"files": ["data"], "run": "true"}}}, hosts=2)
        (simclock.folder / "data").unlink()
        for copy in run.dir.glob("agents/*/runs/*/sent/*"):
            zero(copy, 0, 200_000)
        shutil.rmtree(run.dir / "guests")
        collected = simclock("collect", run.dir, status=None)
        assert collected.returncode == 0 or "has changed or gone" in collected.stderr
    assert collected.returncode == 0


def test_a_last_copy_that_begins_with_another_logs_frames_shows_none_of_them(simclock):
    assert collected_from_another_logs_frames(simclock, without_ledgers) == ""


@open_bug("nothing says which of its histories was the saved one")
def test_old_logs_of_a_run_that_does_not_repeat_outlive_every_vote_and_the_summary(simclock):
    with on_the_way():
        run = as_before_0_4_0(simclock.run(spread(cpu="measured"), hosts=2))
        new = simclock.fresh_path("results")
        shutil.copytree(run.dir / "agents", new / "agents")
    assert simclock("collect", new, run=run.summary["run"], status=None).returncode == 0


@pytest.mark.parametrize("word", ["other", "of another size"])
def test_a_new_run_from_time_0_is_held_to_the_old_logs_after_a_resume(simclock, make_rig, shared, word):
    rig = make_rig(2)
    run = without_host0s_log_or_the_file_that_g1_read(simclock, rig, shared)
    (shared / "data").write_text(f"{word}\n")
    assert f"{shared}/data" in rig.resume(run.dir, as_new_run=True, host_timeout="5s").wait(1).said
    assert f"{shared}/data" in rig.resume(run.dir).wait(1).said
    for host in rig.hosts:
        rig.kill_agent(host)
        rig.start_agent(host)
    assert f"{shared}/data" in rig.resume(run.dir).wait(1).said
    assert f"{shared}/data" in rig.resume(run.dir, as_new_run=True).wait(1).said
    (shared / "data").write_text("sound\n")
    assert rig.resume(run.dir).wait().stdout("g1") == "sound\n"
