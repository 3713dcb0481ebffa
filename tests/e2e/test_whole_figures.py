"""Nothing that a command prints comes from part of its input, unless it says so."""

import csv
import fcntl
import json
import os
import pty
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from harness import wait_for
from open_bugs import on_the_way, open_bug
from test_released_results import RELEASED
from test_studies import rows_of


def measured(simclock, guest, pattern="v=([0-9]+)", reduce="max", **more):
    metrics = {"v": {"match": pattern, "reduce": reduce}}
    run = simclock.run({"duration": "3s", "end_early": False, "guests": {"g": guest}, "metrics": metrics, **more})
    return run.summary["metrics"]["v"], " ".join(run.warnings)


def shell(script, **more):
    return {"run": ["sh", "-c", script], **more}


@pytest.mark.parametrize(
    "script, expect, events",
    [
        ("printf 'v=500\\nv=5'; sleep 99", "running", []),
        ("printf 'v=500\\nv=5'; sleep 99", "any", []),
        (
            "test -e ran && exec echo 1; touch ran; sync; printf 'v=500\\nv=5'; sleep 9",
            "any",
            [{"at": "1s", "kill": "g", "for": "1s"}],
        ),
        ("(echo v=500; printf '%4086s\\nv=500\\n' ''; sleep 9) | timeout 1 sed ''; true", "any", []),
    ],
    ids=["running", "any", "killed", "buffered"],
)
def test_a_metric_takes_no_number_that_was_cut_short(simclock, script, expect, events):
    figure, warnings = measured(simclock, shell(script, expect=expect), reduce="min", events=events)
    assert figure == 500 and "never finished" in warnings


@pytest.mark.parametrize(
    "ending, keys, events",
    [
        ("exec sleep 9", {"stop": "1s"}, []),
        ("exec sleep 9", {"stop": "1s", "kind": "vm"}, []),
        ("exec sleep 9", {}, [{"at": "1s", "signal": "g", "with": "SIGKILL"}]),
        ("kill -ABRT $$", {"expect": "any"}, []),
        ("sh -c 'kill -KILL $$' 2>&-; exit $?", {"expect": 137}, []),
    ],
    ids=["stopped", "stopped-vm", "signalled", "crashed", "under-a-shell"],
)
def test_a_metric_takes_no_number_that_a_signal_cut_short(simclock, vm_kernel, ending, keys, events):
    guest = shell(f"printf 'v=500\\nv=5'; {ending}", **keys)
    figure, warnings = measured(simclock, guest, reduce="min", events=events)
    assert figure == 500 and "never finished" in warnings


@pytest.mark.parametrize("kind", ["process", "vm"])
@pytest.mark.parametrize("rest", ["echo", "echo v=700", "sleep 1; echo 1", "true"])
def test_a_metric_joins_no_stump_to_another_processs_output(simclock, vm_kernel, kind, rest):
    guest = shell(f"echo v=500; {{ sh -c 'printf v=5; kill -KILL $$'; }} 2>&-; {rest}", kind=kind)
    figure, warnings = measured(simclock, guest, reduce="min")
    assert figure == 500 and "never finished" in warnings


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_processes_that_end_by_themselves_may_share_a_line(simclock, vm_kernel, kind):
    guest = shell("printf v=; /bin/echo -n 5; { sh -c 'kill -KILL $$'; } 2>&-; /bin/echo 00", kind=kind)
    assert measured(simclock, guest) == (500, "")


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_line_whose_writer_died_stands_alone_in_the_log(simclock, vm_kernel, kind):
    guest = shell("{ sh -c 'printf half; sleep 1; kill -KILL $$'; } 2>&-; echo whole", kind=kind)
    run = simclock.run({"duration": "3s", "guests": {"g": guest}})
    lines = [line.split() for line in simclock("logs", run.dir).stdout.splitlines()]
    assert [(int(float(line[0])), line[-1]) for line in lines] == [(0, "half"), (1, "whole")]
    assert run.stdout("g") == "halfwhole\n"
    run.verify()


@pytest.mark.parametrize("command", ["logs", "trace"])
def test_an_unfinished_run_whose_manifest_has_no_checksum_is_held_to_its_summary(simclock, command):
    with simclock.held_at(4):
        run = simclock.start({"duration": "9s", "guests": {"g": shell("while sleep 1; do date; done")}}, hosts=2)
        wait_for(lambda: run.progress and run.progress[-1]["saved_until_ns"] >= 3e9, "saved records")
        run.process.send_signal(signal.SIGINT)
        run.wait(status=1)
    file = run.dir / "records/manifest.json"
    manifest = json.loads(file.read_text())
    del manifest["checksum"]
    file.write_text(json.dumps(manifest))
    simclock(command, run.dir)
    file.write_text(json.dumps({**manifest, "saved_until_ns": 10**9}))
    assert "manifest.json stops at 1.0" in simclock(command, run.dir, status=1).stderr


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_metric_takes_the_last_line_of_a_program_that_has_ended(simclock, kind):
    assert measured(simclock, shell("printf v=7", expect="any", kind=kind)) == (7, "")


