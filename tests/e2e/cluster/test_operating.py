"""What commands say of a run is true, whatever has become of its hosts and its coordinator."""

import json
import shutil
import signal

import pytest

from support.harness import Run, wait_for
from support.recovering import run_to, until
from support.releases import RELEASED
from support.rig import DESKS, PORT
from support.tickers import TICKER, TICKERS, check_result, checkpointed


def by_folder(rig, verb, run, *words):
    """With no cluster file but the one that the folder names."""
    return Run(rig.tool, run.dir, [verb, run.dir, *words], rig._inside(DESKS[0]))


def change(rig, run, *words):
    return Run(rig.tool, rig.tool.fresh_path("change"), ["hosts", run.dir, *words], rig._inside(DESKS[0])).wait()


def detached(rig, scenario=TICKERS, **options):
    return rig.start(scenario, detach=True, checkpoint_every="100ms", **options).wait()


def attached_at(rig, started, seconds):
    return until(by_folder(rig, "attach", started), lambda line: line["checkpoint_ns"] == seconds * 1e9)


def test_attach_audits_a_folder_that_says_completed(simclock, make_rig):
    rig = make_rig(2)
    started = detached(rig)
    for _ in range(2):
        by_folder(rig, "attach", started).wait()
    next(started.dir.glob("records/*.tape")).unlink()
    assert "does not hold its results" in by_folder(rig, "attach", started).wait(status=1).said


@pytest.mark.parametrize("verb", ["attach", "collect"])
@pytest.mark.parametrize("has_folder", [True, False])
def test_the_file_of_a_command_that_only_reads_changes_no_later_resume(simclock, make_rig, verb, has_folder):
    rig = make_rig(3)
    with simclock.held_at(1):
        started = detached(rig, cluster=rig.cluster_file([0, 1, 2], racks="abc", copies=3))
        attached = attached_at(rig, started, 1)
        by_folder(rig, "stop", started).wait()
        attached.wait(status=1)
    folder = started.dir if has_folder else simclock.fresh_path("results")
    plain = rig.cluster_file([0, 1] if verb == "attach" else [0, 1, 2], copies=2)
    read = rig.command(verb, folder, folder, cluster=plain, run=started.summary["run"]).wait(status=None)
    resumed = by_folder(rig, "resume", read)
    check_result(simclock, resumed, copies=3)
    assert [(host["rack"], host["state"]) for host in resumed.hosts] == [(rack, "member") for rack in "abc"]
    assert "keeps its own hosts, racks and copies" in resumed.said


def test_the_new_hosts_in_the_file_of_collect_join_the_next_resume(simclock, make_rig):
    rig = make_rig(5)
    with checkpointed(rig, cluster=rig.cluster_file([0, 1, 2], copies=3)) as run:
        run.process.terminate()
        run.wait(status=1)
    rig.kill_agent(1)
    rig.kill_agent(2)
    named = {"cluster": rig.cluster_file([0, 3, 4], copies=3), "run": run.summary["run"]}
    collected = rig.collect(simclock.fresh_path("results"), **named).wait()
    check_result(simclock, by_folder(rig, "resume", collected, "--as-new-run"), copies=3)


@pytest.mark.parametrize("cpu", ["modelled", "measured"])
def test_attach_says_at_once_that_the_hosts_were_rolled_back(simclock, make_rig, cpu):
    rig = make_rig(2)
    scenario = {"duration": "4s", "guests": {"a": {**TICKER, "cpu": cpu}}}
    with simclock.held_at(1) as gate:
        started = detached(rig, scenario)
        attached = run_to(by_folder(rig, "attach", started), gate, 1)
        backups = [simclock.fresh_path("backup") for _ in rig.hosts]
        for host in rig.hosts:
            rig.kill_agent(host)
        for host in rig.hosts:
            shutil.copytree(rig.data(host), backups[host], ignore=shutil.ignore_patterns("scratch"))
        for host in rig.hosts:
            rig.start_agent(host)
        run_to(attached, gate, 3)
        wait_for(lambda: attached.summary["saved_until_ns"] == 3e9, "the folder to have it")
        attached.process.send_signal(signal.SIGINT)
        attached.wait(status=None)
        for host in rig.hosts:
            rig.kill_agent(host)
        gate.move_to(2 * 10**9)
        for host in rig.hosts:
            shutil.rmtree(rig.data(host))
            shutil.copytree(backups[host], rig.data(host))
            rig.start_agent(host)
        attached = by_folder(rig, "attach", started)
        words = "two histories" if cpu == "measured" else "rolled back"
        wait_for(lambda: attached.status is not None or words in str(attached.summary["warnings"]), "the warning")
        assert attached.summary["copies"] == 1 and words in attached.said
    if attached.wait(status=None).status == 0:
        assert cpu == "modelled" and attached.digest == simclock.run(scenario).digest
    else:
        assert "two histories" in attached.said and attached.summary["copies"] == 1


