"""A disk that fills while the others have room."""

import json
import re
import subprocess

import pytest

from support.harness import PROGRAMS, wait_for
from support.recovering import until
from support.lost_copies import stopped_at_a_checkpoint
from support.tickers import TICKERS, check_result, checkpointed


def test_guests_are_parted_before_they_fill_a_disk_though_no_checkpoint_is_due(simclock, make_rig):
    subprocess.run(["gcc", "-O2", PROGRAMS / "hoarder.c", "-o", simclock.folder / "hoarder"], check=True)
    # Only the first two have files, and they share a host.
    guests = {
        "count": 8,
        "run": "./hoarder 0 {{30 * ((9 - index) / 8)}} 0",
        "cpu": "free",
        "access": {"latency": "5ms"},
    }
    rig = make_rig(4)
    for host in rig.hosts:
        rig.resize_disk(host, "200m")
    with simclock.held_at(1):
        run = rig.start({"duration": "20s", "guests": {"g": guests}}, checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: "leaves the fullest disk more room" in run.said, "a move")
    assert not run.wait().summary["recoveries"]


def test_collect_onto_a_full_disk_says_that_it_failed_and_can_be_given_again(make_rig):
    rig = make_rig(3)
    cluster = rig.cluster_file([0, 1])
    run = rig.start({"duration": "1s", "guests": {"g": {"run": "head -c 8M /dev/urandom"}}}, cluster=cluster).wait()
    out = rig.data(2).parent / "collected"
    rig.resize_disk(2, "4m")
    summary = rig.collect(out, run=run.summary["run"], cluster=cluster).wait(1).summary
    assert summary["status"] == "failed" and "No space left" in summary["reason"]
    rig.free_disk(2)
    again = rig.collect(out, cluster=cluster).wait()
    assert again.digest == run.digest and again.summary["status"] == "completed"
    assert "No space left" not in str(again.summary)


def test_guests_are_parted_if_no_other_disk_could_take_all_of_their_final_files(make_rig):
    rig = make_rig(3)
    for host, size in enumerate(["200m", "60m", "60m"]):
        rig.resize_disk(host, size)
    guests = {"count": 6, "run": "sh -c 'head -c 9500K /dev/urandom >data'", "keep": "none"}
    run = rig.start({"duration": "60s", "guests": {"g": guests}}, placement="auto", host_timeout="1h")
    assert run.wait().summary["copies"] == 2 and "lost host" not in run.said


def test_records_that_are_repeated_take_no_further_room(simclock, make_rig):
    rig = make_rig(2)
    for host in rig.hosts:
        rig.resize_disk(host, "60m")
    scenario = {"duration": "9s", "guests": {"g": {"run": "sh -c 'head -c 32M /dev/urandom; sleep 5'", "cpu": "free"}}}
    with simclock.held_at(2):
        run = rig.start(scenario, checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: any(line["saved_until_ns"] == 2e9 for line in run.progress), "the gate")
        run.process.kill()
        run.process.wait()
    resumed = rig.resume(run.dir).wait()
    plain = simclock.run(scenario)
    collected = rig.collect(simclock.fresh_path("collected"), run=resumed.summary["run"]).wait()
    for each in resumed, collected:
        assert each.digest == plain.digest
        assert (each.dir / "guests/g/stdout").read_bytes() == (plain.dir / "guests/g/stdout").read_bytes()
        each.verify()


@pytest.mark.parametrize("ending", ["sleep 4", "true"], ids=["goes on", "ends"])
def test_an_abridged_repeat_keeps_what_follows_an_idle_time_across_its_end(simclock, ending):
    script = f"head -c 12M /dev/urandom >&2; sleep 3; echo awake; {ending}"
    scenario = {"duration": "9s", "guests": {"g": {"run": ["sh", "-c", script], "cpu": "free"}}}
    with simclock.held_at(2):
        run = simclock.start(scenario, hosts=2, cores=1, disk="50MB", checkpoint_every="1h", host_timeout="1h")
        until(run, lambda line: line["saved_until_ns"] == 2e9).process.kill()
        run.wait(status=None)
    resumed = simclock.start_resume(run.dir).wait()
    assert json.loads((run.dir / "records/manifest.json").read_text())["tapes"][-1]["abridged_until_ns"] == 2e9
    assert resumed.stdout("g") == "awake\n" and resumed.digest == simclock.run(scenario).digest
    resumed.verify()