def test_a_metric_drops_no_line_that_matches(simclock):
    assert measured(simclock, shell("echo v=7; echo v=812.5."), "v=([0-9.]+)") == (812.5, "")
    assert measured(simclock, shell("echo v=7; printf '\\377 v=9\\n'"), "^.*v=([0-9]+)") == (9, "")
    assert measured(simclock, shell("echo v=1,250; echo v=7"), "v=([0-9,]+)", "last") == (7, "")
    figure, warnings = measured(simclock, shell("echo v=1,250; echo v=7"), "v=([0-9,]+)")
    assert figure is None and "'1,250', which g printed" in warnings


def test_a_line_with_no_newline_comes_at_its_own_time(simclock):
    guests = {"early": {"run": "printf v=1"}, "late": {"start": "2s", "run": "echo v=2"}}
    run = simclock.run({"duration": "9s", "guests": guests, "metrics": {"v": {"match": "v=(.)"}}})
    assert run.summary["metrics"] == {"v": 2}
    assert [line.split()[-1] for line in simclock("logs", run.dir).stdout.splitlines()] == ["v=1", "v=2"]


def test_logs_lets_no_guest_command_a_terminal(simclock):
    run = simclock.run({"duration": "1s", "guests": {"g": shell("printf '\\033]0;title\\007 \\302\\233 é\\n'")}})
    reader, terminal = pty.openpty()
    assert simclock.spawn(["logs", run.dir], stdout=terminal).wait() == 0
    os.close(terminal)
    with os.fdopen(reader, "rb") as screen:
        assert screen.readline().decode().endswith("\\x1b]0;title\\x07 \\xc2\\x9b é\r\n")
    assert "\033]0;title" in simclock("logs", run.dir).stdout


def test_a_command_whose_answer_cannot_be_written_fails(simclock):
    scenario = simclock.scenario_file("{duration: 1s, guests: {g: {run: echo hello}}}")
    folder = simclock.run(scenario).dir
    for words in ["verify", folder], ["diff", folder, folder], ["status", folder], ["check", scenario]:
        with open("/dev/full", "w") as full:
            command = simclock.spawn(words, stdout=full, stderr=subprocess.PIPE)
        assert b"No space left" in command.communicate()[1] and command.returncode == 1


def test_verify_passes_a_run_that_is_starting(simclock):
    folder = simclock.fresh_path("results")
    folder.mkdir()
    lock = os.open(folder, os.O_RDONLY)
    fcntl.flock(lock, fcntl.LOCK_EX)  # As its coordinator does first of all.
    assert "starting" in simclock("verify", folder).stdout
    ended = simclock.run("{duration: 1s, guests: {g: {run: 'true'}}}")
    for part in "records", "guests":
        (ended.dir / part).rename(folder / part)
    assert "still going on" in simclock("verify", folder).stdout
    os.close(lock)
    simclock("verify", folder, status=1)


def test_verify_judges_no_packet_by_a_pick_that_is_not_saved_yet(simclock):
    lead = "use Time::HiRes qw(time sleep); $| = 1; while (1) { print qq(leading\\n) if int(time * 2) % 3 == {{index}}; sleep 0.05 }"
    guests = {
        "member": {"count": 3, "run": ["perl", "-e", lead], "expect": "any"},
        # Packets to it are a second on their way, so that much is recorded but not yet saved.
        "far": {"access": {"latency": "1s"}, "run": "sleep 99", "expect": "any"},
        "pinger": {
            "run": [f"ping -q -i 0.02 {name}" for name in ("member0", "member1", "member2", "far")],
            "expect": "any",
        },
    }
    kills = {"at": "750ms", "every": "500ms", "count": 15, "for": "100ms"}
    events = [{**kills, "kill": {"last_printed": "leading", "among": "member"}}]
    with simclock.held_at(5):
        run = simclock.start({"duration": "10s", "end_early": False, "guests": guests, "events": events}, hosts=2)
        wait_for(lambda: run.progress and run.progress[-1]["saved_until_ns"] >= 3e9, "saved records")
        run.process.send_signal(signal.SIGINT)
        run.wait(status=1)
    run.verify()


