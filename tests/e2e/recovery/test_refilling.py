"""Hosts get their logs back from the results folder, and no more copies are claimed than there are."""

import json
import os
import shutil
import signal
import struct
import time

import pytest

from support.disk_faults import rot
from support.harness import wait_for
from support.host_folders import folder_of, killed_at_the_gate
from support.lost_copies import checkpointed_at_the_gate, forget_outlines, pieces_on, spread, stopped_at_a_checkpoint
from support.rot import zero
from support.talkers import talkers

NOISY = ["sh", "-c", "while sleep 0.05; do head -c 100000 /dev/urandom; done"]


def logs_on(rig, run):
    return [log for host in rig.hosts for log in folder_of(rig, host, run).glob("records/*-host*.log")]


def restart_without_logs(rig, run):
    for host in rig.hosts:
        rig.kill_agent(host)
    for log in logs_on(rig, run):
        log.unlink()
    for host in rig.hosts:
        rig.start_agent(host)


def collected_from(rig, host, run):
    folder = rig.tool.fresh_path("results")
    return rig.collect(folder, cluster=rig.cluster_file([host]), run=run.summary["run"]).wait()


def stopped_once(run, condition):
    wait_for(lambda: run.status is not None or condition(run), "the moment to stop")
    run.process.send_signal(signal.SIGINT)
    return run.wait(1)


@pytest.mark.parametrize("cpu", ["modelled", "measured"])
def test_resume_refills_hosts_that_have_lost_every_log(simclock, make_rig, cpu):
    rig = make_rig(2)
    run = stopped_at_a_checkpoint(rig, spread(cpu=cpu, run=NOISY))
    old_id = run.summary["run"]
    for log in logs_on(rig, run):
        zero(log, 0, log.stat().st_size)
    for host in rig.hosts:
        rig.start_agent(host)
    resumed = rig.resume(run.dir, host_timeout="5s").wait()
    assert resumed.summary["run"] == old_id and resumed.summary["recoveries"][-1]["resumed_from_ns"] == 2e9
    assert resumed.summary["copies"] == 2
    assert cpu == "measured" or resumed.digest == simclock.run(spread(run=NOISY)).digest
    assert all(collected_from(rig, host, resumed).digest == resumed.digest for host in rig.hosts)
    assert not [*run.dir.glob("records/*.outline"), *run.dir.glob("records/*.ledgers")]


def test_a_run_goes_on_by_itself_when_both_copies_of_its_logs_are_gone(simclock, make_rig):
    rig = make_rig(3)
    with simclock.held_at(2):
        run = checkpointed_at_the_gate(rig, spread())
        for log in logs_on(rig, run):
            log.unlink()
        rig.kill_agent(0)
        rig.start_agent(0)
    assert run.wait().digest == simclock.run(spread()).digest and run.summary["copies"] == 2
    assert rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait().digest == run.digest


@pytest.mark.parametrize("damaged", ["*.tape", "*.outline"])
def test_a_damaged_folder_refills_nobody_and_the_run_claims_no_second_copy(simclock, make_rig, damaged):
    rig = make_rig(2)
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, talkers())
    restart_without_logs(rig, run)
    for file in run.dir.glob("records/" + damaged):
        rot(file, 100)
    failed = rig.resume(run.dir, host_timeout="1s").wait(1)
    assert "both copies of records/" in failed.summary["reason"] and not logs_on(rig, run)
    assert failed.summary["copies"] == 1 and "Saved on two hosts" not in failed.said


def start_of_first_ledger(log):
    frames, at = log.read_bytes(), 0
    while (frame := struct.unpack_from("<QI", frames, at))[1] != 2**32 - 3:
        at += 16 + frame[0]
    return at + 16


