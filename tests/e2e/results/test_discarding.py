"""`discard` removes all of what it is given and nothing else, and says truly what would be lost."""

import json
import shutil
import signal
import subprocess

import pytest

from support.harness import SIMCLOCK, Run, live_glob, wait_for
from support.late_faults import EVENTS, scenario_with
from support.local_cluster import start_cluster
from support.rig import DESKS, PORT

WRITER = {"duration": "9s", "guests": {"db": {"run": "sh -c 'seq 9000 > data; echo done; sleep 3'"}}}
THREE = {**WRITER, "guests": {"db": {**WRITER["guests"]["db"], "count": 3}}}
DATA = "".join(f"{number}\n" for number in range(1, 9001))


def interrupted(simclock, **options):
    with simclock.held_at(1):
        run = simclock.start(WRITER, **options)
        lines = lambda: [text for file in live_glob(run.dir, "**/progress.jsonl") for text in file.read_text().split()]
        wait_for(lambda: any('"virtual_ns":1000000000' in line for line in lines()), "the gate")
        run.process.send_signal(signal.SIGINT)
        run.process.wait()
    return run


def test_a_study_takes_no_other_run_with_it(simclock, tmp_path):
    study = simclock.run(WRITER, seeds="1..4", cores=1).dir
    shutil.copytree(study / "seed-1", study / "backup")
    (study / "seed-2").rename(study / "seed-2.set-aside-1")
    shutil.rmtree(study / "seed-3")
    shutil.rmtree(study / "seed-4")
    simclock.run(WRITER).dir.rename(study / "seed-3")
    interrupted(simclock).dir.rename(study / "seed-4")
    simclock.run(WRITER, until="1s", save=study / "state")
    other = json.loads((study / "seed-3/summary.json").read_text())["run"]
    assert "has no run" in simclock("discard", study, run=other, yes=True, status=2).stderr
    assert simclock("discard", study, yes=True).stdout.count("is left alone") == 4
    assert sorted(each.parent.name for each in study.glob("*/agents")) == ["backup", "seed-3", "seed-4", "state"]


def test_a_study_s_unfinished_run_goes_only_if_it_shows_whose_it_is(simclock, tmp_path):
    study = interrupted(simclock, seeds="1").dir
    setup = study / "seed-1/records/replay"
    setup.rename(tmp_path / "setup")
    assert "may not be the study's" in simclock("discard", study, yes=True, status=1).stderr
    assert (study / "seed-1/agents").exists()
    (tmp_path / "setup").rename(setup)
    simclock("discard", study, yes=True)
    assert not (study / "seed-1/agents").exists()


def spoil_first_segment(run):
    with min(run.dir.glob("records/*.tape")).open("r+b") as tape:
        tape.seek(40)
        tape.write(b"rot" * 8)


HARMS = {
    "files": lambda run: shutil.rmtree(run.files("db")),
    "changed": lambda run: (run.files("db") / "data").write_text(DATA.replace("1", "2")),
    "output": lambda run: (run.dir / "guests/db/stdout").unlink(),
    "records": spoil_first_segment,
}


@pytest.mark.parametrize("harm", HARMS)
def test_the_hosts_copies_are_called_spares_only_if_the_folder_is_whole(simclock, harm):
    def statement():
        return subprocess.run([SIMCLOCK, "discard", run.dir], input="n\n", text=True, capture_output=True).stdout

    run = simclock.run(WRITER)
    assert "only" not in statement().split(" would lose ")[1]
    HARMS[harm](run)
    assert "only sound" in statement().split(" would lose ")[1]


def test_hosts_data_that_was_restored_serves_again(simclock, tmp_path):
    run = simclock.run(WRITER, hosts=2)
    shutil.copytree(run.dir / "agents", tmp_path / "backup")
    simclock("discard", run.dir, yes=True)
    assert "`simclock discard` has removed" in simclock("files", run.dir, "db", "data", out="out", status=1).stderr
    (tmp_path / "backup").rename(run.dir / "agents")
    simclock("files", run.dir, "db", "data", out="out")
    assert (tmp_path / "out/data").read_text() == DATA
    simclock("collect", run.dir)
    assert run.summary["copies"] == 2 and "discarded" not in run.summary


