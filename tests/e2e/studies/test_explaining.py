"""`explain`, and how robust `shrink` finds a failure."""

import os
import re
import subprocess

import yaml

from support.harness import BUILD
from support.printing import shell
from support.projects import both_kinds

LIMITS = {"cores": 1, "jobs": 3}
# Its fate is drawn at 2 s and sent to its peer, but it shows only at 6 s. Seven of eight draws are harmless.
GAMBLER = """
sleep 2; fate=$(($(od -An -N1 -tu1 /dev/urandom) % 8)); echo drew; echo fate=$fate > /dev/udp/peer/7
sleep 4; echo wrong=$((fate == 0))
"""
WRONG = {
    "metrics": {"wrong": {"from": "g", "match": "wrong=([0-9]+)"}},
    "checks": {"right": {"metric": "wrong", "at_most": 0}},
}


def first_failure(simclock, scenario, seeds):
    study = simclock.run(scenario, seeds=seeds, stop_on_failure=True, status=1, **LIMITS)
    return study.dir / (study.dir / "runs.csv").read_text().splitlines()[1].split(",")[-1]


def certain_from(said):
    number, unit = re.search(r"The failure was certain from ([0-9.]+)(m?s)", said).groups()
    return float(number) / (1000 if unit == "ms" else 1)


@both_kinds
def test_a_failure_is_certain_from_the_draw_that_decides_it(simclock, kind):
    guests = {"g": {"run": ["bash", "-c", GAMBLER], "kind": kind}, "peer": shell("sleep 99", expect="running")}
    guests["other"] = guests["peer"]
    # The second ends between the last instant at which chance matters and the first at which it does not.
    events = [{"at": "1s", "pause": "peer", "for": "2s"}, {"at": "2s", "pause": "other", "for": "50ms"}]
    failed = first_failure(simclock, {"duration": "9s", "guests": guests, "events": events, **WRONG}, "1..60")
    drew_at = float(simclock("logs", failed, "g").stdout.split()[0])
    done = simclock("explain", failed, within="100ms", runs=3, **LIMITS)
    said = done.stdout
    assert "a run escapes the failure" in done.stderr and "every run still fails" in done.stderr
    assert drew_at - 0.05 < certain_from(said) < drew_at + 0.1
    assert re.search(r"That showed at 6\.\d+ s, on g: wrong=1", said)
    assert re.search(r"Earlier faults:\n +2\.0+ Paused other, until 2\.050+\n", said)
    assert re.search(r"Faults in force:\n +1\.0+ Paused peer, until 3\.0+\nEvents", said)
    assert "g: drew" in said and re.search(r"g:\d+ > peer:7 udp 7 B fate=0", said)
    assert "It fails with no faults too" in said
    passing = re.search(r"simclock (replay .*)", said)[1].split()
    assert "right passed" in simclock(*passing, cores=1).stdout
    assert "nothing to explain" in simclock("explain", "other", status=2).stderr


def test_a_failure_that_hangs_on_no_chance_is_laid_to_the_fault_that_it_needs(simclock):
    script = "test -e booted && exec sleep 99; touch booted; sync; sleep 2; echo x > data; sleep 2; sync; sleep 99"
    events = [
        {"at": "1s", "pause": "g", "for": "10ms"},
        {"at": "5s", "kill": "g"},
        {"at": "5500ms", "start": "g"},
        {"at": "3s", "kill": "g", "for": "10ms"},
        {"at": "6s", "exec": "g", "command": ["sh", "-c", "test -s data; echo wrong=$?"]},
    ]
    scenario = {"duration": "7s", "guests": {"g": shell(script, expect="running")}, "events": events, **WRONG}
    said = simclock("explain", simclock.run(scenario, status=1).dir, runs=2, **LIMITS).stdout
    assert certain_from(said) == 3 and "does not hang on chance" in said
    assert "The last fault that it needs is number 2 of 3, at 3s: {at: 3s, kill: g, for: 10ms}" in said