def test_collecting_from_damaged_logs_leaves_the_folders_copy_sound(simclock, make_rig):
    rig = make_rig(2)
    run = stopped_at_a_checkpoint(rig, spread(cpu="measured"))
    for log in logs_on(rig, run):
        zero(log, start_of_first_ledger(log), 16)
    for host in rig.hosts:
        shutil.rmtree(folder_of(rig, host, run) / "parity")
        rig.start_agent(host)
    assert rig.collect(run.dir).wait(None).summary["copies"] == 1
    assert rig.resume(run.dir, host_timeout="5s").wait().summary["copies"] == 2


def test_a_resume_that_fails_for_a_checkpoint_still_counts_the_copies_of_the_logs(simclock, make_rig):
    rig = make_rig(2)
    run = stopped_at_a_checkpoint(rig, spread(cpu="measured"))
    for file in [*folder_of(rig, 1, run).glob("records/*-host*.log"), *pieces_on(rig, rig.hosts, run)]:
        file.unlink()
    for host in rig.hosts:
        rig.start_agent(host)
    failed = rig.resume(run.dir, host_timeout="1s").wait(1)
    assert "both copies of checkpoints/" in failed.summary["reason"]
    assert failed.summary["copies"] == 1 and "Saved on two hosts" not in failed.said


def new_run_stopped_early(simclock, rig, run):
    """It has taken its id, and is held before it can have recorded again what was saved."""
    old_id = run.summary["run"]
    with simclock.held_at(0.2):
        new = rig.resume(run.dir, as_new_run=True, host_timeout="5s")
        return stopped_once(new, lambda new: new.summary["run"] != old_id)


@pytest.mark.parametrize("lost", ["logs", "logs and votes", "the last commits"])
def test_a_new_run_has_all_that_was_saved_on_both_hosts_when_it_takes_its_id(simclock, make_rig, lost):
    rig = make_rig(2)
    with simclock.held_at(0.5):
        run = rig.start(talkers(), checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: any(line["saved_until_ns"] == 5e8 for line in run.progress), "the gate")
        run.process.kill()
        run.wait(None)
    early = [simclock.fresh_path("early") for _ in rig.hosts]
    for host in rig.hosts:
        shutil.copytree(folder_of(rig, host, run), early[host], ignore=shutil.ignore_patterns("scratch", "*.partial"))
    with simclock.held_at(1):
        run = rig.resume(run.dir)
        wait_for(lambda: run.progress[-1]["saved_until_ns"] == 1e9, "the gate")
        run.process.kill()
        run.wait(None)
    for host in rig.hosts:
        rig.kill_agent(host)
        folder = folder_of(rig, host, run)
        shutil.rmtree(folder / "records")
        if lost == "logs and votes":
            for name in "vote", "ledger":
                (folder / name).unlink()
        elif lost == "the last commits":
            shutil.copytree(early[host], folder, dirs_exist_ok=True)
        rig.start_agent(host)
    new = new_run_stopped_early(simclock, rig, run)
    assert (new.summary["saved_until_ns"], new.summary["copies"]) == (1e9, 2)
    for host in rig.hosts:
        assert collected_from(rig, host, new).summary["saved_until_ns"] == 1e9
    assert rig.resume(new.dir).wait().digest == simclock.run(talkers(), hosts=2).digest


def test_a_new_run_that_must_record_all_again_claims_one_copy_until_it_has(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, talkers())
    restart_without_logs(rig, run)
    forget_outlines(run)
    new = new_run_stopped_early(simclock, rig, run)
    assert new.summary["copies"] == 1 and "Saved on two hosts" not in new.said
    assert len(os.listdir(rig.data(0) / "runs")) == 2
    assert rig.resume(new.dir).wait().summary["copies"] == 2


def test_a_new_run_is_never_shown_as_failed_while_it_lives(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, talkers())
    restart_without_logs(rig, run)
    forget_outlines(run)
    new, seen = rig.resume(run.dir, as_new_run=True, host_timeout="2s"), set()
    while new.status is None:
        seen.add(json.loads((run.dir / "summary.json").read_text())["status"])
        time.sleep(0.001)
    assert new.wait().summary["status"] == "completed" and seen <= {"running", "completed"}


