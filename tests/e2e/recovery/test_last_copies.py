"""The last copy of a file is damaged. Parity mends it, or a run that repeats makes it again from time 0."""

import os
import random
import shutil
import signal

import pytest

from support.disk_faults import rot
from support.harness import wait_for
from support.host_folders import folder_of, killed_at_the_gate
from support.lost_copies import (
    checkpointed_at_the_gate,
    forget_outlines,
    pieces_on,
    spread,
    stopped_at_a_checkpoint,
    without_host0s_log_or_the_file_that_g1_read,
)
from support.recovering import unrepeatable
from support.rot import zero
from support.talkers import talkers

FROM_THE_START = "so the run repeated from its start"


def rot_pieces(rig, hosts, run):
    for piece in pieces_on(rig, hosts, run):
        try:
            rot(piece, 0)
        except FileNotFoundError:
            continue


def restart_a_host_with_guests(rig, run):
    host = next(host for host in rig.hosts if run.hosts[host]["guests"])
    rig.kill_agent(host)
    rig.start_agent(host)


def test_a_run_whose_last_pieces_have_rotted_goes_on_from_its_start(simclock, make_rig):
    rig = make_rig(3)
    with simclock.held_at(2):
        run = checkpointed_at_the_gate(rig, spread())
        rot_pieces(rig, rig.hosts, run)
        restart_a_host_with_guests(rig, run)
    plain = simclock.run(spread())
    assert run.wait().digest == plain.digest and run.everything_guests_left() == plain.everything_guests_left()
    assert run.summary["recoveries"][-1]["resumed_from_ns"] == 0 and run.summary["copies"] == 2
    assert any(FROM_THE_START in warning for warning in run.warnings)
    run.verify()


def test_what_is_repeated_from_the_start_is_compared_with_what_was_shown(simclock, make_rig, monkeypatch):
    reader = unrepeatable(simclock, monkeypatch)
    rig = make_rig(3)
    # It differs only before the checkpoint.
    reader["run"] = [{"command": [str(reader["run"])], "stop": "1500ms"}]
    scenario = spread()
    scenario["guests"] = {"reader": reader, "g": {"run": ["sh", "-c", "for _ in $(seq 60); do sleep 0.05; done"]}}
    with simclock.held_at(2):
        run = checkpointed_at_the_gate(rig, scenario)
        rot_pieces(rig, rig.hosts, run)
        restart_a_host_with_guests(rig, run)
    assert "guest reader repeated differently" in run.wait(status=1).summary["reason"]


@pytest.mark.parametrize("as_new_run", [False, True])
@pytest.mark.parametrize("damage", ["rot", "removal"])
def test_resume_goes_on_from_the_start_without_a_sound_piece(simclock, make_rig, damage, as_new_run):
    rig = make_rig(2)
    run = stopped_at_a_checkpoint(rig, spread())
    for piece in pieces_on(rig, rig.hosts, run):
        rot(piece, 0) if damage == "rot" else piece.unlink()
    for host in rig.hosts:
        rig.start_agent(host)
    resumed = rig.resume(run.dir, as_new_run=as_new_run or None, host_timeout="5s").wait()
    assert resumed.digest == simclock.run(spread()).digest and resumed.summary["copies"] == 2
    assert any(FROM_THE_START in warning for warning in resumed.warnings)
    resumed.verify()


def test_a_checkpoint_is_kept_while_a_host_that_may_have_its_pieces_is_away(simclock, make_rig, shared):
    rig = make_rig(3)
    scenario = spread(run=["sh", "-c", f"cat {shared}/data; while sleep 0.05; do date; done"])
    plain = simclock.run(scenario)
    run = stopped_at_a_checkpoint(rig, scenario)
    # No repeat from time 0 can succeed now.
    (shared / "data").write_text("other\n")
    sound = {piece.relative_to(rig.data(0)) for piece in pieces_on(rig, [0], run)}
    for host in 1, 2:
        for piece in sound:
            if (rig.data(host) / piece).exists():
                rot(rig.data(host) / piece, 0)
        rig.start_agent(host)
    # The first one makes host0 no member.
    for _ in range(2):
        assert "both copies of checkpoints/" in rig.resume(run.dir, host_timeout="5s").wait(1).summary["reason"]
    rig.start_agent(0)
    assert rig.resume(run.dir, host_timeout="5s").wait().digest == plain.digest


