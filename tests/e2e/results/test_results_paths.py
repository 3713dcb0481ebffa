"""The path that a user gives leads where Linux takes it, outlasts a power cut, and survives other commands."""

import errno
import json
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from support.disk_faults import DiskFault
from support.harness import Run, flags, signal_family, wait_for
from support.local_cluster import start_cluster

BRIEF = {"duration": "1s", "guests": {"a": {"run": "echo hello"}}}


@pytest.fixture
def link(simclock):
    (simclock.folder / "far/target").mkdir(parents=True)
    (simclock.folder / "near").mkdir()
    (simclock.folder / "near/link").symlink_to(simclock.folder / "far/target")
    return simclock.folder / "near/link"


def start(simclock, command, folder, wrapper=()):
    if command == "agent":
        simclock("keygen", key := simclock.fresh_path("key"))
        words = ["agent", "--listen", "127.0.0.1:0", "--key-file", key, "--data", folder]
    else:
        seeds = ["--seeds", "1..2"] if command == "study" else []
        words = ["run", simclock.scenario_file(BRIEF), "--cores", "1", "--out", folder, *seeds]
    return Run(simclock, folder, words, wrapper)


def await_success(started):
    wait_for(lambda: started.status is not None or "Listening on" in started.said, "the command")
    assert started.status in (None, 0), started.said


@pytest.mark.parametrize("command", ["run", "study", "agent"])
def test_every_link_on_the_way_is_synced(simclock, link, command):
    (simclock.folder / "nearer").mkdir()
    (simclock.folder / "nearer/first").symlink_to("../near/link")
    fault = DiskFault(simclock).begin("sync", "*", errno.EIO, times=0)
    await_success(start(simclock, command, simclock.folder / "nearer/first/mine", fault.wrapper))
    synced = {path for _, path in fault.calls}
    assert {str(simclock.folder / name) for name in ["nearer", "near", "far", "far/target"]} <= synced


@pytest.mark.parametrize("command", ["run", "study", "agent"])
def test_a_folder_is_synced_into_a_parent_that_cannot_be_listed(simclock, command):
    # In a user namespace with no map, modes bind root too.
    if subprocess.run(["unshare", "--user", "true"]).returncode != 0:
        pytest.skip("this machine allows no user namespaces")
    drop_box = simclock.folder / "drop-box"
    drop_box.mkdir(0o300)
    fault = DiskFault(simclock).begin("syncfs", "*", errno.EIO)
    started = start(simclock, command, drop_box / "mine", ["unshare", "--user", *fault.wrapper])
    wait_for(lambda: started.status is not None or "Listening on" in started.said, "the command")
    drop_box.chmod(0o700)
    assert fault.has_struck and started.status == 2 and "Input/output error" in started.said


@pytest.mark.parametrize("way, place", [("near/link/..", "far"), ("near/link/./../../far", "far"), ("new/..", ".")])
def test_results_go_where_linux_takes_the_path(simclock, link, way, place):
    run = start(simclock, "run", simclock.folder / way / "results").wait()
    assert (simclock.folder / place / "results/summary.json").exists() and os.listdir(link.parent) == ["link"]
    run.verify()
    simclock("collect", run.dir)


def test_a_folder_that_the_path_only_passes_through_stays(simclock):
    (simclock.folder / "results").mkdir()
    start(simclock, "run", simclock.folder / "new/../results").wait().verify()


def test_a_study_goes_where_linux_takes_the_path(simclock, link):
    study = start(simclock, "study", link / "../results").wait()
    assert len(list(simclock.folder.glob("far/results/*/summary.json"))) == 2 and os.listdir(link.parent) == ["link"]
    assert "2 completed" in simclock("status", study.dir).stdout


def test_a_shadow_configuration_behind_a_link_reads_what_is_above_its_target(simclock, link):
    for folder in ["near", "far"]:
        (simclock.folder / folder / "note").write_text(folder)
    process = "{path: /bin/cat, args: ../../../../note}"
    (link / "shadow.yaml").write_text(
        "general: {stop_time: 1s}\nnetwork: {graph: {type: 1_gbit_switch}}\n"
        f"hosts: {{a: {{network_node_id: 0, processes: [{process}]}}}}\n"
    )
    assert simclock.run(link / "shadow.yaml").stdout("a") == "far"