def test_a_host_that_the_others_cannot_call_is_not_added(simclock, make_rig):
    rig = make_rig(2)
    address = f"127.0.0.1:{PORT}"
    words = ["agent", "--listen", address, "--data", simclock.fresh_path("data"), "--key-file", rig.key]
    agent = Run(simclock, simclock.fresh_path("agent"), words, rig._inside(DESKS[0]))
    with checkpointed(rig) as run:
        adding = Run(simclock, simclock.fresh_path("change"), ["hosts", run.dir, "add", address], rig._inside(DESKS[0]))
        assert "cannot be added" in adding.wait(status=2).said
    check_result(simclock, run)
    assert run.summary["recoveries"] == []
    agent.process.kill()
    agent.wait(status=None)


def test_a_local_host_that_is_added_again_counts_after_a_resume(simclock):
    with simclock.held_at(1) as gate:
        run = run_to(simclock.start(TICKERS, hosts=3, cores=1, checkpoint_every="100ms", host_timeout="1h"), gate, 1)
        simclock("hosts", run.dir, "drain", "host1")
        simclock("hosts", run.dir, "add", run.hosts[1]["address"])
        run_to(run, gate, 2).process.terminate()
        assert run.wait(status=1).summary["recoveries"] == []
    shutil.rmtree(run.dir / "agents/host2")
    check_result(simclock, simclock.start_resume(run.dir))


def test_an_agent_that_no_coordinator_releases_fails_and_names_the_run(simclock, make_rig):
    rig = make_rig(3)
    log = simclock.fresh_path("log")
    rig.kill_agent(1)
    with log.open("wb") as stderr:
        rig.start_agent(1, stderr=stderr)
    with checkpointed(rig) as run:
        run.process.terminate()
        run.wait(status=1)
    rig.agents[1].terminate()
    assert rig.agents[1].wait(120) == 1
    assert f"not drained from run {run.summary['run']}" in log.read_text()


def test_a_run_that_a_new_one_has_replaced_holds_no_agent_back(simclock, make_rig):
    rig = make_rig(2)
    with checkpointed(rig) as run:
        run.process.terminate()
        run.wait(status=1)
    rig.resume(run.dir, as_new_run=True).wait()
    rig.agents[1].terminate()
    assert rig.agents[1].wait(120) == 0


def test_a_resume_without_a_majority_leaves_the_folder_its_cluster_file(simclock, make_rig):
    rig = make_rig(3)
    with checkpointed(rig) as run:
        run.process.terminate()
        run.wait(status=1)
    assert "no majority" in rig.resume(run.dir, cluster=rig.cluster_file([2])).wait(status=1).said
    rig.collect(run.dir, cluster=rig.cluster_file([0, 1])).wait()
    check_result(simclock, by_folder(rig, "resume", run))
    assert [host["state"] for host in run.hosts] == ["member"] * 3


def test_attach_gives_the_backtrace_of_a_crash(simclock, make_rig):
    rig = make_rig(2)
    crashing = {"duration": "4s", "guests": {"a": {"run": ["sh", "-c", "sleep 3; kill -SEGV 0"]}}}
    with simclock.held_at(2):
        run = detached(rig, crashing)
    reasons = [each.wait(status=1).summary["reason"] for each in (by_folder(rig, "attach", run), rig.start(crashing))]
    assert len(reasons[0].splitlines()) == len(reasons[1].splitlines()) > 1


def test_attach_follows_a_run_to_new_hosts_and_never_calls_it_interrupted(simclock, make_rig):
    rig = make_rig(4)
    with simclock.held_at(2):
        attached = attached_at(rig, detached(rig, cluster=rig.cluster_file([0, 1]), host_timeout="1h"), 2)
        for old, new in [(0, 2), (1, 3)]:
            change(rig, attached, "add", f"{rig.address(new)}:{PORT}")
            wait_for(lambda: len(attached.hosts) > new, "attach to hear of it")
            change(rig, attached, "drain", f"host{old}")
            rig.kill_agent(old)
            assert attached.summary["status"] == "running"
    check_result(simclock, attached)