@pytest.mark.parametrize("how", ["unlisted", "as a new run"])
def test_a_run_repeats_from_its_start_without_a_host_that_is_gone_for_good(simclock, make_rig, how):
    rig = make_rig(3)
    run = stopped_at_a_checkpoint(rig, spread())
    rot_pieces(rig, [1, 2], run)
    for host in 1, 2:
        rig.start_agent(host)
    options = {"cluster": rig.cluster_file([1, 2])} if how == "unlisted" else {"as_new_run": True}
    resumed = rig.resume(run.dir, host_timeout="5s", **options).wait()
    assert resumed.digest == simclock.run(spread()).digest
    assert any(FROM_THE_START in warning for warning in resumed.warnings)


@pytest.mark.parametrize("lost", [0, 1, 2])
def test_the_last_pieces_of_a_run_that_does_not_repeat_are_mended(simclock, make_rig, lost):
    rig = make_rig(3)
    run = stopped_at_a_checkpoint(rig, spread(cpu="measured"))
    shown = run.stdout("g0")
    for piece in pieces_on(rig, rig.hosts, run):
        zero(piece, 0, min(piece.stat().st_size, 64 << 10))
    others = [host for host in rig.hosts if host != lost]
    for host in others:
        # As an agent leaves it that dies while it removes an earlier checkpoint.
        (folder_of(rig, host, run) / "parity/checkpoints/000001-00000000-0000000000100000000").mkdir(parents=True)
        rig.start_agent(host)
    resumed = rig.resume(run.dir, host_timeout="5s").wait()
    assert resumed.summary["recoveries"][-1]["resumed_from_ns"] == 2e9 and resumed.stdout("g0").startswith(shown)
    resumed.verify()
    for host in others:
        parity = folder_of(rig, host, run) / "parity/checkpoints"
        wait_for(lambda: not os.listdir(parity), "the parity to go with the pieces")


@pytest.mark.parametrize("damage", ["zeros", "removal"])
@pytest.mark.parametrize("has_folder", [True, False])
def test_a_new_run_records_again_what_no_log_has(simclock, make_rig, damage, has_folder):
    rig = make_rig(2)
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, talkers())
    old_id = run.summary["run"]
    for host in rig.hosts:
        rig.kill_agent(host)
        shutil.rmtree(folder_of(rig, host, run) / "parity")
        (log,) = folder_of(rig, host, run).glob("records/*host0.log")
        zero(log, 0, 100) if damage == "zeros" else log.unlink()
        rig.start_agent(host)
    forget_outlines(run)
    folder = run.dir if has_folder else simclock.fresh_path("results")
    resumed = rig.resume(folder, run=old_id, as_new_run=True, host_timeout="2s").wait()
    assert resumed.digest == simclock.run(talkers(), hosts=2).digest and resumed.summary["run"] != old_id
    assert any("starts from time 0" in warning for warning in resumed.warnings)
    resumed.verify()
    assert rig.collect(simclock.fresh_path("results"), run=resumed.summary["run"]).wait().digest == resumed.digest


@pytest.mark.parametrize("is_refilled", [False, True])
def test_what_a_new_run_records_again_is_compared_with_the_folder(simclock, make_rig, is_refilled, monkeypatch):
    reader = unrepeatable(simclock, monkeypatch)
    rig = make_rig(2)
    with simclock.held_at(2):
        run = rig.start({"duration": "3s", "guests": {"reader": reader}}, checkpoint_every="1h")
        wait_for(lambda: any(line["saved_until_ns"] == 2e9 for line in run.progress), "the gate")
        run.process.send_signal(signal.SIGINT)
        run.wait(1)
    for host in rig.hosts:
        rig.kill_agent(host)
        shutil.rmtree(folder_of(rig, host, run) / "records")
        # Or the refilled run would go on from its checkpoint, and record nothing again.
        for piece in pieces_on(rig, [host], run) if is_refilled else []:
            piece.unlink()
        rig.start_agent(host)
    if not is_refilled:
        forget_outlines(run)
    assert "repeated differently" in rig.resume(run.dir, as_new_run=True, host_timeout="2s").wait(1).said