def test_collect_leaves_a_metric_alone_if_the_hosts_have_lost_their_records(simclock):
    run = simclock.run(
        {"duration": "1s", "guests": {"g": {"run": "printf v=7"}}, "metrics": {"v": {"match": "v=(.)"}}}, hosts=2
    )
    for log in run.dir.glob("agents/*/runs/*/records/*"):
        log.unlink()
    simclock("collect", run.dir, status=1)
    assert run.summary["metrics"] == {"v": 7}


def test_a_whole_number_of_up_to_64_bits_keeps_every_digit(simclock):
    numbers = {"last": 1893456000000818282, "max": 2**64 - 1, "min": -(2**63) + 1}
    printed = [2**64 - 2, numbers["max"], numbers["min"] + 1, numbers["min"], numbers["last"]]
    guest = shell("; ".join(f"echo v={number}" for number in printed))
    metrics = {name: {"match": "v=(.*)", "reduce": name} for name in numbers}
    study = simclock.run({"duration": "1s", "guests": {"g": guest}, "metrics": metrics}, seeds="1")
    assert {name: int(rows_of(study)[0][name]) for name in numbers} == numbers
    simclock("collect", study.dir / "seed-1")
    simclock("verify", study.dir / "seed-1")
    assert json.loads((study.dir / "seed-1/summary.json").read_text())["metrics"] == numbers


def test_packets_for_a_paused_guest_keep_the_fates_that_0_2_0_recorded(simclock):
    """`paused` has only the records of `paused.yaml`. In its release, a kill ended a pause."""
    folder = RELEASED / "format-1-agents-2"
    printed = list(csv.DictReader((folder / "expected/paused.csv").open()))
    rows = csv.DictReader(simclock("trace", folder / "paused").stdout.splitlines())
    assert [{key: row[key] for key in printed[0]} for row in rows] == printed


def test_diff_sees_the_output_of_a_shadow_hosts_second_process(simclock):
    processes = [{"path": "/bin/true"}, {"path": "/bin/sh", "args": ["-c", "head -c 9000 /dev/urandom"]}]
    hosts = {"h": {"network_node_id": 0, "processes": processes}}
    scenario = {"general": {"stop_time": "1s"}, "network": {"graph": {"type": "1_gbit_switch"}}, "hosts": hosts}
    first, again, other = (simclock.run(scenario, seed=seed) for seed in (1, 1, 2))
    simclock("diff", first.dir, again.dir)
    assert "sh.1001.stdout" in simclock("diff", first.dir, other.dir, status=1).stdout


@pytest.mark.parametrize("end_early, cell", [(True, ""), (False, "0")])
def test_a_table_does_not_count_the_missed_events_that_0_3_0_did_not(simclock, end_early, cell):
    study = simclock.run({"duration": "2s", "end_early": end_early, "guests": {"g": {"run": "true"}}}, seeds="1")
    file = study.dir / "seed-1/summary.json"
    summary = json.loads(file.read_text())
    del summary["events_after_end"]
    file.write_text(json.dumps(summary))
    simclock("report", study.dir)
    assert rows_of(study)[0]["missed_events"] == cell


def test_what_collect_shows_of_a_log_that_is_partly_lost_verifies(simclock):
    pinger = {"count": 2, "access": {"latency": "20ms"}, "expect": "running", "user": "root"}
    scenario = {"duration": "6s", "guests": {"n": {**pinger, "run": "ping -q -i 0.01 n{{1-index}}"}}}
    with on_the_way():
        with simclock.held_at(2):
            run = simclock.start(scenario, hosts=2)
            wait_for(lambda: any(line["saved_until_ns"] > 1e9 for line in run.progress), "the gate")
            (log,) = run.dir.glob("agents/host1/runs/*/records/*host1.log")
            size = log.stat().st_size
        rest = shutil.copytree(run.wait().dir / "agents", simclock.fresh_path("rest") / "agents").parent
        for copy in rest.glob("agents/*/runs/*/records/*host1.log"):
            os.truncate(copy, size)
        for parity in rest.glob("agents/*/runs/*/parity"):
            shutil.rmtree(parity)
        assert "reach only" in simclock("collect", rest, run=run.summary["run"], status=1).stderr
    simclock("verify", rest)


