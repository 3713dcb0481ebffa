"""A run has one history, with two copies of all of it. Where disks make that untrue, the commands say so."""

import json
import mmap
import os
import shutil
import signal

import pytest

from support.disk_faults import DiskFault
from support.harness import BUILD, Run, children_of, live_glob, wait_for
from support.recovering import BUSY, OFTEN, checkpointed, until
from support.rig import DESKS

COUNTER = "sh -c 'n=0; while sleep 0.01; do echo $((n += 1)); done'"
ENDLESS = "1000h"


def counting(cpu):
    return {"duration": ENDLESS, "guests": {"counter": {"run": COUNTER, "cpu": cpu}, "idle": {"run": "sleep 1000h"}}}


def saves_more(run, times=3):
    for _ in range(times):
        saved = wait_for(lambda: run.progress, "progress")[-1]["saved_until_ns"]
        until(run, lambda line: line["saved_until_ns"] > saved)
    return run


def interrupted(run):
    run.process.send_signal(signal.SIGINT)
    return run.wait(status=1)


def counts_without_a_jump(run):
    counts = list(map(int, run.stdout("counter").split()))
    return counts == list(range(1, len(counts) + 1))


def with_a_backup(simclock, cpu):
    """Returns a run that has been interrupted twice, and a copy of its folder from the first time."""
    run = interrupted(checkpointed(simclock.start(counting(cpu), hosts=3, cores=1, **OFTEN)))
    backup = shutil.copytree(run.dir, simclock.fresh_path("backup"))
    return interrupted(saves_more(simclock.start_resume(run.dir))), backup


def take_disks(folder, source, hosts):
    for host in hosts:
        shutil.rmtree(folder / f"agents/host{host}")
        shutil.copytree(source / f"agents/host{host}", folder / f"agents/host{host}")


@pytest.mark.parametrize("as_new_run", [None, True])
def test_a_measured_run_is_not_resumed_from_disks_that_are_behind_its_results(simclock, as_new_run):
    run, backup = with_a_backup(simclock, "measured")
    before, disks = (run.digest, run.stdout("counter")), shutil.copytree(run.dir, simclock.fresh_path("disks"))
    take_disks(run.dir, backup, [0, 1, 2])
    assert "two histories" in simclock.start_resume(run.dir, as_new_run=as_new_run).wait(status=1).said
    assert "two histories" in simclock("collect", run.dir, status=1).stderr
    assert (run.digest, run.stdout("counter")) == before
    run.verify()
    elsewhere = shutil.copytree(backup / "agents", simclock.fresh_path("elsewhere") / "agents").parent
    other = simclock.start_resume(elsewhere, run=run.summary["run"], as_new_run=True)
    assert counts_without_a_jump(interrupted(saves_more(other)))
    take_disks(run.dir, disks, [0, 1, 2])
    assert counts_without_a_jump(interrupted(saves_more(simclock.start_resume(run.dir, as_new_run=as_new_run))))
    run.verify()


@pytest.mark.parametrize("command", ["resume", "collect"])
def test_a_command_that_finds_the_disks_behind_the_results_claims_no_second_copy(simclock, command):
    run, backup = with_a_backup(simclock, "measured")
    disks = shutil.copytree(run.dir, simclock.fresh_path("disks"))
    take_disks(run.dir, backup, [0, 1, 2])
    assert run.summary["copies"] == 2
    failed = simclock(command, run.dir, status=1)
    assert "two histories" in failed.stderr and "Saved on two hosts" not in failed.stdout + failed.stderr
    assert run.summary["copies"] == 1
    take_disks(run.dir, disks, [0, 1, 2])
    assert interrupted(saves_more(simclock.start_resume(run.dir))).summary["copies"] == 2


def test_disks_that_were_rolled_back_take_nothing_from_what_the_folder_knows_was_saved(simclock):
    run, backup = with_a_backup(simclock, "free")
    take_disks(run.dir, backup, [0, 1, 2])
    saved = run.summary["saved_until_ns"]
    # As its coordinator leaves it, if that dies between showing records and saying so.
    (run.dir / "summary.json").write_text(json.dumps({**run.summary, "saved_until_ns": 0}))
    (run.dir / "progress.jsonl").write_text("")
    with simclock.held_at(json.loads((backup / "summary.json").read_text())["virtual_seconds"]):
        resumed = until(simclock.start_resume(run.dir), lambda line: line["activity"] == "running")
        resumed.process.kill()
        resumed.wait(status=None)
    assert max(line["saved_until_ns"] for line in run.progress) == saved


