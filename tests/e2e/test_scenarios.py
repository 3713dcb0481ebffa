"""The scenario language, `check` and studies, through the real program."""

import csv
import json
import re
import signal
import subprocess

import jsonschema
import pytest
import yaml

from harness import ROOT, SIMCLOCK, wait_for

HELLO = ROOT / "examples/hello/hello.yaml"
EXAMPLES = sorted(file for file in (ROOT / "examples").rglob("*.yaml") if "guests" in yaml.safe_load(file.read_text()))
EVERY_FEATURE = ROOT / "tests/fuzz/scenario-seeds/native.yaml"
SCHEMA = json.loads((ROOT / "packaging/scenario.schema.json").read_text())
LOSSY = """
    duration: 20s
    network: {routers: [a, b], links: [{between: [a, b], latency: 1ms, loss: 20%}]}
    guests:
      far: {at: a, run: sleep 99, expect: running}
      near: {at: b, run: ping -c 20 -i 0.2 -q far, expect: any}
"""


def test_check_prints_the_plan(simclock):
    plan = simclock("check", HELLO, hosts=2, cores=1).stdout
    assert re.search(r"guests +2, running 4 programs\nrouters +2, with 1 link", plan)
    assert "2 workers on 2 of 2 hosts" in plan
    assert "5.02 ms between hosts" in plan


@pytest.mark.parametrize("command", ["check", "run"])
@pytest.mark.parametrize(
    "words, cause",
    [
        (["absent.yaml"], "cannot read absent.yaml: No such file"),
        (["."], "Is a directory"),
        (["bad.yaml"], "bad.yaml:3: guests.a.rnu: unknown key 'rnu'; did you mean 'run'?"),
        ([HELLO, "--window", "1s"], "--window: 1s is longer than a window's limit"),
        ([HELLO, "--duration", "5"], "--duration: '5' is not a span of time"),
        ([HELLO, "--hosts", "0"], "--hosts: 0 is out of range"),
        ([HELLO, "--seed", "-1"], "--seed"),
        ([HELLO, "--set", "guests.client.at=north"], "unknown router 'north'"),
        ([HELLO, "--set", "guests.client.host=5"], "host"),
    ],
)
def test_bad_input_ends_with_status_2_and_leaves_nothing(simclock, command, words, cause):
    (simclock.folder / "bad.yaml").write_text("duration: 1s\nguests:\n  a: {rnu: sleep 1}\n")
    assert cause in simclock(command, *words, status=2).stderr
    assert [file.name for file in simclock.folder.rglob("*") if file.is_file()] == ["bad.yaml"]


def test_a_run_does_not_depend_on_where_its_scenario_lies(simclock):
    runs = []
    for place in ["here", "some where/else"]:
        folder = simclock.folder / place
        (folder / "conf").mkdir(parents=True)
        (folder / "conf/name1").write_text("second\n")
        (folder / "show").write_text('#!/bin/sh\necho "$0 $WHO"; cat mine\n')
        (folder / "show").chmod(0o755)
        guest = {"run": "./show", "env": {"WHO": "{{name}}@{{ip}}"}, "files": {"mine": "conf/name{{index + 1}}"}}
        (folder / "s.yaml").write_text(yaml.safe_dump({"duration": "1s", "guests": {"g": guest}}))
        runs.append(simclock.run(folder / "s.yaml"))
    assert runs[0].stdout("g") == "/scenario/show g@10.0.0.1\nsecond\n"
    assert runs[0].digest == runs[1].digest


def test_an_imported_graph_gives_its_distances(simclock):
    (simclock.folder / "equator.gml").write_text(
        'graph [ node [ id 0 label "A" Latitude 0 Longitude 0 ] node [ id 1 label "B" Latitude 0 Longitude 9 ]'
        " edge [ source 0 target 1 ] ]"
    )
    run = simclock.run(
        """
        duration: 5s
        network: {fabrics: {isp: {file: equator.gml}}}
        guests:
          far: {at: isp.B, run: sleep 9, expect: running}
          near: {at: isp.A, run: ping -c 1 far, start: 1s}
    """
    )
    request = run.trace()[0]
    assert 5_023_772 < request["arrival_ns"] - request["sent_ns"] < 5_025_000


