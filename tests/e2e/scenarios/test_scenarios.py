"""The scenario language and `check`, through the real program."""

import json
import re
import shutil
from functools import reduce
from operator import getitem

import jsonschema
import pytest
import yaml

from support.harness import ROOT

HELLO = ROOT / "examples/hello/hello.yaml"
EXAMPLES = sorted(file for file in (ROOT / "examples").rglob("*.yaml") if "guests" in yaml.safe_load(file.read_text()))
EVERY_FEATURE = ROOT / "tests/fuzz/scenario-seeds/native.yaml"
SCHEMA = json.loads((ROOT / "packaging/scenario.schema.json").read_text())


def test_check_prints_the_plan(simclock):
    plan = simclock("check", HELLO, hosts=2, cores=1).stdout
    assert re.search(r"guests +2, running 4 programs\nrouters +2, with 1 link", plan)
    assert "2 workers on 2 of 2 hosts" in plan
    assert "unknown     what these programs really need" in plan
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
        ([HELLO, "--set", "guests.clint.count=5"], "unknown group 'clint'; did you mean 'client'?"),
        (["--hots", "2", HELLO], "unknown flag '--hots'; did you mean '--hosts'?"),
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


def test_a_program_among_a_guests_files_runs(simclock):
    (simclock.folder / "tools").mkdir()
    shutil.copy("/bin/echo", simclock.folder / "tools/say")
    run = simclock.run(
        """
        duration: 1s
        guests:
          listed: {files: [tools/say], run: ./say listed}
          bare: {files: [tools/say], run: say bare}
          renamed: {files: {bin/tell: tools/say}, run: bin/tell renamed}
          inside: {files: [tools], run: /home/guest/tools/say inside}
    """,
        hosts=2,
    )
    for guest in ["listed", "bare", "renamed", "inside"]:
        assert run.stdout(guest) == guest + "\n"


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


@pytest.mark.parametrize("file", [*EXAMPLES, EVERY_FEATURE], ids=lambda file: file.name)
def test_examples_fit_the_schema(file):
    jsonschema.validate(yaml.safe_load(file.read_text().replace("count: {{n}}", "count: 2")), SCHEMA)


def keyed_objects(schema, path=()):
    """Yields the path to each map with fixed keys, and those keys. In a path, 0 is an item and `x` a free name."""
    if "$ref" in schema:
        if not (schema["$ref"].endswith("/targets") and ("any" in path or path[-1] == "among")):
            yield from keyed_objects(reduce(getitem, schema["$ref"].split("/")[1:], SCHEMA), path)
    for choice in schema.get("anyOf", []):
        yield from keyed_objects(choice, path)
    if "properties" in schema:
        yield path, sorted(schema["properties"])
    for key, inner in schema.get("properties", {}).items():
        if not (key == "members" and key in path):
            yield from keyed_objects(inner, (*path, key))
    for key, step in [("additionalProperties", "x"), ("items", 0)]:
        if isinstance(schema.get(key), dict):
            yield from keyed_objects(schema[key], (*path, step))


def test_the_schema_has_just_the_keys_that_the_reader_knows(simclock):
    (simclock.folder / "g.gml").write_text("graph [ node [ id 0 ] ]")
    # The least that must stand beside the unknown key for the reader to get that far.
    beside = {"units": {"file": "g.gml"}, "link": {"fat_tree": 2}, "set": {"link": ["a", "b"]}}
    beside |= {"guest": {"set": {"cpu": {"speed": 1}}}, "signal": {"with": "HUP"}}
    beside |= {"exec": {"command": "true"}, "corrupt": {"files": "*"}, "by": {"printed": "x"}}
    beside |= {"router": {"set": {"down": True}}}
    objects = list(keyed_objects(SCHEMA))
    assert len(objects) > 25
    for path, keys in objects:
        value = {"qqqqqqqq": 1}
        for depth, step in reversed(list(enumerate(path))):
            neighbours = beside.get(step, {}) if depth > 1 or path[0] == "events" else {}
            if step == "set" and (len(path) > depth + 1 or "disk" in keys):
                neighbours = {"guest": "g"}
            value = [value, value] if step == 0 else {step: value, **neighbours}
            if step != 0 and depth == (2 if path[1:2] == (0,) else 1) and path[0] == "events":
                value |= {"kill": "g"} if step == "when" else {"at": "1s"}
            if depth == 2 and path[0] == "guests":
                value.setdefault("run", "true")
        scenario = simclock.scenario_file({"duration": "1s", "guests": {"g": {"run": "true"}}, **value})
        said = simclock("check", scenario, status=2).stderr
        assert said.endswith(f"unknown key 'qqqqqqqq'; the choices are: {', '.join(keys)}\n"), (path, said)
