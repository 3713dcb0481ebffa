"""What becomes of a results folder that is moved, added to, or given the wrong hosts, and of one whose end is cut short."""

import copy
import errno
import fcntl
import json
import os
import shutil
import signal
import subprocess
import time

import pytest

from checker.evidence import read_progress
from support.disk_faults import DiskFault, rot
from support.harness import Run, signal_family, wait_for
from support.local_cluster import start_cluster
from support.mishaps import killed
from support.printing import shell
from support.releases import RELEASED
from support.small_scenarios import HELLO, SHADOW
from support.tables import rows_of
from support.talkers import await_saved, talkers


def contents_of(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file() and "agents" not in file.parts}


@pytest.mark.parametrize("on_a_cluster", [False, True])
@pytest.mark.parametrize("how", ["moved", "removed"])
def test_a_run_writes_nothing_into_the_next_folder_at_its_path(simclock, on_a_cluster, how):
    hosts = {"cluster": start_cluster(simclock, simclock.folder, 2)} if on_a_cluster else {"hosts": 2}
    other = simclock.run(talkers(1), seed=2, **hosts)
    expected = simclock.run(talkers(), **hosts).digest
    with simclock.held_at(2):
        run = simclock.start(talkers(), host_timeout="1h", checkpoint_every="1h", **hosts)
        await_saved(run)
        # Its coordinator has no thread in a write while it is held here.
        wait_for(lambda: run.progress[-1]["saved_until_ns"] == run.summary["saved_until_ns"] == 2e9, "the gate")
        signal_family(run.process.pid, signal.SIGSTOP)
        os.waitpid(run.process.pid, os.WUNTRACED)
        moved = run.dir.rename(simclock.fresh_path("moved"))
        if how == "removed":
            shutil.rmtree(moved, ignore_errors=True)
        before = contents_of(other.dir.rename(run.dir))
        signal_family(run.process.pid, signal.SIGCONT)
    assert "was moved or removed" in run.wait(1).said
    assert contents_of(run.dir) == before
    if how == "moved":
        assert simclock.start_resume(moved).wait().digest == expected


def test_a_study_starts_no_run_in_the_next_folder_at_its_path(simclock):
    cluster = start_cluster(simclock, simclock.folder, 2)
    with simclock.held_at(2):
        study = simclock.start(talkers(), cluster=cluster, seeds="1..3")
        wait_for(lambda: (study.dir / "seed-1/progress.jsonl").exists(), "the first run")
        study.process.send_signal(signal.SIGSTOP)
        os.waitpid(study.process.pid, os.WUNTRACED)
        moved = study.dir.rename(simclock.fresh_path("moved"))
        study.dir.mkdir()
        study.process.send_signal(signal.SIGCONT)
    assert "was moved or removed" in study.wait(1).said and os.listdir(study.dir) == []
    subprocess.run(["flock", moved / "seed-1", "true"], check=True)
    simclock("resume", moved)


def test_collect_mends_a_guests_files_and_leaves_all_else(simclock):
    script = "mkdir sub lost; for f in sound sub/changed lost/file taken; do echo $f >$f; done; ln -s sound link"
    run = simclock.run({"duration": "1s", "guests": {"g": shell(script)}})
    files = run.files("g")
    inode = (files / "sound").stat().st_ino
    (files / "sub/changed").write_text("sub/CHANGED\n")
    shutil.rmtree(files / "lost")
    (files / "lost").symlink_to(simclock.folder)
    (files / "link").unlink()
    (files / "link").symlink_to("other")
    (files / "taken").unlink()
    (files / "taken").mkdir()
    for name in ["mine", "sub/mine", "taken/mine"]:
        (files / name).write_text("analysis")
    simclock("collect", run.dir)
    run.verify()
    assert [(files / name).read_text() for name in ["mine", "sub/mine", "taken~2/mine"]] == ["analysis"] * 3
    assert (files / "sound").stat().st_ino == inode and not (simclock.folder / "file").exists()
    assert sorted(os.listdir(files.parent)) == ["files", "stderr", "stdout"]