def test_a_study_leaves_no_warm_up_on_its_hosts(simclock, tmp_path):
    cluster = start_cluster(simclock, tmp_path, 2)
    study = simclock.run(scenario_with(simclock, EVENTS["kill"]), vary="fault_seed=1..3", jobs=1, cluster=cluster)
    assert "share their" in study.said
    simclock("discard", study.dir, yes=True)
    assert live_glob(tmp_path, "data?/runs/*") == []


def test_a_warm_up_on_a_host_that_was_away_is_discarded_with_the_study(simclock, make_rig):
    rig = make_rig(3)
    with simclock.held_at(1.5):
        study = rig.start(
            scenario_with(simclock, EVENTS["kill"]), vary="fault_seed=1..2", jobs=1, placement=None, host_timeout="1s"
        )
        wait_for(lambda: live_glob(study.dir, "fault_seed*/progress.jsonl"), "the warm-up to end")
        rig.kill_agent(2)
    study.wait()
    rig.start_agent(2)
    rig.command("discard", study.dir, study.dir, cluster=None, yes=True).wait()
    assert not any(live_glob(rig.data(host), "runs/*") for host in rig.hosts)


def test_a_moved_study_keeps_its_hosts_though_another_has_taken_its_place(simclock, tmp_path):
    for name in ["first", "second"]:
        (tmp_path / name).mkdir()
        simclock.run(WRITER, out=tmp_path / "study", seeds="1", cluster=start_cluster(simclock, tmp_path / name, 2))
        if name == "first":
            (tmp_path / "study").rename(tmp_path / "old")
    simclock("files", "old/seed-1", "db", "data", out="out")
    simclock("discard", "old", yes=True)
    assert [len(live_glob(tmp_path / name, "data?/runs/*")) for name in ["first", "second"]] == [0, 2]


def test_stop_finds_the_hosts_of_a_moved_studys_run(simclock, tmp_path):
    simclock.run(WRITER, out=tmp_path / "study", seeds="1", cluster=start_cluster(simclock, tmp_path, 2))
    (tmp_path / "study").rename(tmp_path / "old")
    assert "not started with --detach" in simclock("stop", "old/seed-1", status=2).stderr
    assert "no longer running" in simclock("hosts", "old/seed-1", "drain", "host1", status=1).stderr


def run_that_drains(rig, simclock, drained):
    def change(*words):
        Run(simclock, simclock.fresh_path("change"), ["hosts", run.dir, *words], rig._inside(DESKS[0])).wait()

    rig.file = rig.cluster_file([0, 1, 2])
    with simclock.held_at(1):
        run = rig.start(THREE, host_timeout="1h")
        wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in run.progress), "the gate")
        change("add", f"{rig.address(3)}:{PORT}")
        change("drain", f"host{drained}")
    return run.wait()


@pytest.mark.parametrize("drained", [1, 3])
def test_a_drained_host_is_named_while_it_is_away_and_cleared_once_it_is_back(make_rig, simclock, drained):
    rig = make_rig(4)
    run = run_that_drains(rig, simclock, drained)
    rig.kill_agent(drained)
    assert rig.address(drained) in rig.command("discard", run.dir, run.dir, yes=True).wait(1).said
    rig.start_agent(drained)
    rig.command("discard", run.dir, run.dir, yes=True).wait()
    assert not any(live_glob(rig.data(host), "runs/*") for host in rig.hosts)


def test_a_host_that_missed_the_stop_and_the_first_try_is_cleared_by_the_second(make_rig, simclock):
    rig = make_rig(3)
    with simclock.held_at(1):
        run = rig.start(THREE, detach=True, host_timeout="1s").wait()
        wait_for(lambda: rig.workers(2), "a worker on host2")
        rig.kill_agent(2)
        rig.command("stop", run.dir, run.dir).wait()
    assert "host2" in rig.command("discard", run.dir, run.dir, yes=True).wait(1).said
    rig.start_agent(2)
    rig.command("discard", run.dir, run.dir, yes=True).wait()
    assert not live_glob(rig.data(2), "runs/*")


