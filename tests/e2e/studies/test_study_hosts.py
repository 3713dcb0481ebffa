"""A study on a cluster whose hosts come and go."""

import contextlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import threading
import time

import pytest

from support.disk_faults import DiskFault
from support.harness import Run, flags, wait_for
from support.local_cluster import start_cluster
from support.rig import DESKS, PORT
from support.shared_hosts import ENDLESS, busy_addresses, one_core_hosts
from support.tables import rows_of

SLEEPER = "{duration: 99s, guests: {g: {run: [sh, -c, 'sleep {{seed}}; echo done']}}}"


def start_study(rig, seeds, **options):
    return rig.start(SLEEPER, placement=None, cores=None, seeds=seeds, host_timeout="2s", **options)


def one_at_a_time(rig):
    first, *spares = [f"{rig.address(host)}:{PORT}" for host in rig.hosts]
    return rig.tool.scenario_file({"key_file": str(rig.key), "hosts": [first], "spares": spares})


def summary_of(study, seed):
    file = study.dir / f"seed-{seed}/summary.json"
    return json.loads(file.read_text()) if file.exists() else {}


def await_saving(study, seed):
    wait_for(lambda: summary_of(study, seed).get("saved_until_ns"), f"seed {seed} to save something")


def assert_all_have(study, seeds, hosts):
    summaries = [summary_of(study, seed) for seed in seeds]
    assert {(each["status"], each["hosts"], each["copies"]) for each in summaries} == {("completed", hosts, 2)}


def drain_one_and_kill_another(rig, study):
    """Before the study can give its run a new host."""
    study.process.send_signal(signal.SIGSTOP)
    rig.agents[2].terminate()
    assert rig.agents[2].wait(timeout=120) == 0
    rig.kill_agent(0)
    study.process.send_signal(signal.SIGCONT)


def test_a_studys_run_gets_a_new_host_for_each_that_it_loses(simclock, make_rig):
    rig = one_core_hosts(make_rig, 5)
    with simclock.held_at(0.5):
        study = start_study(rig, "1", cluster=one_at_a_time(rig))
        await_saving(study, 1)
        for lost in 0, 1:
            rig.kill_agent(lost)
            expected = ["drained"] * (lost + 1) + ["member"] * 3
            hosts = study.dir / "seed-1/hosts.json"
            wait_for(lambda: [host["state"] for host in json.loads(hosts.read_text())] == expected, "a new host")
    assert_all_have(study.wait(), [1], hosts=5)
    assert not (study.dir / "seed-1.set-aside-1").exists()


def test_jobs_limits_the_runs_that_go_at_once(simclock):
    assert "Running 3 seeds, 1 at a time" in simclock.run(SLEEPER, seeds="1..3", jobs=1, cores=1).said
    assert "--jobs is for a study" in simclock.run(SLEEPER, jobs=1, status=2).said


def test_spares_take_a_studys_runs_once_its_host_is_lost(simclock, make_rig):
    rig = one_core_hosts(make_rig, 4)
    with simclock.held_at(0.5):
        study = start_study(rig, "1..3", cluster=one_at_a_time(rig))
        await_saving(study, 1)
        rig.kill_agent(0)
    assert_all_have(study.wait(), [2, 3], hosts=3)


def test_a_study_takes_back_a_host_that_was_away(simclock, make_rig):
    rig = one_core_hosts(make_rig, 4)
    rig.kill_agent(3)
    with simclock.held_at(0.5):
        study = start_study(rig, "1..3", cluster=one_at_a_time(rig))
        await_saving(study, 1)
        rig.kill_agent(2)
        rig.start_agent(3)
    assert_all_have(study.wait(), [2, 3], hosts=3)


def test_a_study_goes_on_without_a_host_whose_disk_is_full(simclock, make_rig):
    rig = one_core_hosts(make_rig, 4)
    with simclock.held_at(0.5):
        study = start_study(rig, "1..4", cluster=one_at_a_time(rig))
        await_saving(study, 1)
        rig.fill_disk(1)
    assert_all_have(study.wait(), [2, 3, 4], hosts=3)
    assert "free space" in (study.dir / "seed-2.log").read_text()


def test_a_moved_study_is_resumed_by_two_of_its_three_hosts(simclock, make_rig):
    rig = one_core_hosts(make_rig, 3)
    with simclock.held_at(0.5):
        study = start_study(rig, "1..2", cluster=one_at_a_time(rig))
        await_saving(study, 1)
        study.process.send_signal(signal.SIGINT)
        study.wait(status=1)
    begun = summary_of(study, 1)["run"]
    rig.kill_agent(1)
    moved = rig.resume(study.dir.rename(simclock.fresh_path("moved")), cluster=None).wait()
    assert [row["status"] for row in rows_of(moved)] == ["completed"] * 2
    assert summary_of(moved, 1)["run"] == begun
    assert_all_have(moved, [2], hosts=2)
    assert "stop if either host is lost" in moved.said