def test_a_run_that_repeats_says_that_disks_were_rolled_back_and_goes_on(simclock):
    run, backup = with_a_backup(simclock, "free")
    take_disks(run.dir, backup, [0, 1, 2])
    assert "rolled back" in simclock("collect", run.dir, status=1).stderr
    run = interrupted(saves_more(simclock.start_resume(run.dir)))
    assert any("records them again" in warning for warning in run.warnings)
    assert counts_without_a_jump(run)
    run.verify()


def test_a_host_from_another_history_is_named(simclock):
    run, backup = with_a_backup(simclock, "measured")
    other = interrupted(saves_more(simclock.start_resume(backup)))
    take_disks(run.dir, other.dir, [2])
    assert "two histories" in simclock.start_resume(run.dir).wait(status=1).said
    assert "two histories" in simclock("collect", run.dir, status=1).stderr
    shown = run.stdout("counter")
    interrupted(saves_more(simclock.start_resume(run.dir, as_new_run=True)))
    assert run.stdout("counter").startswith(shown) and counts_without_a_jump(run)
    run.verify()


def test_a_history_that_was_set_aside_is_collected_as_the_manual_says(simclock):
    shorter, backup = with_a_backup(simclock, "modelled")
    saved = shorter.summary["saved_until_ns"]
    interrupted(until(simclock.start_resume(backup), lambda line: line["saved_until_ns"] > saved))
    folder = simclock.fresh_path("results")
    for host in 1, 2:
        take_disks(backup, shorter.dir, [host])
        assert "two histories" in interrupted(saves_more(simclock.start_resume(backup))).said
        [aside] = backup.glob(f"agents/host{host}/runs/*/set-aside/*")
        shutil.copytree(aside, folder / f"agents/host{host}/runs/other")
    simclock("collect", folder, run="other")
    assert json.loads((folder / "summary.json").read_text())["saved_until_ns"] == saved
    assert shorter.digest in simclock("verify", folder).stdout


def test_two_measured_runs_under_one_id_stop_once_their_partition_heals(make_rig):
    rig = make_rig(3)
    first = interrupted(checkpointed(rig.start(counting("measured"), **OFTEN)))
    backup = rig.tool.fresh_path("backup")
    for host in (1, 2):
        rig.kill_agent(host)
    shutil.copytree(rig.data(1), backup, ignore=shutil.ignore_patterns("scratch"))
    rig.start_agent(1)
    first = saves_more(rig.resume(first.dir))
    rig.kill_agent(1)
    shutil.rmtree(rig.data(1), ignore_errors=True)
    shutil.copytree(backup, rig.data(1), dirs_exist_ok=True)
    rig.split([0, DESKS[0]], [1, 2, DESKS[1]])
    for host in (1, 2):
        rig.start_agent(host)
    second = saves_more(rig.resume(rig.tool.fresh_path("second"), run=first.summary["run"], desk=DESKS[1]))
    rig.heal()
    for run in (first, second):
        assert "two histories" in run.wait(status=1).said and counts_without_a_jump(run)
        run.verify()


def test_guests_that_hear_from_a_measured_one_may_repeat_differently(simclock):
    """Each recovery compares them with what was recorded before it, and some of that is of an abandoned history."""
    timed = {"run": "ping -i 0.03 hearer", "cpu": "measured"}
    guests = {"timed": timed, "hearer": {"run": "ping -i 0.02 timed"}, **counting("free")["guests"]}
    run = simclock.start({"duration": ENDLESS, "guests": guests}, hosts=3, cores=1, checkpoint_every="300ms")
    for _ in range(3):
        reached = saves_more(run, times=1).progress[-1]["virtual_ns"]
        until(run, lambda line: line["virtual_ns"] > reached)
        os.kill(next(pid for host in run.hosts for pid in children_of(host["pid"])), signal.SIGKILL)
        saves_more(run, times=1).process.kill()
        run = simclock.start_resume(run.wait(status=None).dir)
    assert counts_without_a_jump(interrupted(saves_more(run, times=1)))
    run.verify()