def test_a_file_that_leaves_out_a_member_that_is_gone_for_good_finishes_the_job(make_rig):
    rig = make_rig(3)
    shorter = rig.cluster_file([0, 1])
    rig.file = rig.cluster_file([0, 1, 2])
    run = rig.start(THREE).wait()
    rig.kill_agent(2)
    assert rig.address(2) in rig.command("discard", run.dir, run.dir, cluster=shorter, yes=True).wait().said
    assert [host["name"] for host in run.hosts] == ["host0", "host1", "host2"]
    assert rig.address(2) in rig.command("discard", run.dir, run.dir, cluster=None, yes=True).wait(1).said
    rig.start_agent(2)
    rig.command("discard", run.dir, run.dir, cluster=shorter, yes=True).wait()
    assert not any(live_glob(rig.data(host), "runs/*") for host in rig.hosts)


def test_an_added_host_that_was_drained_and_is_gone_for_good_can_be_given_up(make_rig, simclock):
    rig = make_rig(4)
    run = run_that_drains(rig, simclock, 3)
    rig.kill_agent(3)
    for cluster, status in [(rig.file, 1), (None, 1), (rig.file, 0)]:
        assert rig.address(3) in rig.command("discard", run.dir, run.dir, cluster=cluster, yes=True).wait(status).said


def test_an_added_member_that_is_gone_for_good_can_be_given_up(make_rig, simclock):
    rig = make_rig(4)
    other = rig.cluster_file([0, 2])
    run = run_that_drains(rig, simclock, 1)
    rig.kill_agent(3)
    for cluster, status in [(other, 1), (None, 1), (rig.file, 1), (other, 0)]:
        assert rig.address(3) in rig.command("discard", run.dir, run.dir, cluster=cluster, yes=True).wait(status).said


def test_a_run_in_doubt_no_longer_fails_its_study_once_it_is_discarded(simclock):
    study = interrupted(simclock, seeds="1").dir
    (study / "seed-1/records/replay").unlink()
    simclock("discard", study, yes=True, status=1)
    simclock("discard", study / "seed-1", yes=True)
    simclock("discard", study, yes=True)


def test_the_run_that_a_new_one_went_on_from_goes_with_it(simclock, tmp_path):
    run = interrupted(simclock, cluster=start_cluster(simclock, tmp_path, 2))
    simclock("resume", run.dir, as_new_run=True)
    simclock("discard", run.dir, yes=True)
    assert live_glob(tmp_path, "data?/runs/*") == []


@pytest.mark.parametrize("until, reason", [(2, "later records"), (None, "has ended")])
def test_the_run_that_a_new_one_went_on_from_stays_if_it_has_gone_further(simclock, tmp_path, until, reason):
    run = interrupted(simclock, cluster=start_cluster(simclock, tmp_path, 2))
    old, copy = run.summary["run"], shutil.copytree(run.dir, tmp_path / "copy")
    simclock("resume", run.dir, as_new_run=True)
    if until:
        with simclock.held_at(until):
            resumed = Run(simclock, copy, ["resume", copy])
            wait_for(lambda: any(line["saved_until_ns"] == until * 1e9 for line in resumed.progress), "the gate")
            resumed.process.send_signal(signal.SIGINT)
            resumed.process.wait()
    else:
        simclock("resume", copy)
    assert reason in simclock("discard", run.dir, yes=True).stdout
    assert [folder.name for folder in live_glob(tmp_path, "data?/runs/*")] == [old, old]
    simclock("resume", copy)


def test_a_new_run_that_was_tried_in_a_copy_leaves_the_original(simclock, tmp_path):
    run = interrupted(simclock, cluster=start_cluster(simclock, tmp_path, 2))
    copy = shutil.copytree(run.dir, tmp_path / "copy")
    simclock("resume", copy, as_new_run=True)
    assert "another folder" in simclock("discard", copy, yes=True).stdout.splitlines()[-2]
    simclock("resume", run.dir)


def test_a_second_discard_without_a_folder_calls_a_host_that_only_the_ledger_named(make_rig, simclock):
    rig = make_rig(4)
    run = run_that_drains(rig, simclock, 1)
    none = simclock.fresh_path("none")
    rig.kill_agent(3)
    rig.command("discard", none, none, run=run.summary["run"], yes=True).wait(1)
    rig.start_agent(3)
    rig.command("discard", none, none, run=run.summary["run"], yes=True).wait()
    assert not any(live_glob(rig.data(host), "runs/*") for host in rig.hosts)