@pytest.mark.parametrize("has_folder", [True, False])
def test_what_a_new_run_records_again_is_held_to_the_logs_that_are_left(simclock, make_rig, shared, has_folder):
    rig = make_rig(2)
    run = without_host0s_log_or_the_file_that_g1_read(simclock, rig, shared)
    folder = run.dir if has_folder else simclock.fresh_path("results")
    resumed = rig.resume(folder, run=run.summary["run"], as_new_run=True, host_timeout="5s").wait(1)
    assert f"{shared}/data" in resumed.summary["reason"]
    (shared / "data").write_text("sound\n")
    assert rig.resume(folder).wait().stdout("g1") == "sound\n"


@pytest.fixture
def data(simclock):
    """With a hole of several MiB, which ends in the middle of one."""
    file, noise = simclock.folder / "data", random.Random(1)
    with file.open("wb") as opened:
        opened.write(noise.randbytes(1_200_000))
        opened.seek(6_500_000)
        opened.write(noise.randbytes(1_000_005))
    return file


@pytest.mark.parametrize("is_borrowed", [False, True])
def test_the_last_copy_of_a_large_file_is_mended_for_collect(simclock, make_rig, data, is_borrowed):
    rig, contents = make_rig(2), data.read_bytes()
    scenario = {"duration": "1s", "guests": {"a": {"files": ["data"], "run": "true"}}}
    earlier = [rig.start(scenario).wait()] if is_borrowed else []
    run = rig.start(scenario).wait()
    for each in earlier:
        shutil.rmtree(folder_of(rig, 0, each))
    data.unlink()
    rig.kill_agent(1)
    (copy,) = folder_of(rig, 0, run).glob("sent/*")
    for at in 0, 6_600_000, len(contents) - 60_000:
        zero(copy, at, 60_000)
    simclock.expects_repairs = True
    again = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait()
    assert (again.files("a") / "data").read_bytes() == contents


def test_a_large_file_is_mended_after_a_guest_has_met_the_damage_in_every_copy(simclock, make_rig, data):
    rig = make_rig(2)
    scenario = spread(files=["data"], run=["sh", "-c", "while sleep 0.5; do md5sum data; done"])
    plain = simclock.run(scenario)
    with simclock.held_at(1):
        run = rig.start(scenario, checkpoint_every="1h", host_timeout="1h", placement="spread")
        wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in run.progress), "the gate")
        data.unlink()
        for host in rig.hosts:
            rot(*folder_of(rig, host, run).glob("sent/*"), 100)
    assert run.wait().digest == plain.digest and run.summary["recoveries"]


@pytest.mark.parametrize("harm", ["damaged", "lost"])
def test_a_large_files_parity_is_made_again_while_the_file_is_sound(simclock, make_rig, harm):
    rig = make_rig(2)
    (simclock.folder / "data").write_bytes(os.urandom(1 << 20))
    run = stopped_at_a_checkpoint(rig, spread(files=["data"]))
    (parity,) = folder_of(rig, 0, run).glob("parity/large/*")
    zero(parity, 0, parity.stat().st_size) if harm == "damaged" else parity.unlink()
    for host in rig.hosts:
        rig.start_agent(host)
    rig.resume(run.dir, host_timeout="5s").wait()
    rig.kill_agent(1)
    (simclock.folder / "data").unlink()
    rot(*folder_of(rig, 0, run).glob("sent/*"), 100)
    simclock.expects_repairs = True
    assert rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait(None).status == 0


def test_a_rereading_leaves_a_large_files_sound_parity_alone(simclock, make_rig):
    rig = make_rig(2)
    (simclock.folder / "data").write_bytes(os.urandom((2 << 20) + 5))
    run = stopped_at_a_checkpoint(rig, spread(files=["data"]))
    parity = folder_of(rig, 0, run) / "parity"
    (large,) = parity.glob("large/*")
    before = large.stat()
    for host in rig.hosts:
        rig.start_agent(host)
    rig.resume(run.dir, host_timeout="5s").wait()
    assert (large.stat().st_ino, large.stat().st_mtime_ns) == (before.st_ino, before.st_mtime_ns)