def test_a_new_id_that_cannot_go_on_leaves_the_folder_to_the_old_one(simclock):
    run = interrupted(checkpointed(simclock.start(counting("measured"), hosts=3, cores=1, **OFTEN)))
    old_id, disks = run.summary["run"], shutil.copytree(run.dir, simclock.fresh_path("disks"))
    for piece in run.dir.glob("agents/*/runs/*/**/checkpoints/*/pack*"):
        piece.write_bytes(bytes(piece.stat().st_size))
    assert "both copies" in simclock.start_resume(run.dir, as_new_run=True).wait(status=1).said
    assert run.summary["run"] == old_id
    take_disks(run.dir, disks, [0, 1, 2])
    assert counts_without_a_jump(interrupted(saves_more(simclock.start_resume(run.dir))))
    assert run.summary["run"] == old_id


def stopped_before_its_first_ledger(rig, scenario, ready=lambda: True):
    faults = [DiskFault(rig.tool).restart_agent(rig, host).begin("open", "*/ledger.*") for host in rig.hosts]
    run = rig.start(scenario, host_timeout="1h")
    wait_for(lambda: all(fault.has_struck for fault in faults) and ready() and run.summary, "the first commit")
    run.process.kill()
    for host in rig.hosts:
        rig.kill_agent(host)
    return run.wait(None)


def test_a_run_that_is_stopped_between_its_first_spare_ledger_and_its_vote_is_resumed(simclock, make_rig):
    rig = make_rig(2)
    scenario = {"duration": "1s", "guests": {"a": {"run": "echo hello"}}}

    def has_recorded():
        return any(log.stat().st_size for host in rig.hosts for log in live_glob(rig.data(host), "runs/*/records/*"))

    run = stopped_before_its_first_ledger(rig, scenario, has_recorded)
    for host in rig.hosts:
        # It is not synced, so a power cut may leave just its name.
        (rig.data(host) / "runs" / run.summary["run"] / "ledger").touch()
        rig.start_agent(host)
    assert rig.resume(run.dir).wait().digest == simclock.run(scenario).digest


def test_a_run_without_a_first_ledger_is_resumed_by_a_quorum(simclock, make_rig):
    rig = make_rig(3)
    scenario = {"duration": "1s", "guests": {"a": {"count": 3, "run": "echo hello"}}}
    first, whole = stopped_before_its_first_ledger(rig, scenario), simclock.run(scenario)
    rig.start_agent(1)
    assert "no majority" in rig.resume(rig.tool.fresh_path("new"), run=first.summary["run"]).wait(status=1).said
    rig.start_agent(2)
    assert rig.resume(rig.tool.fresh_path("new"), run=first.summary["run"]).wait().digest == whole.digest


@pytest.mark.parametrize("damage", ["removed", "unseen"])
def test_a_copy_of_an_earlier_epochs_log_is_made_again(simclock, damage):
    run = checkpointed(simclock.start(counting("free"), hosts=3, cores=1, host_timeout="1s", **OFTEN))
    logs = sorted(interrupted(run).dir.glob("agents/*/runs/*/records/000001-*.log"))
    with logs[0].open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        sound = mapped[:100]
        run = saves_more(simclock.start_resume(run.dir))
        if damage == "removed":
            logs[0].unlink()
        else:
            # Only the first write to a mapped page changes the file's times, and the agent finds nothing wrong then.
            mapped[99] ^= 0
            saves_more(run)
            mapped[99] ^= 1
    wait_for(lambda: "gone or damaged" in str(run.summary["recoveries"]), "the damage to be found")
    copies = saves_more(run).dir.glob(f"agents/*/runs/*/records/{logs[0].name}")
    assert sum(copy.read_bytes()[:100] == sound for copy in copies) >= 2


def test_collect_claims_no_copy_that_is_gone(simclock):
    run = simclock.run(BUSY, hosts=3, duration="1s")
    log = next(run.dir.glob("agents/*/runs/*/records/*.log"))
    log.unlink()
    # No host can take a new copy.
    for folder in run.dir.glob("agents/*/runs/*/records"):
        if not (folder / log.name).exists():
            (folder / log.name / "in-the-way").mkdir(parents=True)
    simclock("collect", run.dir)
    assert run.summary["copies"] == 1 and any("still has a copy" in warning for warning in run.warnings)