def test_a_study_starts_no_run_on_the_only_host_that_is_left(simclock, make_rig):
    rig = one_core_hosts(make_rig, 3)
    with simclock.held_at(0.5):
        study = start_study(rig, "1..2", cluster=one_at_a_time(rig))
        await_saving(study, 1)
        rig.kill_agent(1)
        rig.kill_agent(2)
    # It completes if it has got over the first loss before the second, and fails otherwise.
    wait_for(lambda: "seed 1: " in study.said, "the first run to end")
    rig.mend()
    assert_all_have(study.wait(status=None), [2], hosts=3)


def from_afar(address, closing):
    """Another address of the same agent, a tenth of a second away."""
    listener = closing.enter_context(socket.create_server(("127.0.0.1", 0)))
    closing.callback(listener.shutdown, socket.SHUT_RDWR)

    def carry(source, sink):
        with contextlib.suppress(OSError), source:
            while data := source.recv(1 << 20):
                time.sleep(0.1)
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    def serve():
        with contextlib.suppress(OSError):
            while True:
                ends = listener.accept()[0], socket.create_connection(address.split(":"))
                for pair in ends, ends[::-1]:
                    threading.Thread(target=carry, args=pair, daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def test_a_study_starts_a_run_on_distant_hosts_that_are_all_booked(simclock):
    key = simclock.fresh_path("key")
    simclock("keygen", key)
    one_core = ["taskset", "--cpu-list", str(min(os.sched_getaffinity(0)))]
    addresses = []
    for _ in range(5):
        options = dict(listen="127.0.0.1:0", data=simclock.fresh_path("data"), key_file=key)
        agent = simclock.spawn(["agent", *flags(options)], one_core, stdout=subprocess.PIPE, text=True)
        addresses.append(re.search(r"127.0.0.1:\d+", agent.stdout.readline())[0])

    def cluster_of(hosts):
        return simclock.scenario_file({"key_file": str(key), "hosts": hosts})

    with simclock.held_at(0.5), contextlib.ExitStack() as closing:
        other = simclock.start(
            ENDLESS.replace("{run:", "{count: 5, run:"), cluster=cluster_of(addresses), placement="spread"
        )
        wait_for(lambda: len(busy_addresses(other.dir)) == 5, "every host to be taken")
        distant = cluster_of([from_afar(address, closing) for address in addresses])
        study = simclock.start(SLEEPER, cluster=distant, cores=None, seeds="1..20")
        wait_for(lambda: summary_of(study, 1), "a run to start")
        study.process.send_signal(signal.SIGINT)
        study.wait(status=1)


def test_no_run_joins_a_study_once_its_clusters_program_has_changed(make_rig):
    rig = make_rig(3)
    scenario = "{duration: 1s, guests: {g: {run: /bin/true}}}"
    study = rig.start(scenario, placement=None, seeds="1").wait()
    rig._shell("mount --bind /bin/echo /bin/true")
    more = rig.start(scenario, placement=None, seeds="2", out=study.dir).wait(status=1)
    assert "/bin/true has changed" in more.said and not summary_of(study, 2)


def test_a_study_that_needs_all_hosts_waits_for_one_that_is_restarted(simclock, make_rig):
    rig = make_rig(3)
    with simclock.held_at(0.5):
        study = rig.start(SLEEPER, placement="spread", seeds="1..3", host_timeout="2s")
        await_saving(study, 1)
        rig.kill_agent(1)
    log = study.dir / "seed-2.log"
    wait_for(
        lambda: log.exists() and log.read_text().count("host1 (") >= 4,
        "the second run to be refused again and again",
        60,
    )
    rig.start_agent(1)
    assert_all_have(study.wait(), [2, 3], hosts=3)


def test_a_study_goes_on_past_a_host_that_pauses_as_a_run_starts(simclock, make_rig):
    rig = one_core_hosts(make_rig, 4)
    with simclock.held_at(0.5):
        study = start_study(rig, "1..3", cluster=one_at_a_time(rig))
        await_saving(study, 1)
        # The next run finds this host booked for it, and then silent as it is asked about the run's programs.
        fault = DiskFault(simclock).restart_agent(rig, 1).begin("stat", "*/sh")
    wait_for(lambda: study.status is not None or summary_of(study, 2), "the second run")
    fault.end()
    assert_all_have(study.wait(), [2, 3], hosts=3)
    assert "host1 (" in (study.dir / "seed-2.log").read_text()


@pytest.mark.parametrize(
    "placement, lost, why", [(None, [1, 2], "too few hosts are left"), ("spread", [1], "each needs all hosts")]
)
def test_a_study_stops_when_its_hosts_stay_away_and_is_resumed_with_them(simclock, make_rig, placement, lost, why):
    rig = one_core_hosts(make_rig, 3)
    cluster = rig.file if placement else one_at_a_time(rig)
    with simclock.held_at(0.5):
        study = rig.start(SLEEPER, cluster=cluster, placement=placement, seeds="1..3", host_timeout="2s")
        await_saving(study, 1)
        for host in lost:
            rig.kill_agent(host)
    assert why in study.wait(status=1).said
    assert rows_of(study) and not summary_of(study, 2) and not summary_of(study, 3)
    rig.mend()
    assert_all_have(rig.resume(study.dir, cluster=None).wait(), [2, 3], hosts=3)
    assert [row["status"] for row in rows_of(study)] == ["completed"] * 3


def test_a_run_on_local_hosts_stays_there_when_its_study_gains_a_cluster(simclock):
    with simclock.held_at(0.5):
        study = simclock.start(SLEEPER, cores=1, seeds="1", hosts=2)
        await_saving(study, 1)
        study.process.send_signal(signal.SIGINT)
        study.wait(1)
    simclock.run(
        SLEEPER, cores=1, seeds="2", out=study.dir, cluster=start_cluster(simclock, simclock.folder, 3), status=1
    )
    simclock("resume", study.dir)


def test_a_study_finds_its_runs_at_their_hosts_new_addresses(simclock, make_rig):
    rig = one_core_hosts(make_rig, 6)
    file = rig.cluster_file([0, 1, 2])
    with simclock.held_at(0.5):
        study = start_study(rig, "1", cluster=file)
        await_saving(study, 1)
        study.process.send_signal(signal.SIGINT)
        study.wait(1)
    for host in range(3):
        rig.kill_agent(host)
        shutil.copytree(rig.data(host) / "runs", rig.data(host + 3) / "runs", dirs_exist_ok=True)
    file.write_text(rig.cluster_file([3, 4, 5]).read_text())
    assert_all_have(rig.resume(study.dir, cluster=None).wait(), [1], hosts=3)


def study_with_waiting_runs(simclock):
    """Seed 1 has begun on two hosts, and seeds 2 and 3 have not."""
    with simclock.held_at(0.5):
        study = simclock.start(SLEEPER, cores=os.cpu_count(), seeds="1..3", hosts=2)
        await_saving(study, 1)
        study.process.send_signal(signal.SIGINT)
        return study.wait(1)


def test_waiting_runs_keep_their_hosts_unless_an_addition_names_them(simclock):
    study = study_with_waiting_runs(simclock)
    simclock.run(SLEEPER, seeds="3,4", out=study.dir, status=1)
    simclock.run(SLEEPER, seeds="5", hosts=3, out=study.dir, status=1)
    simclock("resume", study.dir)
    assert [summary_of(study, seed)["hosts"] for seed in range(1, 6)] == [2, 2, 1, 1, 3]


def test_an_addition_whose_hosts_are_gone_holds_up_no_other_runs(simclock, make_rig):
    study = study_with_waiting_runs(simclock)
    rig = make_rig(1)
    with simclock.held_at(0.5):
        added = start_study(rig, "4", out=study.dir)
        wait_for(lambda: summary_of(study, 4).get("virtual_seconds"), "seed 4 to begin")
        added.process.send_signal(signal.SIGINT)
        added.wait(1)
    rig.kill_agent(0)
    assert "no run from seed 4 on is started" in simclock("resume", study.dir, status=1).stderr
    assert [row["status"] for row in rows_of(study)] == ["completed"] * 3 + ["interrupted"]


def test_a_study_takes_the_descriptors_that_its_lanes_need(simclock):
    words = ["run", simclock.scenario_file(SLEEPER), "--cluster", start_cluster(simclock, simclock.folder, 4)]
    out = simclock.fresh_path("study")
    study = Run(simclock, out, [*words, "--cores=1", "--seeds=1..4", "--out", out], ["prlimit", "--nofile=12:"]).wait()
    assert [row["status"] for row in rows_of(study)] == ["completed"] * 4


def interrupted_study(simclock, start):
    with simclock.held_at(0.5):
        study = start()
        await_saving(study, 1)
        study.process.send_signal(signal.SIGTERM)
        return study.wait(1)


TICKER = "{duration: 2s, guests: {g: {run: [sh, -c, 'while sleep 0.05; do echo; done'], expect: running}}}"


def test_a_study_goes_on_with_a_key_that_was_renamed_and_is_collected_once_moved(simclock, make_rig):
    rig = make_rig(2)
    key, cluster = simclock.fresh_path("key"), simclock.fresh_path("cluster")
    hosts = [f"{rig.address(host)}:{PORT}" for host in rig.hosts]
    cluster.write_text(json.dumps({"key_file": str(shutil.copy(rig.key, key)), "hosts": hosts}))
    study = interrupted_study(simclock, lambda: rig.start(TICKER, placement=None, seeds="1", cluster=cluster))
    key.unlink()
    cluster.write_text(json.dumps({"key_file": str(rig.key), "hosts": hosts}))
    rig.resume(study.dir, cluster=None).wait()
    moved = study.dir.rename(simclock.fresh_path("moved"))
    rig.collect(moved / "seed-1", cluster=None).wait()


def test_a_study_that_is_moved_with_its_scenario_is_resumed(simclock):
    project = simclock.folder / "project"
    project.mkdir()
    (project / "s.yaml").write_text(TICKER)
    interrupted_study(simclock, lambda: simclock.start(project / "s.yaml", seeds="1", hosts=2, out=project / "study"))
    moved = project.rename(simclock.folder / "moved")
    assert simclock("resume", moved / "study", status=None).returncode == 0


def test_a_moved_study_starts_its_other_runs_only_from_the_same_files(simclock):
    project = simclock.folder / "project"
    project.mkdir()
    script = "#!/bin/sh\nwhile sleep 0.05; do echo tick; done\n"
    (project / "tick").write_text(script)
    (project / "tick").chmod(0o755)
    (project / "s.yaml").write_text("{duration: 2s, guests: {g: {run: ./tick, expect: running}}}")
    words = ["run", "s.yaml", "--seeds=1,2", "--hosts=2", "--duration=3s", "--out=study"]
    one_lane = ["env", "-C", project, "taskset", "-c", str(min(os.sched_getaffinity(0)))]
    interrupted_study(simclock, lambda: Run(simclock, project / "study", words, one_lane))
    moved = project.rename(simclock.folder / "moved")
    assert not (moved / "study/seed-2/summary.json").exists()
    (moved / "tick").write_text(script + "#")
    assert "moved/tick has changed" in simclock("resume", moved / "study", status=2).stderr
    (moved / "tick").write_text(script)
    simclock("resume", moved / "study")
    assert json.loads((moved / "study/seed-2/summary.json").read_text())["virtual_seconds"] == 3


@pytest.mark.parametrize("hosts", [4, 5])
def test_a_run_that_a_drain_has_left_short_outlives_a_crash(simclock, make_rig, hosts):
    rig = one_core_hosts(make_rig, hosts)
    with simclock.held_at(0.5):
        study = start_study(rig, "1", cluster=one_at_a_time(rig))
        await_saving(study, 1)
        drain_one_and_kill_another(rig, study)
    assert_all_have(study.wait(), [1], hosts=hosts - 2)
    assert (study.dir / "seed-1.set-aside-1/summary.json").exists()


def catches_sigterm(agent):
    with open(f"/proc/{agent.pid}/status") as status:
        (mask,) = (line.split()[1] for line in status if line.startswith("SigCgt:"))
    return int(mask, 16) >> (signal.SIGTERM - 1) & 1


def test_a_run_that_was_set_aside_keeps_no_agent_from_leaving(simclock, make_rig):
    rig = one_core_hosts(make_rig, 5)
    with simclock.held_at(0.5):
        study = start_study(rig, "1", cluster=one_at_a_time(rig))
        await_saving(study, 1)
        drain_one_and_kill_another(rig, study)
    aside = json.loads((study.wait().dir / "seed-1.set-aside-1/summary.json").read_text())
    assert (rig.data(1) / "runs" / aside["run"] / "vote").exists()
    # This one was down when the study released the run, and has only the others' word.
    rig.start_agent(0)
    wait_for(lambda: catches_sigterm(rig.agents[0]), "the agent to be ready")
    for host in 0, 1:
        rig.agents[host].terminate()
        assert rig.agents[host].wait(timeout=120) == 0


def test_a_false_start_keeps_no_agent_from_leaving(simclock, make_rig):
    rig = one_core_hosts(make_rig, 3)
    with simclock.held_at(0.001):
        study = start_study(rig, "1")
        wait_for(lambda: all([*rig.data(host).glob("runs/*/ledger")] for host in rig.hosts), "the first ledger")
        progress = study.dir / "seed-1/progress.jsonl"
        wait_for(lambda: progress.exists() and '"running"' in progress.read_text(), "the guests to start")
        study.process.terminate()
        study.wait(status=1)
    Run(simclock, study.dir, ["resume", study.dir], rig._inside(DESKS[0])).wait()
    assert len([*rig.data(0).glob("runs/*/vote")]) == 2
    rig.agents[0].terminate()
    assert rig.agents[0].wait(timeout=120) == 0
