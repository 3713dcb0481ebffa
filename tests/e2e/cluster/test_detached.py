"""Runs that are left to their hosts."""

import contextlib
import shutil
import time

import pytest

from support.harness import PATIENCE, Run, bytes_in, wait_for
from support.open_bugs import on_the_way
from support.recovering import run_to, until
from support.rig import DESKS
from support.tickers import TICKERS, check_result


def detach(rig, scenario=TICKERS, host_timeout="2s"):
    started = rig.start(scenario, detach=True, checkpoint_every="100ms", host_timeout=host_timeout).wait()
    assert started.said.splitlines()[-1] == started.summary["run"]
    return started


def attach(rig, started):
    """From another machine, which has nothing but the id."""
    folder = rig.tool.fresh_path("attached")
    return rig.command("attach", folder, folder, desk=DESKS[1], run=started.summary["run"])


def await_checkpoint(run, seconds):
    wait_for(
        lambda: run.status is not None or any(line["checkpoint_ns"] == seconds * 1e9 for line in run.progress), "it"
    )
    assert run.status is None, run.said


def coordinators(rig, started):
    """The hosts that coordinate the run, or have done so."""
    return [host for host in rig.hosts if (rig.data(host) / "runs" / started.summary["run"] / "coordinator").exists()]


@contextlib.contextmanager
def halfway(rig, **options):
    """Holds a run at a checkpoint. Nobody is attached to it any more."""
    with rig.tool.held_at(2):
        watcher = attach(rig, detach(rig, **options))
        await_checkpoint(watcher, 2)
        watcher.process.kill()
        watcher.process.wait()
        yield watcher


def test_a_detached_run_needs_nothing_of_the_machine_that_began_it(simclock, make_rig):
    rig = make_rig(3)
    with simclock.held_at(2):
        started = detach(rig)
        rig.split([DESKS[0]], rig.hosts)
        assert "left to its hosts" in simclock("status", started.dir).stdout
        attached = attach(rig, started)
        await_checkpoint(attached, 2)
        output = attached.dir / "guests/a0/stdout"
        wait_for(lambda: output.exists() and output.read_text(), "output in mid-run")
        assert sum(host["guests"] for host in attached.hosts) == 4
    check_result(simclock, attached)
    assert attached.summary["status"] == "completed" and attached.summary["wall_seconds"] > 0
    wait_for(lambda: not coordinators(rig, started), "the coordinator's own folder to go")
    check_result(simclock, attach(rig, started))


@pytest.mark.parametrize("fault", ["killed", "paused", "cut off", "full disk", "wiped"])
def test_another_host_takes_over_from_a_lost_coordinator(simclock, make_rig, fault):
    rig = make_rig(4)
    with halfway(rig) as started:
        lost = started.summary["coordinator"]
        victim = next(host for host in rig.hosts if lost.startswith(rig.address(host)))
        if fault == "paused":
            rig.pause(victim)
        elif fault == "cut off":
            rig.split([victim], [host for host in rig.hosts if host != victim])
        elif fault == "full disk":
            rig.fill_disk(victim)
        else:
            rig.kill_agent(victim)
        if fault == "wiped":
            shutil.rmtree(rig.data(victim))
            rig.start_agent(victim)
        wait_for(lambda: set(coordinators(rig, started)) - {victim}, "a successor")
        attached = attach(rig, started)
        wait_for(lambda: attached.progress and attached.summary["coordinator"] not in ("", lost), "its name")
        if fault == "paused":
            rig.unpause(victim)
    check_result(simclock, attached)
    assert attached.summary["recoveries"][-1]["resumed_from_ns"] >= 2e9


def test_a_detached_run_goes_on_after_every_agent_has_restarted(simclock, make_rig):
    rig = make_rig(3)
    with halfway(rig) as started:
        for host in rig.hosts:
            rig.kill_agent(host)
    rig.mend()
    check_result(simclock, attach(rig, started))