@pytest.mark.parametrize("flags", [{}, {"as_new_run": True}])
def test_a_resume_on_the_wrong_cluster_does_not_bar_the_right_hosts(simclock, flags):
    with simclock.held_at(2):
        run = simclock.start(talkers(), hosts=2)
        await_saved(run)
        run.process.send_signal(signal.SIGINT)
        run.wait(1)
    simclock("resume", run.dir, cluster=start_cluster(simclock, simclock.folder), status=1, **flags)
    simclock("resume", run.dir)


@pytest.mark.parametrize("error", [0, errno.ENOSPC], ids=["killed", "full"])
def test_a_shadow_run_has_not_ended_before_its_layout_is_whole(simclock, error):
    file = simclock.scenario_file(SHADOW + "    host_option_defaults: {pcap_enabled: true}\n")
    fault = DiskFault(simclock).begin("write", "*/eth0.pcap", error)
    run = Run(simclock, simclock.folder / "out", ["run", file, "--cores", "1", "--out", "out"], fault.wrapper)
    wait_for(lambda: fault.has_struck or run.status is not None, "the capture")
    assert not (run.wait(1) if error else killed(run)).summary["ended"]
    simclock("resume", run.dir)
    assert (run.dir / "hosts/server/eth0.pcap").stat().st_size > 0


def test_a_run_has_not_ended_before_its_metrics_and_events_are_taken(simclock):
    scenario = {
        "duration": "1s",
        "guests": {"g": shell("echo v=5; sleep 0.5")},
        "metrics": {"v": {"match": "v=(.*)"}},
        "events": [{"at": "300ms", "kill": {"last_printed": "never", "among": ["g"]}}],
    }
    # Only they read this file.
    fault = DiskFault(simclock).begin("read", "*/records/run.json", errno.EIO)
    words = ["run", simclock.scenario_file(scenario), "--cores", "1", "--out", "out"]
    run = Run(simclock, simclock.folder / "out", words, fault.wrapper).wait(1)
    assert "Input/output error" in run.summary["reason"] and not run.summary["ended"]
    simclock("resume", run.dir)
    assert run.summary["metrics"] == {"v": 5} and run.summary["events"][0]["action"] == "nobody"


def test_a_value_may_end_as_a_studys_own_files_do(simclock):
    scenario = {"duration": "1s", "vars": {"f": "a"}, "guests": {"g": {"run": "echo {{f}}"}}}
    values = ["a", "a.log", "a.cluster.yaml", "a.set-aside-1"]
    study = simclock.run(scenario, vary="vars.f=" + ",".join(values))
    folders = [study.dir / row["folder"] for row in rows_of(study)]
    assert [(folder / "guests/g/stdout").read_text().strip() for folder in folders] == values
    assert [folder.name == f"f-{value}" for folder, value in zip(folders, values)] == [True, False, False, False]
    # As an earlier release named them.
    folders[2].rename(study.dir / "f-a.cluster.yaml")
    saved = json.loads((study.dir / "study.json").read_text())
    del saved["names_may_clash"]
    (study.dir / "study.json").write_text(json.dumps({**saved, "points": [[values[2]]]}))
    assert "1 completed" in simclock("status", study.dir).stdout


def test_a_studys_table_has_every_digit_of_a_metric(simclock):
    metrics = {"v": {"match": "v=(.*)"}}
    study = simclock.run(
        {"duration": "1s", "guests": {"g": {"run": "echo v=1893456001.001362"}}, "metrics": metrics}, seeds="1"
    )
    assert rows_of(study)[0]["v"] == "1893456001.001362"


def test_a_studys_table_rounds_only_sums_and_means(simclock):
    script = "echo a=0.1; echo a=0.2; echo b=0.30000000000000004; echo c=1893456001.001362; echo d=9007199254740991"
    kinds = {"mean": "a mean", "sum": "a sum", "exact": "b max", "time": "c mean", "bytes": "d sum", "none": "e mean"}
    script, kinds["third"] = script + "; echo f=1; echo f=0; echo f=0", "f mean"
    metrics = {name: {"match": kind[0] + "=(.*)", "reduce": kind[2:]} for name, kind in kinds.items()}
    study = simclock.run({"duration": "1s", "guests": {"g": shell(script)}, "metrics": metrics}, seeds="1")
    cells = [rows_of(study)[0][name] for name in kinds]
    assert cells == [
        "0.15",
        "0.3",
        "0.30000000000000004",
        "1893456001.001362",
        "9007199254740991",
        "",
        "0.333333333333",
    ]
    assert json.loads((study.dir / "seed-1/summary.json").read_text())["metrics"]["sum"] == 0.3
    (study.dir / "seed-1/records/metrics.json").write_text("{")
    simclock("report", study.dir)
    assert rows_of(study)[0]["third"] == "0.3333333333333333"