def test_shrinking_says_why_other_nearby_runs_did_not_pass(simclock):
    script = "echo wrong=$(({{seed}} != 3 && {{seed}} != 4)) slow=$(({{seed}} == 3)); test {{seed}} != 4"
    scenario = {
        "duration": "1s",
        "guests": {"g": shell(script)},
        "events": [{"at": "1ms", "pause": "g", "for": "1ms"}],
        "metrics": WRONG["metrics"] | {"slow": {"match": "slow=([0-9]+)"}},
        "checks": WRONG["checks"] | {"quick": {"metric": "slow", "at_most": 0}},
    }
    said = simclock("shrink", simclock.run(scenario, status=1).dir, out="small.yaml", **LIMITS).stdout
    assert "2 of those runs did not pass for another reason" in said
    assert re.search(r"\n  seed 3: quick failed: slow is 1, .*\n  seed 4: the run failed: .*status 1", said)


def test_an_inconclusive_run_is_not_taken_for_the_failure(simclock):
    guests = {"g": shell("sleep 2; echo wrong=0")}
    scenario = {"duration": "3s", "guests": guests, "events": [{"at": "1s", "kill": "g"}], **WRONG}
    run = simclock.run(scenario, status=1)
    assert "the verdict is inconclusive" in simclock("explain", run.dir, status=2).stderr


def test_shrinking_keeps_a_failure_robust_and_its_study_finds_the_bug_in_a_changed_program(simclock):
    # Each boot may go wrong. One kill is enough for the run's own seed, but only several are for most others.
    script = "test -e booted && test $(od -An -N1 -tu1 /dev/urandom) -lt {} && echo wrong=1; touch booted; sync; "
    script += "echo wrong=0; sleep 99"
    program = simclock.folder / "db"
    program.write_text("#!/bin/sh\n" + script.format(64))
    program.chmod(0o755)
    scenario = {
        "duration": "9s",
        "guests": {"g": {"run": "./db", "expect": "running", "done": "wrong=0"}},
        "events": [{"at": "1s", "every": "1s", "count": 8, "kill": "g", "for": "1ms"}],
        "metrics": {"wrong": {"match": "wrong=([0-9]+)", "reduce": "max"}},
        "checks": WRONG["checks"],
    }
    said = simclock("shrink", first_failure(simclock, scenario, "1..9"), out="small.yaml", **LIMITS).stdout
    stays = int(re.search(r"It stays in (\d+) of 16 nearby runs", said)[1])
    assert stays >= 8 and stays > int(re.search(r"fails too, but in only (\d+) of 16", said)[1])
    assert 1 < len(yaml.safe_load((simclock.folder / "small.yaml").read_text())["events"]) < 8

    def status_of_study(text):
        program.write_text("#!/bin/sh\n" + text)
        command = [simclock.folder / "small.ci.sh", "--jobs=3", "--cores=1", "--out", simclock.fresh_path("ci")]
        path = f"{BUILD / 'bin'}:{os.environ['PATH']}"
        return subprocess.run(command, cwd="/", env=dict(os.environ, PATH=path), capture_output=True).returncode

    assert status_of_study("head -c 9 /dev/urandom > noise; " + script.format(64)) == 1
    assert status_of_study(script.format(0)) == 0


def test_a_drawn_and_aimed_fault_is_explained_looked_at_and_shrunk(simclock):
    script = "echo 0 > count; while sleep 0.2; do echo 1 > count; done"
    guests = {"g": shell(f"test -e count && ! test -s count && echo wrong=1; echo wrong=0; {script}", done="wrong=0")}
    guests["g"]["expect"] = "running"
    metrics = {"wrong": {"match": "wrong=([0-9]+)", "reduce": "max"}}
    scenario = {"duration": "3s", "guests": guests, "faults": {"kinds": ["crash"]}, **WRONG, "metrics": metrics}
    failed = first_failure(simclock, scenario, "1..60")
    said = simclock("explain", failed, runs=2, within="100ms", **LIMITS).stdout
    instant = re.search(r"The last fault that it needs is .*, at (\S+): .*upon", said)[1]
    assert simclock("at", failed, instant, "g", "--", "wc", "-c", "count").stdout == "0 count\n"
    simclock("shrink", failed, out="small.yaml", **LIMITS)
    smallest = yaml.safe_load((simclock.folder / "small.yaml").read_text())
    assert "faults" not in smallest and len(smallest["events"]) <= 2 and "upon" in smallest["events"][-1]