def run_noting_syncs(simclock, scenario):
    log, out = simclock.fresh_path("syncs"), simclock.fresh_path("above") / "between/results"
    noting = ["env", f"LD_PRELOAD={BUILD}/tests/checker/libsync_log.so", f"SYNC_LOG={log}", "SYNC_BROKEN=/nonexistent"]
    noting.append("SYNC_MICROSECONDS=0")
    words = ["run", simclock.scenario_file(scenario), "--hosts=2", "--cores=1", f"--out={out}"]
    run = Run(simclock, out, words, noting).wait()
    return run, dict(map(int, row.split()) for row in log.read_text().splitlines())


def test_all_results_and_the_way_to_them_are_synced(simclock):
    scenario = {"duration": "1s", "guests": {"a": {"run": "sh -c 'mkdir d; echo left | tee d/file'"}}}
    run, sizes = run_noting_syncs(simclock, scenario)
    kept = [*run.dir.glob("guests/**/*"), *run.dir.glob("records/*"), run.dir / "guests", run.dir, *run.dir.parents[:3]]
    assert [path for path in kept if path.is_file() and sizes.get(path.stat().st_ino, 0) != path.stat().st_size] == []
    assert [path for path in kept if path.is_dir() and any(path.iterdir()) and path.stat().st_ino not in sizes] == []
    assert json.loads((run.dir / "records/manifest.json").read_text())["complete"]


@pytest.mark.parametrize("hosts, strangers", [(2, [0]), (3, [2, 3])], ids=["wiped", "wiped and added"])
def test_hosts_that_were_not_there_at_the_start_do_not_begin_a_run_again(simclock, make_rig, hosts, strangers):
    rig = make_rig(4)
    scenario = {"duration": "1s", "guests": {"a": {"count": 3, "run": "echo hello"}}}
    first = rig.start(scenario, cluster=rig.cluster_file(range(hosts))).wait()
    words = {"run": first.summary["run"], "host_timeout": "1s"}
    for host in strangers[:1]:
        rig.kill_agent(host)
        shutil.rmtree(rig.data(host) / "runs" / words["run"])
        rig.start_agent(host)
    # This one leaves them the setup.
    with_one_voter = rig.cluster_file(sorted({1, *strangers}))
    assert "no majority" in rig.resume(simclock.fresh_path("new"), cluster=with_one_voter, **words).wait(1).said
    again = rig.resume(simclock.fresh_path("new"), cluster=rig.cluster_file(strangers), **words)
    assert "no majority" in again.wait(1).said
    simclock.expects_repairs = True
    assert rig.collect(simclock.fresh_path("new"), run=words["run"]).wait().digest == first.digest


def test_nor_do_first_hosts_that_have_lost_their_votes_and_have_no_logs(simclock, make_rig):
    rig = make_rig(5)
    first = rig.start({"duration": "1s", "guests": {"a": {"run": "echo hello"}}}).wait()
    run = first.summary["run"]
    without_logs = [host for host in rig.hosts if not list(rig.data(host).glob("runs/*/records/*"))]
    assert len(without_logs) == 3
    for host in without_logs:
        (rig.data(host) / "runs" / run / "vote").write_text("damaged")
    again = rig.resume(simclock.fresh_path("new"), cluster=rig.cluster_file(without_logs), run=run, host_timeout="1s")
    assert "no majority" in again.wait(1).said
    assert rig.collect(simclock.fresh_path("new"), run=run).wait().digest == first.digest


def test_a_run_that_too_few_hosts_had_joined_goes_on_as_a_new_one(simclock, make_rig):
    rig = make_rig(3)
    scenario = {"duration": "1s", "guests": {"a": {"run": "echo hello"}}}
    run = stopped_before_its_first_ledger(rig, scenario)
    for host in rig.hosts:
        if host > 0:
            shutil.rmtree(rig.data(host) / "runs" / run.summary["run"])
        rig.start_agent(host)
    assert "`resume --as-new-run` starts it again" in rig.resume(run.dir).wait(1).said
    assert rig.resume(run.dir, as_new_run=True).wait().digest == simclock.run(scenario).digest