@pytest.mark.parametrize("command", ["run", "study", "agent"])
@pytest.mark.parametrize("folder, call", [("new/b", "mkdir"), ("new", "open"), ("new", "sync")])
def test_a_command_that_is_refused_takes_no_folder_from_another(simclock, command, folder, call):
    cluster, folder = simclock.folder / "missing.yaml", simclock.folder / folder
    delay = DiskFault(simclock).begin("open", cluster)
    words = ["collect", simclock.folder / "new/a", "--cluster", cluster, "--run", "typo"]
    refused = Run(simclock, None, words, delay.wrapper)
    wait_for(lambda: delay.has_struck or refused.status is not None, "the first command's folders")
    assert (simclock.folder / "new/a").is_dir(), refused.said
    fault = DiskFault(simclock).begin(call, simclock.folder if call == "sync" else folder, times=1)
    other = start(simclock, command, folder, fault.wrapper)
    wait_for(lambda: fault.has_struck or other.status is not None, "the second to rely on them")
    delay.end()
    assert refused.process.wait() == 2 and fault.has_struck
    fault.end()
    await_success(other)
    assert any(folder.iterdir()) and not (simclock.folder / "new/a").exists()


@pytest.mark.parametrize("first, second", [("run", "study"), ("study", "run")])
def test_a_way_through_a_new_folder_leads_into_no_other_results(simclock, first, second):
    start(simclock, first, simclock.folder / "results").wait()
    assert " holds a " in start(simclock, second, simclock.folder / "new/../results").wait(2).said


def test_nor_through_a_link_in_them(simclock):
    run = start(simclock, "run", simclock.folder / "results").wait()
    (run.dir / "guests").rename(simclock.folder / "outside")
    (run.dir / "guests").symlink_to("../outside")
    assert "is a symbolic link" in simclock("collect", "new/../results", status=2).stderr


def test_a_loop_of_links_is_bad_input(simclock):
    (simclock.folder / "loop").symlink_to("loop")
    start(simclock, "run", simclock.folder / "loop/results").wait(2)


def test_a_study_names_the_changed_file_that_is_above_a_links_target(simclock, link):
    (note := simclock.folder / "far/note").write_text("one")
    (link / "study.yaml").write_text("{duration: 1s, guests: {a: {run: 'true', files: {note: ../note}}}}")
    study = simclock.run(link / "study.yaml", seeds="1")
    note.write_text("two")
    assert f"{note} differs" in simclock.run(link / "study.yaml", 2, seeds="2", out=study.dir).said
    assert f"{note} has changed" in simclock("resume", study.dir, status=2).stderr


def path_of_length(length, start):
    path = str(start)
    while len(path) < length - 202:
        path += "/" + "d" * 200
    return path + "/" + "e" * (length - len(path) - 1)


@pytest.mark.parametrize("length, seeds", [(4000, None), (4070, None), (4000, "1"), (4090, "1")])
def test_a_results_path_that_leaves_no_room_for_a_runs_files_is_refused(simclock, length, seeds):
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"g": {"run": "true"}}})
    out = path_of_length(length, simclock.folder / "deep")
    assert "too few of Linux's 4096 bytes" in simclock("run", scenario, out=out, seeds=seeds, status=2).stderr
    assert not (simclock.folder / "deep").exists()


def test_a_run_at_the_longest_path_that_is_taken_can_be_interrupted_and_resumed(simclock):
    guest = {"run": ["sh", "-c", "echo kept >file; sleep 2; cat file"]}
    out = Path(path_of_length(3879, simclock.folder / "deep"))
    with simclock.held_at(1):
        run = simclock.start({"duration": "3s", "guests": {"g" * 63: guest}}, out=out, hosts=2)
        wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in run.progress), "the gate")
        run.process.send_signal(signal.SIGINT)
        run.wait(1)
    simclock("resume", out)
    assert run.stdout("g" * 63) == "kept\n" and "too long" not in str(run.summary)
    simclock("collect", out)
    simclock("report", out)
    run.verify()


def test_a_scenarios_file_whose_path_would_be_too_long_on_a_host_is_named(simclock):
    Path(path_of_length(4080, simclock.folder / "deep")).mkdir(parents=True)
    run = simclock.run({"duration": "1s", "guests": {"g": {"run": "true", "files": ["deep"]}}}, status=2)
    assert "too long for the scenario's deep/" in run.said


