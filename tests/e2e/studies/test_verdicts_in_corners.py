"""Verdicts and saved states where two features meet. Each test first runs without its trigger."""

import json
import shutil

import pytest

from support.printing import shell
from support.releases import RELEASED


def counting(guests, *events, **metric):
    return {
        "duration": "9s",
        "guests": guests,
        "events": list(events),
        "metrics": {"lost": {"match": "lost=([0-9]+)", "reduce": "max"} | metric},
        "checks": {"safe": {"metric": "lost", "at_most": 0}},
    }


def test_a_line_that_an_older_child_finishes_is_not_lost(simclock):
    simclock.run(counting({"c": shell("echo lost=0; printf lost=; (sleep 1; echo 7) & wait")}), status=1)
    simclock.run(counting({"c": shell("echo lost=0; (sleep 1; echo 7) & printf lost=; wait")}), status=1)


def test_an_audit_of_a_guest_that_is_off_fails_the_check(simclock):
    def scenario(at):
        guests = {"db": shell("sleep 99", expect="running"), "c": shell("sleep 5")}
        audit = {"at": at, "exec": "db", "command": "echo lost=7"}
        return counting(guests, {"at": "1s", "kill": "db", "for": "2s"}, audit, reduce="count")

    simclock.run(scenario("4s"), status=1)
    simclock.run(scenario("2s"), status=1)


def test_a_servers_helper_need_not_report(simclock):
    def scenario(expect):
        db = {"run": [{"command": "sleep 99", "expect": each} for each in ("running", expect)]}
        return counting({"c": shell("echo lost=0"), "db": db}, **{"from": ["c", "db"]})

    simclock.run(scenario("running"))
    simclock.run(scenario("any"))


def test_a_state_may_lie_beside_a_python_script_of_the_host(simclock, shared):
    (shared / "p.py").write_text("import json, time; time.sleep(3)")
    scenario = {"duration": "9s", "guests": {"c": {"run": ["/usr/bin/python3", str(shared / "p.py")]}}}
    simclock.run(scenario, until="2s", save="state")
    simclock.run(scenario, **{"from": "state"})
    simclock.run(scenario, until="2s", save=str(shared / "state"))
    simclock.run(scenario, **{"from": str(shared / "state")})


@pytest.mark.parametrize("action", ["kill", "pause", "crash"])
def test_a_later_pick_does_not_change_the_past_of_a_state(simclock, action):
    def scenario(second, *later):
        events = [{"at": at, action: "db", "for": "500ms"} for at in ("500ms", second)]
        guests = {"db": shell("echo leader; sleep 99", expect="running")}
        return {"duration": "5s", "guests": guests, "events": [*events, *later]}

    pick = {"at": "3s", "kill": {"last_printed": "leader", "among": "db"}}
    simclock.run(scenario("700ms"), until="2s", save="state")
    later = simclock.run(scenario("700ms", pick), **{"from": "state"})
    assert later.digest == simclock.run(scenario("700ms", pick)).digest
    assert "differs" in simclock.run(scenario("800ms", pick), status=2, **{"from": "state"}).said


def test_collect_keeps_a_verdict_of_0_11_0_whose_records_name_no_servers(simclock, tmp_path):
    folder = shutil.copytree(RELEASED / "format-1-agents-8/judged", tmp_path / "judged")
    simclock("collect", folder)
    assert json.loads((folder / "summary.json").read_text())["verdict"] == "passed"
    simclock("verify", folder)
