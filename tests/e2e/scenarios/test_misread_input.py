"""Input must be taken as it was meant, or refused."""

import pytest
import yaml

IDLE = {"run": "sleep 99", "expect": "running"}


def refusal(simclock, scenario, *flags):
    file = simclock.scenario_file({"duration": "3s", "guests": {"a": IDLE}, **scenario})
    return simclock("run", file, *flags, status=2).stderr


@pytest.mark.parametrize("command", ["true && false", "true;false", "echo 3 | grep 0", "echo a\nfalse\n", "echo a >f"])
def test_a_second_command_is_refused_wherever_a_command_stands(simclock, command):
    for scenario in [
        {"guests": {"a": {"run": command}}},
        {"guests": {"a": {"run": ["sleep 1", {"command": command}]}}},
        {"guests": {"a": IDLE | {"ready": {"command": command}}}},
        {"events": [{"at": "1s", "exec": "a", "command": command}]},
    ]:
        assert "no shell reads this command" in refusal(simclock, scenario)


def test_what_cannot_be_a_second_command_stays_an_argument(simclock):
    commands = ["echo 'a;b' \\| \"&\"\n", "echo a\n  --b \\\n c", "echo http://a/?b=1&c=2", ["echo", "&&"]]
    run = simclock.run({"duration": "1s", "guests": {name: {"run": each} for name, each in zip("abcd", commands)}})
    assert [run.stdout(name) for name in "abcd"] == ["a;b | &\n", "a --b c\n", "http://a/?b=1&c=2\n", "&&\n"]


NULLS = """
    duration: 2s
    vars: {blank: , none: ~}
    guests:
      a:
        count: 1
        disk:
        env: {BLANK: , NONE: ~, FLAG: x, OWN: x, VARS: "<{{blank}}{{none}}>"}
        members: {a0: {env: {OWN: null}}}
        run: [env, -u, HOME, -u, PATH]
    events: [{at: 1s, exec: a, command: [echo, ~, null], expect: }]
"""


def test_null_gives_the_default_and_the_saved_scenario_means_the_same(simclock):
    run = simclock.run(NULLS, set="guests.a.env.FLAG=null")
    assert run.stdout("a0") == "BLANK=\nVARS=<>\n~ null\n"
    assert simclock.run(run.dir / "records/scenario.yaml").digest == run.digest


def test_shrinking_keeps_blank_values_blank(simclock):
    scenario = """
        duration: 20s
        vars: {flags: }
        guests:
          a:
            env: {SKIP: }
            run: [sh, -c, '[ -z "{{flags}}$SKIP" ] && a=$(date +%s) && sleep 2 && [ $(($(date +%s) - a)) -lt 4 ]']
        events: [{at: 1s, pause: a, for: 5s}]
    """
    simclock("shrink", simclock.run(scenario, status=1).dir, out="small.yaml")
    assert [event["pause"] for event in yaml.safe_load((simclock.folder / "small.yaml").read_text())["events"]] == ["a"]


@pytest.mark.parametrize(
    "event, cause",
    [
        ({"at": "100ms...5s", "pause": "a"}, "two dots"),
        ({"at": "1s", "guest": "a", "set": {"access": {"latency": "1us...5s"}}}, "two dots"),
        ({"at": "1s", "guest": "a", "set": {"access": {"loss": "0.1..20%"}}}, "both of its ends"),
        ({"at": "1s", "guest": "a", "set": {"access": {"loss": "0.1%..1"}}}, "both of its ends"),
        ({"at": "1s", "guest": "a", "set": {"access": {"queue": "2000..5000KB"}}}, "both of its ends"),
        ({"at": "1s", "guest": "a", "set": {"access": {"latency": "100ms 10ms"}}}, "not a span of time"),
        ({"at": "1s", "guest": "a", "set": {"access": {"latency": "1ms 100us"}}}, "not a span of time"),
        ({"at": "1s2s", "pause": "a"}, "not a span of time"),
    ],
)
def test_a_mistyped_quantity_is_refused(simclock, event, cause):
    assert cause in refusal(simclock, {"events": [event]})


ECHO = {"duration": "1s", "vars": {"v": "x"}, "guests": {"a": {"run": ["echo", "{{v}}"]}}}


@pytest.mark.parametrize(
    "typed, meant",
    [
        ("08..10,0..1", ["0", "08", "09", "1", "10"]),
        ("o'neil,b,c", ["b", "c", "o'neil"]),
        ("o'neil,d'arcy,'a,b',x'c,d'", ["a,b", "d'arcy", "o'neil", "x'c,d'"]),
        ('a],"b\\",c"', ["a]", 'b",c']),
    ],
)
def test_a_study_runs_the_values_that_were_typed(simclock, typed, meant):
    study = simclock.run(ECHO, vary=f"vars.v={typed}")
    assert sorted(file.read_text().strip() for file in study.dir.glob("*/guests/a/stdout")) == meant


@pytest.mark.parametrize("typed, cause", [("'a,b", "not closed"), ("a[,b", "not closed"), ("1...3", "two dots")])
def test_a_list_that_cannot_be_split_is_refused(simclock, typed, cause):
    assert cause in refusal(simclock, ECHO, "--vary", f"vars.v={typed}")


@pytest.mark.parametrize("key, values", [("duration", "1s,3s"), ("window", "1ms,3ms"), ("seed", "1,3")])
def test_a_flag_may_not_undo_a_varied_variable(simclock, key, values):
    first = values.split(",")[0]
    scenario = {"vars": {"v": first}, key: "{{v}}"}
    assert "would change nothing" in refusal(simclock, scenario, "--vary", f"vars.v={values}", f"--{key}", first)