def test_a_file_that_only_the_lost_log_knew_of_keeps_its_version(simclock, make_rig, shared):
    rig, scenario = make_rig(2), talkers()
    scenario["guests"]["g0"]["run"] = ["sh", "-c", f"read word <{shared}/data; sleep 2; echo $word; sleep 9"]
    with simclock.held_at(1):
        run = killed_at_the_gate(rig, scenario)
    restart_without_logs(rig, run)
    (shared / "data").write_text("other\n")
    assert f"{shared}/data" in rig.resume(run.dir, as_new_run=True, host_timeout="5s").wait(1).summary["reason"]
    (shared / "data").write_text("sound\n")
    assert rig.resume(run.dir).wait().stdout("g0") == "sound\n"


@pytest.mark.parametrize("lost", ["logs", "pieces", "pieces' bytes"])
def test_a_try_at_a_new_run_that_fails_leaves_nothing_on_the_hosts(simclock, make_rig, lost):
    rig = make_rig(2)
    run = stopped_at_a_checkpoint(rig, spread(cpu="measured"))
    forget_outlines(run)
    for file in logs_on(rig, run) if lost == "logs" else pieces_on(rig, rig.hosts, run):
        zero(file, 0, file.stat().st_size) if lost == "pieces' bytes" else file.unlink()
    for host in rig.hosts:
        shutil.rmtree(folder_of(rig, host, run) / "parity")
        rig.start_agent(host)
    failed = rig.resume(run.dir, as_new_run=True, host_timeout="1s").wait(1)
    assert "both copies of" in failed.summary["reason"] and "can be removed" not in failed.said
    for host in rig.hosts:
        assert os.listdir(rig.data(host) / "runs") == [run.summary["run"]]


def test_a_collect_that_cannot_count_the_copies_does_not_bring_back_the_second(simclock, make_rig):
    rig = make_rig(2)
    run = rig.start(talkers(1)).wait()
    for log in folder_of(rig, 1, run).glob("records/*-host*.log"):
        log.unlink()
    rig.fill_disk(1)
    assert rig.collect(run.dir).wait().summary["copies"] == 1
    rig.kill_agent(1)
    assert rig.collect(run.dir).wait().summary["copies"] == 1


def test_a_collect_that_finds_no_copy_of_a_log_does_not_claim_two(simclock, make_rig):
    rig = make_rig(2)
    run = rig.start(talkers(1)).wait()
    for log in logs_on(rig, run):
        log.unlink()
    rig.kill_agent(1)
    assert rig.collect(run.dir).wait(1).summary["copies"] == 1


def test_a_resume_that_ends_before_its_refill_does_not_claim_two_copies(simclock, make_rig):
    rig = make_rig(2)
    run = stopped_at_a_checkpoint(rig, spread(cpu="measured"))
    for file in logs_on(rig, run) + pieces_on(rig, rig.hosts, run):
        file.unlink()
    for host in rig.hosts:
        rig.start_agent(host)
    failed = rig.resume(run.dir, host_timeout="1s").wait(1)
    assert failed.summary["copies"] == 1 and "Saved on two hosts" not in failed.said


def test_local_hosts_are_called_one_machine(simclock):
    run = simclock.run(talkers(1), hosts=2)
    assert (run.summary["copies"], run.summary["machines_with_copies"]) == (2, 1)
    assert "Saved on two hosts until 1 s" in run.said and "Both copies are on one machine" in run.said


@pytest.mark.parametrize("machines", [1, 2])
def test_the_machines_that_have_the_copies_are_counted(simclock, make_rig, machines):
    rig = make_rig(2)
    if machines == 2:
        rig.kill_agent(1)
        rig.start_agent(1, ["unshare", "--uts", "sh", "-c", 'hostname another && exec "$@"', "sh"])
    run = rig.start(talkers(1)).wait()
    for each in run, rig.collect(simclock.fresh_path("results"), run=run.summary["run"]).wait():
        assert (each.summary["copies"], each.summary["machines_with_copies"]) == (2, machines)
    assert ("on one machine" in run.said) == (machines == 1)