@pytest.mark.parametrize("latency", ["20ms", "300ms"])
@pytest.mark.parametrize("loses_tape", ["wholly", "in part"])
def test_a_folder_that_is_collected_after_a_loss_shows_just_what_is_whole(simclock, latency, loses_tape):
    """The folder has shown everything before, and has lost it too."""
    pinger = {"count": 2, "access": {"latency": latency}, "expect": "running", "user": "root"}
    scenario = {"duration": "6s", "guests": {"n": {**pinger, "run": "ping -q -i 0.01 n{{1-index}}"}}}
    with simclock.held_at(3):
        run = simclock.start(scenario, hosts=2, cores=1)
        wait_for(lambda: any(line["saved_until_ns"] >= 2e9 for line in run.progress), "the gate")
        sizes = {file: file.stat().st_size for file in run.dir.glob("records/*.tape")}
        (log,) = run.dir.glob("agents/host1/runs/*/records/*host1.log")
        size = log.stat().st_size
    whole = run.wait().trace()
    for tape, length in sizes.items():
        os.truncate(tape, length if loses_tape == "in part" else 0)
    for copy in run.dir.glob("agents/*/runs/*/records/*host1.log"):
        os.truncate(copy, size)
    for parity in run.dir.glob("agents/*/runs/*/parity"):
        shutil.rmtree(parity)
    assert "reach only" in simclock("collect", run.dir, status=1).stderr
    shown_ns = round(run.summary["virtual_seconds"] * 1e9)
    assert 2e9 <= shown_ns <= 3e9
    assert [row["sent_ns"] for row in run.trace()] == [row["sent_ns"] for row in whole if row["sent_ns"] < shown_ns]
    run.verify()


def cell_of_a_sum_that_0_4_0_took(simclock, lost=None, edit=lambda file: None):
    metrics = {"v": {"match": "v=(.*)", "reduce": "sum"}}
    scenario = {"duration": "1s", "guests": {"g": shell("printf 'v=%s\\n' 0.1 0.2 -0.3")}, "metrics": metrics}
    study = simclock.run(scenario, seeds="1")
    file = study.dir / "seed-1/records/metrics.json"
    file.write_text(json.dumps({key: json.loads(file.read_text())[key] for key in ("format", "metrics", "computed")}))
    if lost:
        shutil.rmtree(study.dir / "seed-1" / lost)
    edit(Path(json.loads((study.dir / "study.json").read_text())["scenario_file"]))
    simclock("report", study.dir)
    return rows_of(study)[0]["v"]


def test_a_table_shows_no_noise_of_a_sum_that_0_4_0_took(simclock):
    assert cell_of_a_sum_that_0_4_0_took(simclock) == "0"


def test_a_table_shows_no_noise_of_a_sum_that_0_4_0_took_on_other_hosts(simclock):
    assert cell_of_a_sum_that_0_4_0_took(simclock, lost="agents") == "0"


def test_a_pattern_that_has_been_edited_since_changes_no_old_sum(simclock):
    edit = lambda file: file.write_text(file.read_text().replace("v=(.*)", "v=(0.*)"))
    assert 0 < float(cell_of_a_sum_that_0_4_0_took(simclock, lost="agents", edit=edit)) < 1e-15


@open_bug("nothing is left that has the pattern of the metric, and 0.4.0 kept only the binary sum")
def test_a_table_shows_no_noise_of_a_sum_that_0_4_0_took_although_its_scenario_is_gone(simclock):
    with on_the_way():
        cell = cell_of_a_sum_that_0_4_0_took(simclock, lost="agents", edit=Path.unlink)
        assert abs(float(cell)) < 1e-15
    assert cell == "0"


@pytest.mark.parametrize("megabytes", [4, 40])
def test_a_long_line_is_one_line_for_a_metric(simclock, megabytes):
    script = f"printf 'v=7 '; yes v=0 | tr '\\n' ' ' | head -c {megabytes}000000; echo; echo w=1 v"
    metrics = {"lines": {"match": "v", "reduce": "count"}, "v": {"match": "v=([0-9]+)"}}
    run = simclock.run({"duration": "60s", "guests": {"g": shell(script) | {"cpu": "free"}}, "metrics": metrics})
    assert run.summary["metrics"] == {"lines": 2, "v": 7}
    assert any("first 16 MiB of a line" in warning for warning in run.warnings) == (megabytes > 16)


def test_a_wildcard_takes_the_groups_beside_the_guests_that_it_matches(simclock):
    guests = {"dbserver": {"count": 2, "run": "echo hi"}, "webserver": {"run": "echo hi"}}
    run = simclock.run({"duration": "1s", "guests": guests})
    assert len(simclock("logs", run.dir, "*server").stdout.splitlines()) == 3


def test_an_interrupted_run_lists_the_events_that_have_happened(simclock):
    guests = {"g": {"count": 2, **shell("while sleep 0.1; do echo; done"), "expect": "any"}}
    scenario = {"duration": "9s", "guests": guests, "events": [{"at": "1s", "kill": "g0"}, {"at": "5s", "kill": "g1"}]}
    run = simclock.run(scenario, stop_at="2s", status=1)
    assert [(event["at_ns"], event["action"]) for event in run.summary["events"]] == [(10**9, "kill")]