def test_the_summary_keeps_up_with_a_manifest_whose_last_sync_fails(simclock):
    fault = DiskFault(simclock)
    with simclock.held_at(1) as gate:
        words = ["run", simclock.scenario_file(talkers()), "--hosts", "2", "--cores", "1", "--out", "out"]
        run = Run(simclock, simclock.folder / "out", [*words, "--checkpoint-every", "1h"], fault.wrapper)
        wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in run.progress), "the gate")
        # Output is written between the two syncs of records/, and a lease holds the writer there.
        with (run.dir / "guests/g0/stdout").open() as output:
            fcntl.fcntl(output, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(output, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            gate.move_to(2 * 10**9)
            wait_for(lambda: fcntl.fcntl(output, fcntl.F_GETLEASE) == fcntl.F_UNLCK, "more output")
            fault.begin("sync", "*/out/records", errno.EIO)
        run.wait(1).verify()


def test_a_shadow_host_may_have_the_name_of_a_group(simclock):
    host = {"quantity": 2, "network_node_id": 0, "processes": [{"path": "/usr/bin/ping", "args": "-c 1 relay2"}]}
    configuration = {
        "general": {"stop_time": "2s"},
        "network": {"graph": {"type": "1_gbit_switch"}},
        "host_option_defaults": {"pcap_enabled": True},
        "hosts": {"relay": host, "relay1": copy.deepcopy(host)},
    }
    run = simclock.run(configuration)
    sizes = [(run.dir / "hosts" / name / "eth0.pcap").stat().st_size for name in ["relay1", "relay11", "relay2"]]
    assert sizes[0] == sizes[1] < sizes[2]


def test_a_refused_command_leaves_a_study_as_it_was(simclock, make_rig):
    rig = make_rig(1)
    rig.kill_agent(0)
    out, refused = simclock.folder / "study", {"placement": None, "seeds": "2..3"}
    scenario = simclock.scenario_file(HELLO)
    rig.command("run", scenario, out, out=out, set="duration=2s", **refused).wait(2)
    assert not out.exists()
    before = contents_of(simclock.run(scenario, out=out, seeds="1").dir)
    rig.command("run", scenario, out, out=out, **refused).wait(2)
    assert contents_of(out) == before


def test_a_study_outlives_the_folder_that_it_was_started_from(simclock):
    (simclock.folder / "gone").mkdir()
    with simclock.held_at(1):
        out = simclock.folder / "study"
        words = ["run", simclock.scenario_file(talkers()), "--hosts", "2", "--cores", "1", "--seeds", "1", "--out", out]
        study = Run(simclock, out, words, ["env", "--chdir=gone"])
        wait_for(lambda: any(line["saved_until_ns"] for line in read_progress(out / "seed-1")), "saved records")
        study.process.send_signal(signal.SIGINT)
        study.wait(1)
    (simclock.folder / "gone").rmdir()
    simclock("resume", out)


def test_collect_keeps_a_crashs_backtrace(simclock):
    run = simclock.run({"duration": "1s", "guests": {"g": shell("kill -SEGV $$")}}, 1)
    reason = run.summary["reason"]
    simclock("collect", run.dir)
    assert "crashed here" in reason and run.summary["reason"] == reason


def test_damage_to_the_tapes_origins_is_no_second_history(simclock):
    run = simclock.run(HELLO)
    file = run.dir / "records/origins.json"
    file.write_text(file.read_text().replace('"000001-', '"000003-'))
    simclock("collect", run.dir)


def test_a_keygen_that_fails_leaves_no_file(simclock):
    fault = DiskFault(simclock).begin("write", "*/key", errno.ENOSPC)
    Run(simclock, None, ["keygen", "key"], fault.wrapper).process.wait()
    assert fault.has_struck
    simclock("keygen", "key")


def test_verify_fails_a_summary_whose_metric_was_changed(simclock):
    metrics = {"v": {"match": "v=(.*)"}, "none": {"match": "w=(.*)"}}
    run = simclock.run({"duration": "1s", "guests": {"g": {"run": "echo v=5"}}, "metrics": metrics})
    for figure, status in [(5, 0), (6, 1), (None, 1)]:
        (run.dir / "summary.json").write_text(json.dumps({**run.summary, "metrics": {"v": figure, "none": None}}))
        simclock("verify", run.dir, status=status)
    (run.dir / "records/metrics.json").write_text("{")
    simclock("verify", run.dir, status=1)
    simclock("collect", run.dir)
    run.verify()


def test_collect_keeps_a_figure_that_an_earlier_release_took(simclock):
    """0.3.0 ran `unfinished.yaml`, beside it, whose output ends in `v=5` with no newline."""
    folder = shutil.copytree(RELEASED / "format-1-agents-3-commit-2857349/unfinished", simclock.folder / "old")
    simclock("verify", folder)
    for loses_records in False, False, True:
        if loses_records:
            shutil.rmtree(folder / "records")
        simclock("collect", folder)
        summary = json.loads((folder / "summary.json").read_text())
        assert summary["metrics"] == {"v": 5, "w": 1} and "this release would give null" in summary["warnings"][0]
        simclock("verify", folder)


def test_collect_mends_a_wrong_figure_although_the_kept_ones_are_lost(simclock):
    run = simclock.run({"duration": "1s", "guests": {"g": shell("echo v=1")}, "metrics": {"v": {"match": "v=(.*)"}}})
    (run.dir / "records/metrics.json").unlink()
    (run.dir / "summary.json").write_text(json.dumps({**run.summary, "metrics": {"v": 9}}))
    simclock("collect", run.dir)
    assert run.summary["metrics"] == {"v": 1}


@pytest.mark.parametrize("figures", [{"v": 1}, {"v": 9}, {}, {"v": 1, "other": 2}])
def test_verify_misses_the_kept_figures_until_collect_takes_them_again(simclock, figures):
    run = simclock.run({"duration": "1s", "guests": {"g": shell("echo v=1")}, "metrics": {"v": {"match": "v=(.*)"}}})
    (run.dir / "records/metrics.json").unlink()
    stale = ["the metric v stays as it was first taken; this release would give 1"]
    (run.dir / "summary.json").write_text(json.dumps({**run.summary, "metrics": figures, "warnings": stale}))
    assert "metrics.json is missing" in simclock("verify", run.dir, status=1).stdout
    simclock("collect", run.dir)
    assert run.summary["metrics"] == {"v": 1} and not run.warnings
    run.verify()


def test_verify_misses_the_figures_that_0_4_0_kept(simclock):
    folder = shutil.copytree(RELEASED / "format-1-agents-4/full", simclock.folder / "old")
    (folder / "records/metrics.json").unlink()
    assert "metrics.json is missing" in simclock("verify", folder, status=1).stdout


def test_a_studys_table_shows_no_noise_of_a_sum_that_cancels(simclock):
    cases = {"a": "0.1 0.2 -0.3", "b": "1e12 0.1 -1e12", "c": "1e300 -2.5e-300 -1e300", "d": "1e308 1e308"}
    script = "; ".join(f"printf '{name}=%s\\n' {numbers}" for name, numbers in cases.items())
    metrics = {name: {"match": f"{name}=(.*)", "reduce": "sum"} for name in cases}
    metrics["mean"] = {"match": "b=(.*)", "reduce": "mean"}
    study = simclock.run({"duration": "1s", "guests": {"g": shell(script)}, "metrics": metrics}, seeds="1")
    (row,) = rows_of(study)
    assert [row[name] for name in metrics] == ["0", "0.1", "-2.5e-300", "", "0.0333333333333"]


def test_a_report_that_cannot_be_written_fails(simclock):
    """The failure used to stop the reading of the trace beside it, in most tries, and so to hang."""
    pinger = {"run": "ping -q -i 0.1 -c 3000 b"}
    run = simclock.run({"duration": "400s", "guests": {"a": pinger, "b": {"run": "sleep 399"}}})
    (run.dir / "links.csv").mkdir()
    for _ in range(20):
        assert "links.csv" in simclock("report", run.dir, status=1).stderr


def test_the_start_of_a_log_is_read_before_later_damage(simclock):
    script = "printf half; sleep 0.5; echo ' a line'; for i in $(seq 300); do echo $i; sleep 0.1; done"
    with simclock.held_at(2):
        run = simclock.start({"duration": "40s", "guests": {"g": shell("echo first; " + script)}}, hosts=2)
        wait_for(lambda: any(line["saved_until_ns"] == 2e9 for line in run.progress), "the gate")
    tape = max(run.wait().dir.glob("records/*.tape"), key=lambda file: file.stat().st_size)
    rot(tape, tape.stat().st_size * 3 // 4)
    simclock("logs", run.dir, status=1)
    assert simclock("logs", run.dir, until="300ms").stdout.split()[3:] == ["first"]


def test_whole_lines_before_damage_are_shown_although_another_is_open(simclock):
    script = "echo first; printf half >&2; sleep 3; for i in $(seq 300); do echo $i; sleep 0.1; done; echo ' more' >&2"
    with simclock.held_at(2):
        run = simclock.start({"duration": "40s", "guests": {"g": shell(script)}}, hosts=2)
        wait_for(lambda: any(line["saved_until_ns"] == 2e9 for line in run.progress), "the gate")
    tape = max(run.wait().dir.glob("records/*.tape"), key=lambda file: file.stat().st_size)
    whole = simclock("logs", run.dir).stdout
    rot(tape, tape.stat().st_size * 3 // 4)
    for flags in [["--until", "1s"], []]:
        shown = simclock("logs", run.dir, *flags, status=1).stdout
        assert "first" in shown and whole.startswith(shown)


def damaged_after_last_words(simclock):
    """Returns the run, and its log as it was before the damage."""
    script = "printf bye >&2; sleep 0.5; echo first; sleep 3; for i in $(seq 300); do echo $i; sleep 0.1; done"
    with simclock.held_at(2):
        run = simclock.start({"duration": "40s", "guests": {"g": shell(script)}}, hosts=2)
        wait_for(lambda: any(line["saved_until_ns"] == 2e9 for line in run.progress), "the gate")
    tape = max(run.wait().dir.glob("records/*.tape"), key=lambda file: file.stat().st_size)
    whole = simclock("logs", run.dir).stdout
    rot(tape, tape.stat().st_size * 3 // 4)
    return run, whole


def test_last_words_before_damage_are_shown(simclock):
    run, whole = damaged_after_last_words(simclock)
    shown = simclock("logs", run.dir, status=1).stdout
    assert "bye" in shown and "first" in shown and whole.startswith(shown)


def test_a_line_that_may_go_on_in_the_damage_is_quoted_with_the_error(simclock):
    run, whole = damaged_after_last_words(simclock)
    shutil.rmtree(run.dir / "guests")
    shown = simclock("logs", run.dir, status=1)
    assert "bye" in whole.splitlines()[0] and shown.stderr.splitlines()[-1] == whole.splitlines()[0]


def test_last_words_before_damage_are_shown_although_the_guests_files_are_gone(simclock):
    run = damaged_after_last_words(simclock)[0]
    shutil.rmtree(run.dir / "guests")
    shown = simclock("logs", run.dir, status=1).stdout
    assert "first" in shown and "bye" in shown


def test_a_refused_study_leaves_no_folder(simclock, make_rig):
    rig = make_rig(1)
    rig.kill_agent(0)
    out = simclock.folder / "new/study"
    rig.command("run", simclock.scenario_file(HELLO), out, out=out, placement=None, seeds="1,2").wait(2)
    assert not out.parent.exists()


def test_a_folder_in_the_way_of_shadows_layout_is_kept_beside_it(simclock):
    script = "mkdir eth0.pcap sh.1000.stdout; touch eth0.pcap/x sh.1000.stdout/y file"
    scenario = SHADOW.replace("/bin/echo, args: hello", f"/bin/sh, args: [-c, '{script}']")
    run = simclock.run(scenario + "    host_option_defaults: {pcap_enabled: true}\n")
    host = run.dir / "hosts/server"
    (host / "file").unlink()
    (host / "file/mine").mkdir(parents=True)
    simclock("collect", run.dir)
    assert all((host / name).is_file() for name in ["eth0.pcap", "sh.1000.stdout", "file", "eth0.pcap~2/x"])
    assert (host / "file~2/mine").exists()


def test_collect_sets_a_guests_folder_aside_only_once(simclock):
    script = "mkdir -p eth0.pcap/in eth0.pcap~2 sh.1000.stdout; touch eth0.pcap/in/x eth0.pcap~2/y sh.1000.stdout/z"
    scenario = SHADOW.replace("/bin/echo, args: hello", f"/bin/sh, args: [-c, '{script}']")
    run = simclock.run(scenario + "    host_option_defaults: {pcap_enabled: true}\n")
    host = run.dir / "hosts/server"
    assert all((host / name).is_file() for name in ["eth0.pcap~3/in/x", "eth0.pcap~2/y", "sh.1000.stdout~2/z"])
    (host / "eth0.pcap~3/mine").write_text("notes")
    before = contents_of(host)
    simclock("collect", run.dir)
    assert contents_of(host) == before


def test_a_shadow_run_ends_on_a_file_system_without_hard_links(simclock):
    scenario = SHADOW.replace("/bin/echo, args: hello", "/bin/sh, args: [-c, 'echo hello | tee file; ln -s file link']")
    fault = DiskFault(simclock).begin("linkat", "*/hosts/*", errno.EPERM)
    words = ["run", simclock.scenario_file(scenario), "--cores", "1", "--out", "out"]
    host = Run(simclock, simclock.folder / "out", words, fault.wrapper).wait().dir / "hosts/server"
    assert [(host / name).read_text() for name in ["file", "link", "sh.1000.stdout"]] == ["hello\n"] * 3
    assert fault.has_struck and (host / "link").is_symlink()


def test_local_hosts_do_not_make_a_moved_folder_again(simclock):
    out = simclock.folder / "out"
    fault = DiskFault(simclock).begin("mkdir", out / "agents")
    run = Run(simclock, out, ["run", simclock.scenario_file(HELLO), "--cores", "1", "--out", out], fault.wrapper)
    wait_for(lambda: fault.has_struck, "the agent to start")
    out.rename(simclock.folder / "moved")
    fault.end()
    assert "was moved or removed" in run.wait(1).said and not out.exists()


@pytest.mark.parametrize("call, pattern", [("mkdir", "*/runs/*/scratch"), ("stat", "*/runs/*/scratch/*/*")])
def test_nor_do_they_as_their_workers_start(simclock, call, pattern):
    out = simclock.folder / "out"
    fault = DiskFault(simclock).begin(call, pattern)
    words = ["run", simclock.scenario_file(HELLO), "--cores", "1", "--host-timeout", "3s", "--out", out]
    run = Run(simclock, out, words, fault.wrapper)
    wait_for(lambda: fault.has_struck, "the agent to get there")
    out.rename(simclock.folder / "moved")
    fault.end()
    assert "was moved or removed" in run.wait(1).said and not out.exists()


def test_local_agents_leave_the_votes_alone_in_a_backup_that_takes_their_folders_place(simclock):
    out, backup, fault = simclock.folder / "out", simclock.folder / "backup", DiskFault(simclock)
    words = ["run", simclock.scenario_file(talkers()), "--hosts", "2", "--host-timeout", "1h", "--out", out]
    with simclock.held_at(1) as gate:
        run = Run(simclock, out, [*words, "--checkpoint-every", "1h"], fault.wrapper)
        wait_for(lambda: any(line["saved_until_ns"] == 1e9 for line in run.progress), "the gate")
        shutil.copytree(out, backup, ignore=shutil.ignore_patterns("scratch", "*.partial", ".lock"))
        gate.move_to(2 * 10**9)
        wait_for(lambda: run.progress[-1]["saved_until_ns"] == 2e9, "the gate")
        fault.begin("open", "*/runs/*/vote")
    wait_for(lambda: sum(what == "hit" for what, _ in fault.calls) == 2, "both agents to look at their votes")
    # Or it would see the change first, and end them.
    run.process.send_signal(signal.SIGSTOP)
    votes = {vote.relative_to(backup): vote.read_bytes() for vote in backup.glob("agents/*/runs/*/vote")}
    out.rename(simclock.folder / "moved")
    backup.rename(out)
    fault.end()
    time.sleep(0.5)
    run.process.send_signal(signal.SIGCONT)
    run.wait(1)
    assert {vote.relative_to(out): vote.read_bytes() for vote in out.glob("agents/*/runs/*/vote*")} == votes


def test_a_refused_addition_leaves_no_inputs_in_a_study(simclock, make_rig):
    rig = make_rig(1)
    rig.kill_agent(0)
    for name in "ab":
        (simclock.folder / name).write_text(name)
    guest = {"run": "cat file", "files": {"file": "{{f}}"}}
    scenario = simclock.scenario_file({"duration": "1s", "vars": {"f": "a"}, "guests": {"g": guest}})
    out = simclock.run(scenario, vary="vars.f=a").dir
    before = contents_of(out)
    rig.command("run", scenario, out, out=out, placement=None, vary="vars.f=b").wait(2)
    assert contents_of(out) == before
    (simclock.folder / "b").unlink()
    simclock("resume", out)


def test_a_write_that_was_held_up_stays_out_of_the_next_folder_at_its_path(simclock):
    run, other = simclock.run(HELLO), simclock.run(HELLO)
    fault = DiskFault(simclock).begin("open", run.dir / "summary.json.partial")
    collect = Run(simclock, run.dir, ["collect", run.dir], fault.wrapper)
    wait_for(lambda: fault.has_struck, "the summary")
    run.dir.rename(simclock.folder / "moved")
    before = contents_of(other.dir.rename(run.dir))
    fault.end()
    collect.wait(None)
    assert contents_of(run.dir) == before


def everything_in(folder):
    return {path: path.is_file() and path.read_bytes() for path in folder.rglob("*")}


@pytest.mark.parametrize(
    "command, call, name",
    [
        ("collect", "open", "records/*.tape"),
        ("collect", "open", "records/manifest.json.next"),
        ("collect", "open", "guests/server/stdout"),
        ("collect", "mkdir", "guests/server/files.next"),
        ("collect", "mkdir", "hosts"),
        ("collect", "sync", "summary.json.partial"),
        ("report", "open", "links.csv.partial"),
    ],
)
def test_no_change_that_was_held_up_reaches_the_next_folder(simclock, command, call, name):
    run = simclock.run(SHADOW)
    if command == "collect":
        for part in "records", "guests", "hosts":
            shutil.rmtree(run.dir / part)
    fault = DiskFault(simclock).begin(call, run.dir / name)
    held_up = Run(simclock, run.dir, [command, run.dir], fault.wrapper)
    wait_for(lambda: fault.has_struck, "the change")
    moved = run.dir.rename(simclock.folder / "moved")
    for folder in "records", "guests/server":
        (run.dir / folder).mkdir(parents=True)
    (run.dir / "summary.json.partial").write_text("another command's")
    before = everything_in(run.dir)
    fault.end()
    held_up.wait(None)
    assert everything_in(run.dir) == before
    simclock("collect", moved)
    simclock("verify", moved)


@pytest.mark.parametrize("call, name", [("open", "inputs.json.partial"), ("open", "seed-1.log"), ("mkdir", "seed-1")])
def test_a_study_that_was_held_up_leaves_the_next_folder_alone(simclock, call, name):
    out = simclock.folder / "out"
    fault = DiskFault(simclock).begin(call, out / name)
    words = ["run", simclock.scenario_file(HELLO), "--seeds=1", "--cores=1", "--out", out]
    study = Run(simclock, out, words, fault.wrapper)
    wait_for(lambda: fault.has_struck, "the change")
    moved = out.rename(simclock.folder / "moved")
    out.mkdir()
    fault.end()
    assert "was moved or removed" in study.wait(1).said
    assert os.listdir(out) == []
    simclock("resume", moved)