@pytest.mark.parametrize("detaches_again", [False, True])
def test_a_stopped_run_stays_so_until_it_is_resumed(simclock, make_rig, detaches_again):
    rig = make_rig(4)
    with halfway(rig) as started:
        rig.kill_agent(2)
        assert "is interrupted" in rig.command("stop", started.dir, started.dir).wait().said
    rig.start_agent(2)  # It has missed the stop, and is next in line.
    rig.kill_agent(3)
    stopped = attach(rig, started).wait(status=1)
    assert stopped.summary["status"] == "interrupted" and stopped.summary["virtual_seconds"] <= 2
    stopped.verify()
    rig.start_agent(3)
    resumed = rig.resume(stopped.dir, detach=detaches_again or None).wait()
    check_result(simclock, attach(rig, started) if detaches_again else resumed)


def test_resume_takes_a_running_run_back_from_its_hosts(simclock, make_rig):
    rig = make_rig(3)
    with halfway(rig) as started:
        resumed = rig.resume(started.dir)
        wait_for(lambda: not resumed.summary["detached"], "the hosts to give it back")
    check_result(simclock, resumed)


def test_interrupting_attach_leaves_the_run_going(simclock, make_rig):
    rig = make_rig(3)
    with halfway(rig) as started:
        first = attach(rig, started)
        await_checkpoint(first, 2)
        first.process.terminate()
        assert "left to its hosts" in first.wait(status=1).said
    check_result(simclock, rig.command("attach", first.dir, first.dir))


def test_a_failure_of_the_run_is_told_and_not_tried_again(simclock, make_rig):
    rig = make_rig(3)
    failing = {"duration": "4s", "guests": {"a": {"run": ["sh", "-c", "sleep 3; exit 7"]}}}
    with simclock.held_at(2):
        started = detach(rig, failing)
    attached = attach(rig, started).wait(status=1)
    assert attached.summary["reason"] == simclock.run(failing, status=1).summary["reason"]


def test_what_cannot_be_detached_or_attached_is_refused(simclock, make_rig):
    assert "--detach needs --cluster" in simclock.run(TICKERS, detach=True, status=2).said
    rig = make_rig(3)
    assert "single run" in rig.start(TICKERS, detach=True, seeds="1..2").wait(status=2).said
    attended = rig.start(TICKERS).wait()
    assert "not started with --detach" in attach(rig, attended).wait(status=2).said
    folder = simclock.fresh_path("unknown")
    assert "no host that answers" in rig.command("attach", folder, folder, run="unknown").wait(status=2).said
    assert not folder.exists()
    assert "--cluster and --run" in simclock("stop", status=2).stderr


def test_a_coordinator_whose_host_is_drained_hands_over_without_a_recovery(simclock, make_rig):
    rig = make_rig(4)
    with halfway(rig, host_timeout="1h") as run:
        [first] = coordinators(rig, run)
        rig.agents[first].terminate()
        assert rig.agents[first].wait(120) == 0
    attached = attach(rig, run)
    check_result(simclock, attached)
    assert attached.summary["recoveries"] == []


TALK = "n=0; while sleep 0.01; do for i in {1..300}; do :; done; echo $((++n)); done"
TALKERS = {"duration": "1000h", "guests": {"g": {"count": 3, "run": ["bash", "-c", TALK]}}}


def start_free_on(rig, machine, run, folder=None):
    folder = folder or rig.tool.fresh_path(machine)
    named = [*rig._inside(DESKS[1]), "unshare", "--uts", "sh", "-c", f'hostname {machine} && exec "$@"', "sh"]
    return Run(rig.tool, folder, ["free", folder, "--cluster", rig.file, "--run", run], named)


def free_on(rig, machine, run, folder=None):
    return start_free_on(rig, machine, run, folder).wait()


def free_while_held(rig, machine, run, gate, folder=None):
    """`free` waits for a new checkpoint, so the clock is let on in small steps."""
    freeing = start_free_on(rig, machine, run.summary["run"], folder)
    while freeing.status is None:
        gate.move_to(gate.nanoseconds + 10**8)
        until(run, lambda line: line["checkpoint_ns"] >= gate.nanoseconds)
    return freeing.wait()