def test_resume_with_detach_fails_if_no_host_answers(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(2):
        run = detached(rig)
        by_folder(rig, "stop", run).wait()
    for host in rig.hosts:
        rig.kill_agent(host)
    said = by_folder(rig, "resume", run, "--detach").wait(status=1).said
    assert "no majority" in said and "left to its hosts" not in said


def test_detaching_fails_if_the_id_cannot_be_printed(simclock, make_rig):
    rig = make_rig(2)
    words = [
        "run",
        simclock.scenario_file(TICKERS),
        "--detach",
        f"--cluster={rig.file}",
        "-o",
        simclock.fresh_path("out"),
    ]
    with open("/dev/full", "wb") as full:
        assert simclock.spawn(words, rig._inside(DESKS[0]), stdout=full).wait() == 1


def test_a_detached_run_that_was_collected_has_ended_for_every_command(simclock, make_rig):
    rig = make_rig(2)
    with simclock.held_at(2):
        run = detached(rig)
    elsewhere = simclock.fresh_path("elsewhere")
    rig.command("attach", elsewhere, elsewhere, run=run.summary["run"]).wait()
    for verb in ["collect", "attach", "resume"]:
        assert not by_folder(rig, verb, run).wait().summary["detached"]


def test_a_takeover_keeps_the_hosts_names_and_roles(simclock, make_rig):
    rig = make_rig(5)
    with simclock.held_at(1) as gate:
        run = detached(rig, cluster=rig.cluster_file([0], spares=[1, 2, 3, 4]))
        by_folder(rig, "stop", run).wait()
        rig.kill_agent(1)
        rig.resume(run.dir, cluster=rig.cluster_file([0, 2, 3, 4]), detach=True).wait()
        gate.move_to(2 * 10**9)
        attached = attached_at(rig, run, 2)
        rig.kill_agent(4)
    check_result(simclock, attached)
    assert [host["address"].partition(":")[0] for host in attached.hosts][1::3] == ["", rig.address(4)]
    assert [host["name"] for host in attached.hosts if host["guests"]] == ["host0", "host2", "host3"]


def test_a_run_that_saves_a_state_is_not_detached_by_resume(simclock, make_rig):
    rig = make_rig(2)
    state = simclock.fresh_path("state")
    with simclock.held_at(1):
        run = rig.command("run", simclock.scenario_file(TICKERS), state, save=state, until="3s", cores=1)
        until(run, lambda line: line["saved_until_ns"] > 0).process.terminate()
        run.wait(status=1)
    assert "saves a state" in by_folder(rig, "resume", run, "--detach").wait(status=2).said


def test_the_host_that_coordinates_needs_no_room_for_the_results(simclock, make_rig):
    rig = make_rig(3)
    rig.resize_disk(2, "48m")
    printer = {"run": ["sh", "-c", "while sleep 0.1; do head -c 1M /dev/urandom; done"], "expect": "running"}
    cluster = rig.cluster_file([0], spares=[1, 2], racks="aba")
    with simclock.held_at(0.1):
        run = detached(rig, {"duration": "6s", "guests": {"a": printer}}, cluster=cluster, host_timeout="1h")
    attached = by_folder(rig, "attach", run).wait()
    assert (attached.dir / "guests/a/stdout").stat().st_size > 48 << 20
    assert attached.summary["recoveries"] == []
    attached.verify()


@pytest.mark.parametrize("verb, status", [("collect", 0), ("attach", 1)])
def test_a_detached_run_that_0_9_0_had_stopped_opens_whole(simclock, make_rig, verb, status):
    """It began on three hosts. host3 was added, and host1 drained."""
    sample = RELEASED / "format-1-agents-6-segments-7/stopped"
    before = json.loads((sample / "summary.json").read_text())
    rig = make_rig(4)
    for host in rig.hosts:
        rig.kill_agent(host)
        shutil.copytree(sample / f"host{host}" / before["run"], rig.data(host) / "runs" / before["run"])
        rig.start_agent(host)
    rig.kill_agent(0)
    folder = simclock.fresh_path("results")
    named = {"cluster": rig.cluster_file([0, 1, 2]), "run": before["run"]}
    run = rig.command(verb, folder, folder, **named).wait(status)
    for key in ["status", "digest", "saved_until_ns", "packets"]:
        assert run.summary[key] == before[key], key
    run.verify()
    assert "was not running" in rig.command("stop", folder, folder, **named).wait().said
