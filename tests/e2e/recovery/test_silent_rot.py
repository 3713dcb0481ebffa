"""Damage to a file that changes neither its size nor its times, and the loss of the other copy before it is found."""

import errno
import os
import shutil

import pytest

from support.disk_faults import DiskFault, rot
from support.harness import wait_for
from support.host_folders import folder_of, killed_at_the_gate
from support.lost_copies import check_that_only_the_loss_fails
from support.rot import collected_from_another_logs_frames, noisy, parity_of, with_anothers_log, zero
from support.talkers import talkers


def stamp_of(file):
    status = file.stat()
    return status.st_size, status.st_ctime_ns


def test_what_is_saved_after_a_copy_has_rotted_outlives_one_host(simclock, make_rig):
    with simclock.held_at(1) as gate:
        rig = make_rig(3)
        # No patrol comes first.
        run = rig.start(talkers(), checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in run.progress), "the gate")
        [copy] = [log for host in (1, 2) for log in folder_of(rig, host, run).glob("records/*-host0.log")]
        before = stamp_of(copy)
        rot(copy, 100)
        assert stamp_of(copy) == before
        gate.move_to(2 * 10**9)
        wait_for(lambda: any(line["saved_until_ns"] == 2e9 for line in run.progress), "the next gate")
        run.process.kill()
        run.wait(None)
    others = rig.cluster_file([1, 2])
    again = rig.collect(simclock.fresh_path("results"), cluster=others, run=run.summary["run"]).wait(None)
    assert again.status == 0 and again.summary["saved_until_ns"] == 2e9, again.said


@pytest.mark.parametrize("lost", [0, 1, 2])
def test_resume_goes_on_from_last_copies_that_are_damaged(simclock, make_rig, lost):
    rig = make_rig(3)
    with simclock.held_at(1):
        run = rig.start(noisy(), checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in run.progress), "the gate")
        run.process.kill()
        run.wait(None)
    rig.kill_agent(lost)
    for host in rig.hosts:
        rot(folder_of(rig, host, run) / "setup", 50)
        for log in folder_of(rig, host, run).glob("records/*.log"):
            zero(log, 0, 64 << 10)
            zero(log, (1 << 20) + 12345, 50_000)
    resumed = rig.resume(simclock.fresh_path("results"), run=run.summary["run"]).wait()
    assert resumed.digest == simclock.run(noisy()).digest and resumed.summary["copies"] == 2
    said = rig.collect(resumed.dir).wait().said
    assert "still has" not in said and "made again" not in said


def test_damage_that_is_past_mending_gives_an_error_and_no_wrong_records(simclock):
    # How much one segment holds depends on the host. The gate ends one that has output, well before the damage.
    with simclock.held_at(0.2):
        run = simclock.start(noisy(), hosts=2)
        wait_for(lambda: any(line["saved_until_ns"] == 2e8 for line in run.progress), "the gate")
    for log in run.wait().dir.glob("agents/*/runs/*/records/*.log"):
        zero(log, 3 << 20, 200_000)
    whole = (run.dir / "guests/g0/stdout").read_bytes()
    for name in ["records", "guests"]:
        (run.dir / name).rename(simclock.fresh_path(name))
    assert "both copies of records/" in simclock("collect", run.dir, status=1).stderr
    part = (run.dir / "guests/g0/stdout").read_bytes()
    assert 0 < len(part) < len(whole) and whole.startswith(part)


def test_the_parity_of_an_earlier_setup_spoils_no_sound_one(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, talkers(2))
    parities = {
        file: file.read_bytes() for host in rig.hosts for file in folder_of(rig, host, run).glob("parity/setup")
    }
    # These settings make it longer.
    resumed = rig.resume(run.dir, checkpoint_every="1234567891ns", host_timeout="98765432123ns").wait()
    # It is not synced, so a power cut can leave it as it was.
    for file, earlier in parities.items():
        assert file.read_bytes() != earlier
        file.write_bytes(earlier)
    assert rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait().digest == resumed.digest


def test_a_power_cut_while_the_last_copy_is_mended_loses_nothing(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, talkers())
        rig.kill_agent(1)
        (log,) = folder_of(rig, 0, run).glob("records/*host0.log")
        disk = DiskFault(simclock).restart_agent(rig, 0).begin("sync", f"*/{log.name}*")
        rot(log, 100)
        resumed = rig.resume(run.dir)
        wait_for(lambda: disk.has_struck, "the mended copy to be synced")
        rig.kill_agent(0)
        resumed.process.kill()
        resumed.wait(None)
    for _, unsynced in disk.calls:
        os.truncate(log.with_name(os.path.basename(unsynced)), 0)
    rig.start_agent(0)
    assert rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait().summary["saved_until_ns"] == 1e9


def test_a_last_setup_that_cannot_be_read_is_mended(simclock, make_rig):
    rig = make_rig(2)
    run = rig.start(talkers(1)).wait()
    rig.kill_agent(1)
    disk = DiskFault(simclock).restart_agent(rig, 0).begin("read", f"*/{run.summary['run']}/setup", errno.EIO)
    simclock.expects_repairs = True
    assert rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait().digest == run.digest
    assert disk.has_struck


def test_a_last_copy_with_two_bad_blocks_in_a_column_is_mended(simclock):
    run = simclock.run(noisy(), hosts=2)
    digest, logs = run.digest, list(run.dir.glob("agents/*/runs/*/records/*-host0.log"))
    assert len(logs) == 2
    logs[0].unlink()
    rot(logs[1], 100)
    rot(logs[1], 100 + (64 << 10))
    shutil.rmtree(run.dir / "records")
    simclock.expects_repairs = True
    simclock("collect", run.dir)
    assert digest in simclock("verify", run.dir).stdout


@pytest.mark.parametrize("damaged", [0, 1])
def test_a_copy_with_another_logs_frames_is_not_read_beside_a_sound_one(simclock, damaged):
    run, copies, other = with_anothers_log(simclock)
    digest = run.digest
    shutil.copy(other, copies[damaged])
    parity_of(copies[damaged]).unlink()
    simclock.expects_repairs = True
    simclock("collect", run.dir)
    assert digest in simclock("verify", run.dir).stdout


def test_a_last_copy_with_another_logs_frames_and_ledger_shows_nothing(simclock):
    assert collected_from_another_logs_frames(simclock) == ""


def test_another_logs_parity_spoils_no_sound_log(simclock):
    run, copies, other = with_anothers_log(simclock)
    digest = run.digest
    for copy in copies:
        shutil.copy(parity_of(other), parity_of(copy))
    simclock("collect", run.dir)
    assert digest in simclock("verify", run.dir).stdout


def test_parity_that_a_power_cut_took_is_made_again(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, talkers())
    rig.kill_agent(0)
    logs = list(folder_of(rig, 0, run).glob("records/*host?.log"))
    shutil.rmtree(folder_of(rig, 0, run) / "parity")
    rig.start_agent(0)
    rig.resume(run.dir).wait()
    rig.kill_agent(1)
    for log in logs:
        rot(log, 100)
    simclock.expects_repairs = True
    assert rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait().digest == run.digest


def test_collect_that_lacks_a_log_claims_no_more_than_it_shows(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, talkers(2.05))
    rig.resume(run.dir).wait()
    for host in rig.hosts:
        next(folder_of(rig, host, run).glob("records/000001*host0.log")).unlink()
    again = rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait(1)
    assert again.summary["saved_until_ns"] <= 2e9
    check_that_only_the_loss_fails(simclock, again.dir)