def test_a_run_from_a_saved_state_does_not_count_the_archives_of_the_run_that_saved_it(simclock, make_rig):
    rig = make_rig(3)
    scenario = {"duration": "200s", "guests": {"a": {"count": 2, "run": "sh -c 'date; sleep 199; date'"}}}
    with simclock.held_at(1) as gate:
        saving = run_to(rig.start(scenario, until="100s", save="state", checkpoint_every="100ms"), gate, 1)
        archive = free_while_held(rig, "one", saving, gate).dir
    saving.wait()
    shutil.rmtree(archive)
    with simclock.held_at(101) as gate:
        later = run_to(rig.start(scenario, checkpoint_every="100ms", **{"from": "state"}), gate, 101)
        assert "still keep all records" in free_while_held(rig, "two", later, gate).said
    assert "goes on from the saved state" in later.wait().said
    collected = rig.collect(simclock.fresh_path("new"), run=later.summary["run"]).wait()
    assert collected.digest == simclock.run(scenario).digest


def test_the_hosts_give_up_the_records_that_two_machines_keep(simclock, make_rig):
    rig = make_rig(3)

    def first_logs(run):
        return [log for host in rig.hosts for log in (rig.data(host) / "runs" / run / "records").glob("00000[1-3]-*")]

    started = detach(rig, TALKERS)
    run = started.summary["run"]
    wait_for(lambda: rig.collect(started.dir).wait(None).summary["saved_until_ns"] > 1e9, "some records")
    one = free_on(rig, "one", run)
    assert "still keep all records" in one.said and first_logs(run)
    assert "no longer keep the records before" in free_on(rig, "other", run).said
    wait_for(lambda: not first_logs(run), "the hosts to remove them")
    assert "use a copy of a folder that has them" in rig.collect(simclock.fresh_path("new"), run=run).wait(1).said
    rig.kill_agent(2)
    rig.command("stop", started.dir, started.dir).wait()
    lines = rig.collect(one.dir).wait().stdout("g0").split()
    assert lines == [str(number + 1) for number in range(len(lines))] and lines
    one.verify()


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="freed logs go before the others have that ledger")
def test_an_archive_serves_if_every_vote_is_lost_just_as_records_are_freed(simclock, make_rig):
    with on_the_way():
        rig = make_rig(2)
        started = detach(rig, TALKERS)
        run = started.summary["run"]
        folders = [rig.data(host) / "runs" / run for host in rig.hosts]
        wait_for(lambda: rig.collect(started.dir).wait(None).summary["saved_until_ns"] > 1e9, "some records")
        first_log = max(folders[0].glob("records/*-host*.log"))
        one = free_on(rig, "one", run)
        other = start_free_on(rig, "other", run)
        # The next ledger is logged within milliseconds, so there is no time to sleep.
        deadline = time.monotonic() + PATIENCE
        while first_log.exists():
            assert time.monotonic() < deadline, "nothing is freed"
        for agent in rig.agents.values():
            agent.kill()
        other.process.kill()
        for host in rig.hosts:
            rig.kill_agent(host)
            for name in ("vote", "ledger"):
                (folders[host] / name).unlink()
        for host in rig.hosts:
            rig.start_agent(host)
    rig.collect(one.dir).wait(0)


@contextlib.contextmanager
def undone_on_disks(rig, hosts):
    """The hosts restart, and do so again after the block, from snapshots of before it."""

    def restart_around(change):
        for host in hosts:
            rig.kill_agent(host)
        for host in hosts:
            change(rig.data(host), rig.data(host).with_name("snapshot"))
        for host in hosts:
            rig.start_agent(host)

    restart_around(
        lambda data, snapshot: shutil.copytree(data / "runs", snapshot, ignore=shutil.ignore_patterns("scratch"))
    )
    yield
    restart_around(
        lambda data, snapshot: ((data / "runs").rename(data.with_name("undone")), snapshot.rename(data / "runs"))
    )