@pytest.mark.parametrize("length", [244, 255])
def test_a_shadow_programs_long_name_is_cut_for_its_output(simclock, shared, length):
    process = {"path": str(shutil.copy("/bin/echo", shared / ("p" * length))), "args": "hello", "quantity": 2}
    hosts = {"h": {"network_node_id": 0, "processes": [process]}}
    run = simclock.run(
        {"general": {"stop_time": "1s"}, "network": {"graph": {"type": "1_gbit_switch"}}, "hosts": hosts}
    )
    simclock("collect", run.dir)
    assert [(run.dir / f"hosts/h/{'p' * 243}.{pid}.stdout").read_text() for pid in (1000, 1001)] == ["hello\n"] * 2


def test_a_run_that_is_killed_before_it_has_stored_anything_leaves_its_folder_to_the_next(simclock):
    (simclock.folder / "large").write_bytes(b"x" * 300000)
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"a": {"run": "true", "files": ["large"]}}})
    out, fault = simclock.folder / "out", DiskFault(simclock).begin("read", "*/large")
    first = Run(simclock, out, ["run", scenario, "--cores=1", "--out", out], fault.wrapper)
    wait_for(lambda: fault.has_struck and (out / "agents/host0/runs").exists(), "the file to be read")
    first.process.kill()
    first.process.wait()
    assert sorted(os.listdir(out)) == [".lock", "agents"]
    simclock.run(scenario, out=out).verify()


@pytest.mark.parametrize(
    "call, pattern, last_made, on_cluster",
    [
        ("open", "*/records/run.json*", "guests", False),
        ("open", "*/.reserve", "guests", False),
        ("open", "*/records/replay*", "summary.json", False),
        ("open", "*/records/replay*", "summary.json", True),
        ("write", "*/setup*", "hosts.json", False),
    ],
)
def test_a_run_that_is_killed_before_its_hosts_know_it_leaves_its_folder_to_the_next(
    simclock, call, pattern, last_made, on_cluster
):
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"a": {"run": "echo hello"}}})
    hosts = {"cluster": start_cluster(simclock, simclock.folder, 2)} if on_cluster else {"hosts": 2}
    out, fault = simclock.folder / "out", DiskFault(simclock).begin(call, pattern)
    first = Run(simclock, out, ["run", scenario, *flags(hosts), "--cores=1", "--out", out], fault.wrapper)
    wait_for(lambda: fault.has_struck and (out / last_made).exists(), "the call")
    signal_family(first.process.pid, signal.SIGKILL)
    first.process.wait()
    if last_made != "guests":
        resumed = simclock("resume", out, status=1)
        assert "`simclock run` may use that again" in resumed.stdout + resumed.stderr
    (out / "records/notes.json").write_text("mine")
    assert "already holds a run" in simclock.run(scenario, out=out, status=2, **hosts).said
    (out / "records/notes.json").unlink()
    assert simclock.run(scenario, out=out, **hosts).stdout("a") == "hello\n"


@pytest.mark.parametrize("lost", [[], ["summary.json"]])
def test_a_folder_whose_records_are_only_with_its_agents_is_left_to_no_other_run(simclock, lost):
    scenario = {"duration": "1s", "guests": {"a": {"run": "echo hello"}}}
    run = simclock.run(scenario)
    (run.dir / "summary.json").write_text(json.dumps({"run": run.summary["run"], "status": "running"}))
    for pattern in "hosts.json", "progress.jsonl", "usage.json", "records/*", *lost:
        for file in run.dir.glob(pattern):
            file.unlink()
    (run.dir / "guests/a/stdout").write_text("")
    assert "already holds a run" in simclock.run(scenario, out=run.dir, status=2).said


def kill_at_start(simclock, call, pattern, last_made, **hosts):
    out, fault = simclock.fresh_path("out"), DiskFault(simclock).begin(call, pattern)
    words = ["run", simclock.scenario_file(BRIEF), *flags(hosts), "--cores=1", "--out", out]
    first = Run(simclock, out, words, fault.wrapper)
    wait_for(lambda: fault.has_struck and (out / last_made).exists(), "the call")
    signal_family(first.process.pid, signal.SIGKILL)
    first.process.wait()
    return first


