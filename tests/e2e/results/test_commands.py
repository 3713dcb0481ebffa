"""What the commands say about themselves, and about a run that went wrong."""

import json
import re
import signal
import subprocess

import pytest

from support.harness import ROOT, SIMCLOCK, wait_for


def test_the_command_reference_names_every_command_and_flag(simclock):
    reference = (ROOT / "docs/commands.md").read_text()
    commands = re.findall(r"^  ([a-z][a-z-]+) ", simclock("--help").stdout.split("Examples")[0], re.MULTILINE)
    assert {"run", "check", "verify"} <= set(commands)
    for command in commands:
        assert f"`{command}" in reference
        for flag in set(re.findall(r"--[a-z][a-z-]+", simclock(command, "--help").stdout)):
            assert flag in reference, f"{command} {flag}"


@pytest.mark.parametrize(
    "line, offered",
    [("simclock ve", "verify"), ("simclock run --see", "--seed --seeds"), ("simclock run --placement a", "auto")],
)
def test_bash_completes_commands_flags_and_values(line, offered):
    script = f"""source <("$0" completion bash); COMP_WORDS=({line}); COMP_CWORD={line.count(" ")}
                 _simclock; echo "${{COMPREPLY[*]}}" """
    assert subprocess.check_output(["bash", "-c", script, SIMCLOCK], text=True).strip() == offered


def test_help_is_a_command_too(simclock):
    assert simclock("help").stdout == simclock("--help").stdout
    assert simclock("help", "run").stdout == simclock("run", "--help").stdout


def test_a_scenario_may_come_from_standard_input():
    scenario = "{duration: 1s, guests: {g: {count: 3, run: 'true'}}}"
    assert "3, running 3 programs" in subprocess.check_output([SIMCLOCK, "check", "-"], input=scenario, text=True)


def test_check_counts_each_event_once(simclock):
    guests = {"db": {"count": 3, "run": "true"}, "client": {"after": ["db"], "run": "true"}}
    events = [
        {"at": "1s", "kill": {"last_printed": "leader", "among": "db"}, "for": "1s", "disk": "empty"},
        {"at": "3s", "every": "1s", "count": 2, "partition": ["db", "client"], "for": "1ms"},
    ]
    scenario = simclock.scenario_file({"duration": "9s", "guests": guests, "events": events})
    assert re.search(r"^events +3$", simclock("check", scenario).stdout, re.MULTILINE)


def test_a_failed_run_shows_the_guests_last_errors_as_text(simclock):
    script = r"printf 'no such \033[2Jfile\n' >&2; exit 3"
    run = simclock.run({"duration": "1s", "guests": {"g": {"run": ["sh", "-c", script]}}}, status=1)
    assert run.said.endswith("guests/g/stderr ends with:\n  no such  [2Jfile\n")


def test_the_hint_to_resume_can_be_pasted(simclock):
    endless = "{duration: 3000h, guests: {g: {run: [sh, -c, 'while sleep 0.01; do :; done']}}}"
    run = simclock.start(endless, out=simclock.folder / "it's $HOME")
    wait_for(lambda: run.progress, "the run to start")
    run.process.send_signal(signal.SIGINT)
    (folder,) = re.findall(r"`simclock resume (.*)`", run.wait(status=1).said)
    assert subprocess.check_output(f"printf %s {folder}", shell=True, text=True) == str(run.dir)


def test_a_group_can_be_named_in_logs(simclock):
    run = simclock.run("{duration: 1s, guests: {db: {count: 2, run: hostname}, dbx: {run: hostname}}}")
    assert sorted(line.split()[-1] for line in simclock("logs", run.dir, "db").stdout.splitlines()) == ["db0", "db1"]
    assert "did you mean 'dbx'?" in simclock("logs", run.dir, "dxb", status=2).stderr


def test_the_summary_names_each_side_of_a_partition(simclock):
    guests = {"db": {"count": 12, "run": "sleep 9", "expect": "running"}}
    events = [{"at": "1s", "partition": [{"any": "db", "count": 5}, "db"], "for": "1s"}, {"at": "2.5s", "pause": "db0"}]
    run = simclock.run({"duration": "3s", "guests": guests, "events": events})
    [recorded] = json.loads((run.dir / "records/network.json").read_text())["partitions"]
    sides = [[f"db{guest}" for guest in sorted(side)] for side in recorded["sides"]]
    assert [len(side) for side in sides] == [5, 7]
    simclock("collect", run.dir)
    assert [event.get("sides") for event in run.summary["events"]] == [sides, sides, None]