def test_a_new_run_is_collected_in_an_archive_that_was_ahead_of_it(make_rig):
    def save_more(run, beyond_ns):
        until(run, lambda line: line["saved_until_ns"] > beyond_ns).process.terminate()
        return run.wait(1).summary

    rig = make_rig(3)
    started = detach(rig, TALKERS, host_timeout="1h")
    wait_for(lambda: rig.collect(started.dir).wait(None).summary["saved_until_ns"] > 0, "some records")
    one, other = (free_on(rig, machine, started.summary["run"]) for machine in ("one", "other"))
    rig.command("stop", one.dir, one.dir).wait()
    stopped_ns = rig.collect(one.dir).wait().summary["saved_until_ns"]
    with undone_on_disks(rig, rig.hosts):
        ahead_ns = save_more(rig.resume(other.dir), stopped_ns + 1e9)["saved_until_ns"]
    new = save_more(rig.resume(one.dir, as_new_run=True), ahead_ns)["run"]
    old_output = other.stdout("g0")
    assert rig.collect(other.dir, run=new).wait().summary["digest"] == rig.collect(one.dir).wait().summary["digest"]
    other.verify()
    kept = other.dir / f"run-{started.summary['run']}"
    rig.tool("verify", kept)
    assert (kept / "guests/g0/stdout").read_text() == old_output


def test_archives_that_old_disks_have_left_behind_name_a_way_on(make_rig):
    rig = make_rig(3)
    started = detach(rig, TALKERS, host_timeout="1h")
    run = started.summary["run"]
    one, other = (free_on(rig, machine, run) for machine in ("one", "other"))
    rig.command("stop", one.dir, one.dir).wait()
    with undone_on_disks(rig, rig.hosts):
        stopped_ns = rig.collect(one.dir).wait().summary["saved_until_ns"]
        undone = until(rig.resume(one.dir), lambda line: line["saved_until_ns"] > stopped_ns)
        undone.process.terminate()
        undone.wait(1)
    # From here on, the hosts use the numbers of epochs that the archive has already.
    resumed = until(rig.resume(other.dir), lambda line: line["saved_until_ns"] > one.summary["saved_until_ns"])
    resumed.process.terminate()
    resumed.wait(1)
    refusal = rig.collect(one.dir).wait(1).said
    assert "two histories" in refusal and "--as-new-run" in refusal and "new folder" not in refusal
    saved_ns = resumed.summary["saved_until_ns"]
    anew = until(rig.resume(one.dir, as_new_run=True), lambda line: line["saved_until_ns"] > saved_ns)
    anew.process.terminate()
    anew.wait(1).verify()


QUIET = {"duration": "1000h", "guests": {"g": {"count": 3, "run": "sh -c 'while sleep 0.1; do date; done'"}}}


def test_free_leaves_a_quiet_run_with_its_coordinator(simclock, make_rig):
    with simclock.held_at(1) as gate:
        rig = make_rig(3)
        started = detach(rig, QUIET, host_timeout="1h")
        attached = run_to(attach(rig, started), gate, 1)
        one = free_while_held(rig, "one", attached, gate)
        free_while_held(rig, "other", attached, gate)
        free_while_held(rig, "one", attached, gate, one.dir)
        rig.command("stop", started.dir, started.dir).wait()
    assert rig.collect(one.dir).wait().summary["recoveries"] == []