def require_refusal(simclock, out, **hosts):
    def contents():
        return {path: path.is_file() and path.read_bytes() for path in out.rglob("*")}

    before = contents()
    assert "already holds a run" in simclock.run(BRIEF, out=out, status=2, **hosts).said
    assert contents() == before


@pytest.mark.parametrize(
    "name",
    ["records/run.json.mine", "agents/notes", "agents/host0/notes", "agents/host0/runs/other/vote", "usage.json/notes"],
)
def test_a_false_starts_folder_is_refused_if_it_has_a_file_of_the_users(simclock, name):
    out = kill_at_start(simclock, "open", "*/records/replay*", "summary.json", hosts=2).dir
    (out / name).parent.mkdir(parents=True, exist_ok=True)
    (out / name).write_text("mine")
    require_refusal(simclock, out)


@pytest.mark.parametrize("name", ["run.json", "network.json", "manifest.json", "origins.json"])
def test_a_users_own_records_are_not_taken_for_a_false_start(simclock, name):
    out = simclock.folder / "out"
    (out / "guests").mkdir(parents=True)
    (out / "records").mkdir()
    (out / "records" / name).write_text('{"mine": 1}')
    require_refusal(simclock, out)


@pytest.mark.parametrize("cluster_file", ["the same", "the same, with other hosts", "none"])
def test_a_folder_that_shows_less_than_its_clusters_hosts_have_saved_is_refused(simclock, cluster_file):
    """Its summary may be the only note of the run's id."""
    cluster = start_cluster(simclock, simclock.folder, 2)
    listed = cluster.read_text()
    out = kill_at_start(simclock, "write", "*.tape", "hosts.json", cluster=cluster).dir
    simclock("resume", shutil.copytree(out, simclock.folder / "elsewhere"))
    for tape in out.glob("records/*.tape"):
        tape.unlink()
    if cluster_file == "the same, with other hosts":
        (simclock.folder / "other").mkdir()
        cluster.write_text(start_cluster(simclock, simclock.folder / "other", 2).read_text())
    require_refusal(simclock, out, **({} if cluster_file == "none" else {"cluster": cluster}))
    cluster.write_text(listed)
    simclock("collect", out)
    assert (out / "guests/a/stdout").read_text() == "hello\n"


@pytest.mark.parametrize("hosts_answer", [True, False])
def test_the_folder_of_a_collect_that_was_killed_at_its_start_is_refused(simclock, make_rig, hosts_answer):
    rig = make_rig(2)
    run = rig.start(BRIEF).wait()
    out = simclock.folder / "collected"
    for name in "records", "guests":
        (out / name).mkdir(parents=True)
    begun = {key: run.summary[key] for key in ("run", "cluster_file", "hosts")}
    (out / "summary.json").write_text(json.dumps({**begun, "status": "running"}))
    for host in () if hosts_answer else (0, 1):
        rig.kill_agent(host)
    scenario = simclock.scenario_file(BRIEF)
    assert "already holds a run" in rig.command("run", scenario, out, out=out).wait(2).said


def test_a_folder_whose_agents_have_lost_only_their_setup_is_refused(simclock):
    run = simclock.run(BRIEF, hosts=2)
    (run.dir / "summary.json").write_text(json.dumps({"run": run.summary["run"], "status": "running"}))
    for pattern in "progress.jsonl", "records/*", "agents/*/runs/*/setup", "agents/*/runs/*/parity/setup":
        for file in run.dir.glob(pattern):
            file.unlink()
    (run.dir / "guests/a/stdout").write_text("")
    shutil.rmtree(run.dir / "guests/a/files", ignore_errors=True)
    require_refusal(simclock, run.dir)


def test_the_folder_of_a_coordinator_that_is_only_held_up_at_its_start_is_refused(simclock):
    out, fault = simclock.folder / "out", DiskFault(simclock).begin("open", "*/records/replay*")
    first = Run(simclock, out, ["run", simclock.scenario_file(BRIEF), "--cores=1", "--out", out], fault.wrapper)
    wait_for(lambda: fault.has_struck and (out / "summary.json").exists(), "the call")
    assert "another simclock command" in simclock.run(BRIEF, out=out, status=2).said
    fault.end()
    assert first.wait().stdout("a") == "hello\n"