def test_a_study_has_a_row_for_each_seed_with_the_digest_of_a_single_run(simclock):
    study = simclock.run(LOSSY, seeds="1..3,7", cores=1, set=["guests.near.start=1s"])
    rows = list(csv.DictReader((study.dir / "seeds.csv").open()))
    assert [(row["seed"], row["status"]) for row in rows] == [(seed, "completed") for seed in "1237"]
    assert len({row["digest"] for row in rows}) == 4
    assert rows[3]["digest"] == simclock.run(LOSSY, seed=7, set=["guests.near.start=1s"]).digest
    assert rows[3]["digest"] in study.said
    assert "already holds a run" in simclock.run(LOSSY, seeds="7", out=study.dir, status=2).said


def test_a_study_goes_on_past_a_failed_seed(simclock):
    study = simclock.run("{duration: 1s, guests: {g: {run: 'test {{seed}} != 2'}}}", seeds="1..3", status=1)
    statuses = [row["status"] for row in csv.DictReader((study.dir / "seeds.csv").open())]
    assert statuses == ["completed", "failed", "completed"]


def test_ctrl_c_interrupts_a_studys_runs_and_starts_no_more(simclock):
    endless = "{duration: 3000h, guests: {g: {run: [sh, -c, 'while sleep 0.01; do :; done']}}}"
    study = simclock.start(endless, seeds="1..5000", cores=4096)
    wait_for((study.dir / "seed-1/progress.jsonl").exists, "the first run")
    study.process.send_signal(signal.SIGINT)
    study.wait(status=1)
    assert [row["status"] for row in csv.DictReader((study.dir / "seeds.csv").open())] == ["interrupted"]


@pytest.mark.parametrize("file", [*EXAMPLES, EVERY_FEATURE], ids=lambda file: file.name)
def test_examples_fit_the_schema(file):
    jsonschema.validate(yaml.safe_load(file.read_text().replace("count: {{n}}", "count: 2")), SCHEMA)


def keyed_objects(schema, path=()):
    """Yields the path to each map with fixed keys, and those keys. In a path, 0 is an item and `x` a free name."""
    if "$ref" in schema:
        if not (schema["$ref"].endswith("/targets") and "any" in path):
            yield from keyed_objects(SCHEMA["$defs"][schema["$ref"].split("/")[-1]], path)
    for choice in schema.get("anyOf", []):
        yield from keyed_objects(choice, path)
    if "properties" in schema:
        yield path, sorted(schema["properties"])
    for key, inner in schema.get("properties", {}).items():
        yield from keyed_objects(inner, (*path, key))
    for key, step in [("additionalProperties", "x"), ("items", 0)]:
        if isinstance(schema.get(key), dict):
            yield from keyed_objects(schema[key], (*path, step))


def test_the_schema_has_just_the_keys_that_the_reader_knows(simclock):
    (simclock.folder / "g.gml").write_text("graph [ node [ id 0 ] ]")
    # The least that must stand beside the unknown key for the reader to get that far.
    beside = {"units": {"file": "g.gml"}, "link": {"fat_tree": 2}, "set": {"link": ["a", "b"]}}
    objects = list(keyed_objects(SCHEMA))
    assert len(objects) > 25
    for path, keys in objects:
        value = {"qqqqqqqq": 1}
        for depth, step in reversed(list(enumerate(path))):
            neighbours = beside.get(step, {}) if depth > 1 or path[0] == "events" else {}
            value = [value, value] if step == 0 else {step: value, **neighbours}
            if step != 0 and depth == (2 if path[1:2] == (0,) else 1) and path[0] == "events":
                value["at"] = "1s"
            if depth == 2 and path[0] == "guests":
                value.setdefault("run", "true")
        scenario = simclock.scenario_file({"duration": "1s", "guests": {"g": {"run": "true"}}, **value})
        said = simclock("check", scenario, status=2).stderr
        assert said.endswith(f"unknown key 'qqqqqqqq'; the choices are: {', '.join(keys)}\n"), (path, said)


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