def test_a_lost_hosts_records_are_not_logged_again_on_full_disks(simclock, make_rig):
    rig = make_rig(3)
    script = "head -c 12M /dev/urandom; for n in $(seq 30); do ping -c 1 g{{(index + 1) % count}}; sleep 0.1; done"
    guests = {"count": 3, "run": ["sh", "-c", script], "cpu": "free", "access": {"latency": "40ms"}}
    scenario = {"duration": "9s", "guests": {"g": guests}}
    with simclock.held_at(2):
        run = rig.start(scenario, checkpoint_every="1h", host_timeout="1h")
        wait_for(lambda: any(line["saved_until_ns"] >= 1.5e9 for line in run.progress), "the gate")
        rig.pause(2)
        for host in 0, 1:
            rig.resize_disk(host, "56m")
        rig.kill_agent(2)
    plain = simclock.run(scenario)
    assert not re.search("would fill|no room", str(run.wait().summary["recoveries"])) and run.summary["copies"] == 2
    assert run.digest == plain.digest and run.trace() == plain.trace() and len(plain.trace()) > 100
    run.verify()


def test_full_disks_are_not_said_to_have_lost_the_run(simclock, make_rig):
    rig = make_rig(5)
    run = stopped_at_a_checkpoint(rig, TICKERS)
    for host in rig.hosts:
        rig.fill_disk(host)
        rig.start_agent(host)
    refused = rig.resume(run.dir, host_timeout="1s").wait(1)
    assert "free space" in refused.said and "--as-new-run" not in refused.said and "has this run's" not in refused.said

    # A majority, but without either copy of one piece of the checkpoint. A log would come back from the folder.
    piece = "runs/*/checkpoints/*-0000000002000000000/network-0"
    holders = [host for host in rig.hosts if list(rig.data(host).glob(piece))]
    assert len(holders) == 2
    for host in set(rig.hosts) - set(holders):
        rig.free_disk(host)
    refused = rig.resume(run.dir, host_timeout="1s").wait(1)
    assert "free space" in refused.said and "out of reach" in refused.said

    rig.mend()
    check_result(simclock, rig.resume(run.dir))


def filled_by_another_program(rig, host):
    """Returns the file that takes the room."""
    hog = rig.data(host).parent / "hog"
    subprocess.run(["dd", "if=/dev/zero", f"of={hog}", "bs=1M"], capture_output=True)
    return hog


def talkative(memory):
    script = f"""if True:
        import os, time
        held = os.urandom({memory} << 20)
        for mebibytes in 40, 3:
            for _ in range(mebibytes):
                os.write(1, os.urandom(1 << 20))
            time.sleep(6)"""
    return {"duration": "20s", "guests": {"g": {"run": ["/usr/bin/python3", "-c", script], "cpu": "free"}}}


def test_a_detached_run_waits_while_another_program_fills_disks_that_it_has_much_of(simclock, make_rig):
    rig = make_rig(3)
    for host in rig.hosts:
        rig.resize_disk(host, "150m")
    with simclock.held_at(5):
        started = rig.start(talkative(0), detach=True, checkpoint_every="1h", host_timeout="20s").wait()
        attached = until(rig.command("attach", started.dir, started.dir), lambda line: line["saved_until_ns"] == 5e9)
        hogs = [filled_by_another_program(rig, host) for host in (0, 1)]
    wait_for(lambda: attached.status is not None or "waiting for hosts" in attached.said, "the run to wait")
    for hog in hogs:
        hog.unlink()
    assert attached.wait().digest == simclock.run(talkative(0)).digest


def test_a_disk_that_another_program_fills_is_not_worth_the_checkpoint(simclock, make_rig):
    rig = make_rig(2)
    for host in rig.hosts:
        rig.resize_disk(host, "200m")
    with simclock.held_at(5):
        run = rig.start(talkative(30), checkpoint_every="300ms", host_timeout="1h")
        until(run, lambda line: line["checkpoint_ns"] == 5e9)
        filled_by_another_program(rig, 1)
    assert run.wait().digest == simclock.run(talkative(30)).digest
    assert min(recovery["resumed_from_ns"] for recovery in run.summary["recoveries"]) >= 5e9


def test_an_empty_host_beside_full_ones_brings_no_advice_to_start_again(simclock, make_rig):
    rig = make_rig(3)
    with checkpointed(rig, cluster=rig.cluster_file([0, 1])) as run:
        run.process.kill()
        run.wait(status=None)
    for host in (0, 1):
        rig.kill_agent(host)
        rig.fill_disk(host)
        rig.start_agent(host)
    refused = rig.resume(run.dir, host_timeout="1s").wait(1)
    assert "free space" in refused.said and "`simclock resume` can go on" in refused.said
    assert "--as-new-run" not in refused.said

    rig.mend()
    check_result(simclock, rig.resume(run.dir))