def test_free_gathers_the_logs_of_epochs_that_saved_nothing_new(simclock, make_rig):
    with simclock.held_at(1) as gate:
        rig = make_rig(3)
        run = run_to(rig.start(QUIET, checkpoint_every="100ms", host_timeout="1h"), gate, 1)
        archive = rig.collect(simclock.fresh_path("archive"), run=run.summary["run"]).wait()
        epoch = run.summary["epoch"]
        freeing = start_free_on(rig, "one", run.summary["run"], archive.dir)
        until(run, lambda line: line["epoch"] > epoch)
        while freeing.status is None:
            run_to(run, gate, gate.nanoseconds // 10**9 + 1)
        freeing.wait()


def test_free_names_the_files_that_an_archive_has_lost(make_rig):
    rig = make_rig(3)
    run = detach(rig, TALKERS, host_timeout="1h").summary["run"]
    one, other = (free_on(rig, machine, run) for machine in ("one", "other"))
    free_on(rig, "one", run, one.dir)
    free_on(rig, "other", run, other.dir)
    outline = min(one.dir.glob("records/*.outline"))
    outline.unlink()
    assert f"records/{outline.name}" in start_free_on(rig, "one", run, one.dir).wait(1).said
    shutil.copy(other.dir / "records" / outline.name, outline)
    free_on(rig, "one", run, one.dir)


NOISE = "sh -c 'while sleep 0.1; do head -c 200000 /dev/urandom; done'"
LOUD = {"duration": "1000h", "guests": {"g": {"count": 2, "run": NOISE}}}


def save_more_of(run, gate, nanoseconds):
    gate.move_to(gate.nanoseconds + nanoseconds)
    until(run, lambda line: line["saved_until_ns"] >= gate.nanoseconds)


def free_in_small_steps(rig, machine, run, gate):
    """For a run that takes no checkpoint by itself. The clock goes on only while `free` needs it to."""
    epoch = run.progress[-1]["epoch"]
    freeing = start_free_on(rig, machine, run.summary["run"])
    until(run, lambda line: line["epoch"] > epoch)
    while freeing.status is None:
        save_more_of(run, gate, 10**8)
    return freeing.wait()


def test_free_has_little_logged_twice_however_old_the_checkpoint_is(simclock, make_rig):
    with simclock.held_at(3) as gate:
        rig = make_rig(2)
        run = rig.start(LOUD, checkpoint_every="1h", host_timeout="1h")
        save_more_of(run, gate, 0)
        freeing = free_in_small_steps(rig, "one", run, gate)
    output = bytes_in(freeing.dir.glob("guests/*/stdout"))
    assert bytes_in(freeing.dir.glob("records/*.tape")) < output + 6e6 and output > 10e6


def test_the_run_warns_again_once_the_records_have_filled_what_free_emptied(simclock, make_rig):
    def warnings():
        return [each for each in run.warnings if "half of a host's room" in each]

    def most_used():
        return max(shutil.disk_usage(rig.data(host)).used for host in rig.hosts)

    def fill_half():
        while most_used() < 50e6:
            save_more_of(run, gate, 10**9)

    with simclock.held_at(1) as gate:
        rig = make_rig(2)
        for host in rig.hosts:
            rig.resize_disk(host, "90m")
        run = rig.start(LOUD, checkpoint_every="1h", host_timeout="1h")
        fill_half()
        wait_for(warnings, "a warning")
        for machine in ("one", "other"):
            free_in_small_steps(rig, machine, run, gate)
        wait_for(lambda: most_used() < 40e6, "room")
        fill_half()
        wait_for(lambda: len(warnings()) >= 2, "another warning", 30)


def test_a_detached_run_does_not_go_on_from_a_disk_of_when_it_had_one_host(simclock, make_rig):
    clock = {"cpu": "measured", "run": ["sh", "-c", "while sleep 0.01; do date +%s.%N; done"], "expect": "running"}
    with simclock.held_at(1) as gate:
        rig = make_rig(2)
        first, both = rig.cluster_file([0]), rig.file
        rig.file = first
        started = detach(rig, {"duration": "3s", "guests": {"g": clock}}, host_timeout="1h")
        watcher = attach(rig, started)
        await_checkpoint(watcher, 1)
        watcher.process.kill()
        with undone_on_disks(rig, [0]):
            further = run_to(rig.resume(started.dir, cluster=both), gate, 2)
            further.process.terminate()
            saved = further.wait(1).stdout("g")
            rig.kill_agent(1)
    assert "only host" in rig.resume(started.dir, cluster=first).wait(1).said
    watcher = rig.command("attach", *[simclock.fresh_path("new")] * 2, run=started.summary["run"])
    until(watcher, lambda line: "only host has restarted" in line["note"]).process.terminate()
    assert watcher.wait(None).summary["virtual_seconds"] <= 1
    assert started.stdout("g") == saved


def test_two_sound_hosts_of_three_go_on_without_the_third(make_rig):
    def members():
        return {host["name"] for host in watcher.hosts if host["state"] == "member"}

    def await_saving():
        reached_ns = watcher.progress[-1]["virtual_ns"]
        until(watcher, lambda line: line["saved_until_ns"] > reached_ns)

    rig = make_rig(3)
    watcher = attach(rig, detach(rig, TALKERS))
    until(watcher, lambda line: line["saved_until_ns"] > 0)
    rig.kill_agent(2)
    wait_for(lambda: members() == {"host0", "host1"}, "two voters")
    await_saving()
    rig.kill_agent(0)
    rig.start_agent(2)
    wait_for(lambda: members() == {"host1", "host2"}, "the other two")
    await_saving()
    rig.command("stop", watcher.dir, watcher.dir).wait()
