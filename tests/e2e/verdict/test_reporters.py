"""The scenario alone says on which processes a check rests."""

import pytest

from support.printing import shell
from support.projects import add_image, both_kinds, project, service
from support.verdicts import SERVER, checked, finding

KILL = {"at": "1s", "kill": "c"}


def sleepers(*expectations, **keys):
    return {"run": [{"command": "sleep 2", "expect": each} | keys for each in expectations]}


# The guest `c`, which is killed; the check's `from`; the metric's `from`; and whether the check rests on `c`.
@pytest.mark.parametrize(
    "guest, of_check, of_metric, counts",
    [
        (sleepers(0), None, None, True),
        (sleepers("warn"), None, None, True),
        (sleepers("running"), None, None, False),
        (sleepers("any"), None, None, False),
        (sleepers("running", "warn"), None, None, True),
        (sleepers("running"), ["c", "other"], None, False),
        (sleepers("any"), ["c", "other"], None, True),
        (sleepers("any"), None, "c", True),
        (sleepers("any", "running"), ["c", "other"], None, False),
        (sleepers(0), None, "other", False),
        (sleepers(0), "other", None, False),
        (sleepers(0), "other", "c", False),
        (sleepers(0), "c", "other", True),
        (sleepers("running", done="over"), None, None, True),
        (sleepers("any", done="over"), None, None, True),
        (sleepers(0, done="over"), "other", None, False),
    ],
    ids=str,
)
def test_a_check_rests_on_those_whom_the_scenario_names(simclock, guest, of_check, of_metric, counts):
    scenario = checked({"c": guest, "other": shell("true")}, KILL, **({"from": of_metric} if of_metric else {}))
    scenario["checks"]["safe"] |= {"from": of_check} if of_check else {}
    assert finding(simclock, scenario).startswith("inconclusive: sleep on c " if counts else "passed")


def test_a_check_reads_guests_that_it_does_not_rest_on(simclock):
    guests = {"db": shell("echo stale; sleep 99", expect="warn"), "c": shell("true")}
    assert finding(simclock, checked(guests, check={"metric": "bad", "at_most": 0, "from": "c"})).startswith("failed")


@pytest.mark.parametrize(
    "guest, keys, complaint",
    [
        (SERVER, {}, "rests on no process"),
        (SERVER, {"from": "c"}, "rests on no process"),
        (sleepers("any"), {}, "rests on no process"),
        (sleepers("any", "running"), {"from": "c"}, "rests on no process"),
        (sleepers("warn", restart="always"), {}, "always starts again"),
        (sleepers(0), {"from": []}, "names no guest"),
        (sleepers(0), {"from": "d"}, "'d'"),
        (sleepers(0, done="("), {}, "done"),
        (sleepers(0, done=""), {}, "done"),
    ],
    ids=str,
)
def test_a_scenario_that_cannot_say_who_reports_is_refused(simclock, guest, keys, complaint):
    run = simclock.run(checked({"c": guest}, check={"metric": "bad", "at_most": 0} | keys), status=2)
    assert complaint in run.said and not (run.dir / "records").exists()


@pytest.mark.parametrize(
    "guest, event, advice, needless",
    [
        (sleepers("warn"), KILL, ["`done: PATTERN`", "`expect: running`", "`from`"], []),
        (sleepers("any"), KILL, ["`done: PATTERN`", "`from`"], ["`expect"]),
        (sleepers(0, done="over"), KILL, ["matches its `done`"], ["`expect", "PATTERN"]),
        (sleepers(0, done="over", start="2s"), KILL, ["no `done` line"], ["`expect", "PATTERN"]),
        (SERVER, {"at": "20s", "exec": "c", "command": "true"}, ["`expect: any`"], ["running", "done"]),
    ],
    ids=["warn", "any", "done", "done, never started", "exec"],
)
def test_the_message_gives_only_declarations_that_would_help(simclock, guest, event, advice, needless):
    found = finding(simclock, checked({"c": guest}, event, **{"from": "c"}))
    assert [words for words in advice + needless if words in found] == advice


@both_kinds
def test_a_compose_project_must_say_which_services_report(simclock, vm_kernel, kind):
    def found(victim, check={}, **keys):
        services = {"worker": service("sleep 99"), "c": service("sleep 2; echo over; sleep 2", depends_on=["worker"])}
        whole = project({name: each | {"x-simclock": keys.get(name, {})} for name, each in services.items()}, kind)
        settings = checked({}, {"at": "3s", "kill": victim}, check={"metric": "bad", "at_most": 0} | check)
        whole["x-simclock"] = settings | {"guests": whole["x-simclock"]["guests"]}
        return finding(simclock, whole, images="images")

    add_image(simclock, "box")
    assert found("worker").startswith("inconclusive: sh on worker was cut short")
    assert found("worker", {"from": "c"}).startswith("passed")
    assert found("worker", worker={"expect": "running"}).startswith("passed")
    assert found("c", {"from": "c"}).startswith("inconclusive: sh on c was cut short")
    assert found("c", {"from": "c"}, c={"done": "over"}).startswith("passed")


@both_kinds
def test_what_ends_with_a_container_has_not_finished(simclock, vm_kernel, kind):
    add_image(simclock, "box")
    whole = project({"c": service("(sleep 1; echo stale) &")}, kind)
    whole["x-simclock"] = checked({}) | {"guests": whole["x-simclock"]["guests"]}
    assert "left a process running, which was then killed" in finding(simclock, whole, images="images")
