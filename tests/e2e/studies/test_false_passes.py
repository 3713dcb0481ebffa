"""A check passes only if it has heard every process that it rests on, and has understood all that they said."""

import json
import signal

import pytest

from support.asserting import OUTPUT, report, says
from support.harness import wait_for
from support.printing import shell
from support.small_programs import compile_c
from support.tables import rows_of

KINDS = pytest.mark.parametrize("kind", ["process", "vm"])
CLIENT = "sleep 2; echo lost=0"


def counting(guests, *events, **metric):
    return {
        "duration": "9s",
        "guests": guests,
        "events": list(events),
        "metrics": {"lost": {"match": "lost=(.*)", "reduce": "sum"} | metric},
        "checks": {"safe": {"metric": "lost", "at_most": 0}},
    }


def asserting(guest, *events):
    guests = {"db": guest, "other": shell(f"sleep 3; {says(report(True, 'other'))}")}
    return {
        "duration": "9s",
        "guests": guests,
        "events": list(events),
        "checks": {"safe": {"antithesis": list(guests)}},
    }


def why_it_fails(simclock, scenario):
    summary = simclock.run(scenario, status=1).summary
    assert (summary["status"], summary["verdict"]) == ("completed", "failed")
    return summary["checks"]["safe"]["detail"]


@KINDS
@pytest.mark.parametrize("metric", [{}, {"from": "c"}])
@pytest.mark.parametrize(
    "event", [{"kill": "c1"}, {"crash": "c1"}, {"signal": "c1", "with": "TERM"}, {"at": "0s", "kill": "c1"}], ids=str
)
def test_a_client_that_was_ended_before_it_reported_fails_the_check(simclock, vm_kernel, kind, metric, event):
    scenario = counting({"c": shell(CLIENT, count=2, kind=kind)}, {"at": "1s"} | event, **metric)
    assert "sh on c1 gave no number" in why_it_fails(simclock, scenario)


@KINDS
def test_one_process_does_not_speak_for_another(simclock, vm_kernel, kind):
    def scenario(at):
        run = [["sh", "-c", f"sleep {wait}; /bin/echo lost=0; sleep 5"] for wait in (2, 0.5)]
        return counting({"c": {"run": run, "kind": kind}}, {"at": at, "kill": "c"})

    assert "gave no number" in why_it_fails(simclock, scenario("1s"))
    simclock.run(scenario("3s"))


def test_an_audit_that_an_event_ends_fails_the_check(simclock):
    guests = {"db": shell("sleep 99", expect="running", count=2)}
    audit = {"at": "1s", "exec": "db", "command": ["sh", "-c", CLIENT]}
    assert "on db1" in why_it_fails(simclock, counting(guests, audit, {"at": "2s", "crash": "db1", "for": "1s"}))


def test_a_client_that_its_stop_ends_before_it_reported_fails_the_check(simclock):
    guests = {"c": shell("sleep {{3 * index}}; echo lost=0", count=2, stop="1s")}
    assert "on c1" in why_it_fails(simclock, counting(guests))


def test_servers_and_clients_that_come_back_need_not_report(simclock):
    guests = {"c": shell(CLIENT, count=2), "setup": shell("true"), "cache": {"run": "sleep 99", "stop": "3s"}}
    guests |= {name: {"run": "sleep 99", "expect": name} for name in ("running", "warn")}
    simclock.run(counting(guests, {"at": "1s", "kill": "c1", "for": "1s"}, {"at": "1s", "kill": ["running", "setup"]}))


@pytest.mark.parametrize(
    "script, match, detail",
    [
        ("echo lost=", "lost=(.*)", "has no figure"),
        ("echo lost=", "lost=([0-9]+)?", "has no figure"),
        ("printf lost=7; sleep 99", "lost=(.*)", "never finished"),
    ],
)
def test_a_line_that_gives_no_sure_number_fails_the_check(simclock, script, match, detail):
    guests = {"c": shell(f"echo lost=0; {script}", expect="any")}
    assert detail in why_it_fails(simclock, counting(guests, match=match))


@pytest.mark.parametrize("reduce, hidden", [("last", 0), ("first", 1)])
def test_each_guests_own_figure_is_held_to_the_bounds(simclock, reduce, hidden):
    def scenario(figure):
        script = f"sleep {{{{index}}}}; echo lost=$(({{{{index}}}} == {hidden} ? {figure} : 0))"
        return counting({"c": shell(script, count=2)}, reduce=reduce)

    assert f"lost of c{hidden} is 1" in why_it_fails(simclock, scenario(1))
    simclock.run(scenario(-1))


def test_a_command_does_not_pass_a_client_that_left_nothing(simclock):
    scenario = counting({"c": shell("sleep 2; echo >history", count=2)}, {"at": "1s", "kill": "c1"})
    assert "on c1 left no output" in why_it_fails(simclock, scenario | {"checks": {"safe": {"command": "true"}}})


CPP_SDK = """
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int main(int count, char** words) {
  FILE* out = fopen(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), "w");
  if (fchmod(fileno(out), 0644) == 0 && (getuid() != 0 || setuid(7) == 0) && (out = fopen(getenv("ANTITHESIS_SDK_LOCAL_OUTPUT"), "w")))
    fprintf(out, "%s\\n", words[1]);
  pause();
}
"""


@pytest.mark.parametrize("user", ["guest", "root"])
def test_an_sdk_that_sets_its_outputs_mode_and_never_flushes_is_heard(simclock, user):
    guest = {"run": [compile_c(simclock, CPP_SDK), report(False)], "user": user, "expect": "running"}
    assert "'sound' was false" in why_it_fails(simclock, asserting(guest, {"at": "1s", "kill": "db"}))


@pytest.mark.parametrize(
    "script, detail",
    [
        (says(report(False), ""), "was false"),
        (says(report(False), "") + "; sleep 9", "was false"),
        (says(report(True), "") + ";" + says(report(False), ""), "was false"),
        (says(report(False)[:40], ""), "cannot be read"),
        (says(report(True), "\\0") + ";" + says(report(False)), "cannot be read"),
        (says("[" + report(False) + "]"), "cannot be read"),
        (says(report(True)) + ";" + says(report(False, family="sometimes")), "Sometimes 'sound' was never true"),
        ("sleep 2;" + says(report(False)), "sh on db reached no assertion"),
    ],
    ids=["no newline", "killed", "two", "half", "zero", "list", "namesake", "too late"],
)
def test_every_byte_of_a_report_counts(simclock, script, detail):
    assert detail in why_it_fails(simclock, asserting(shell(script), {"at": "1s", "kill": "db"}))


def test_the_reports_of_two_processes_are_not_spliced(simclock):
    half = len(report(True)) // 2
    both = f"printf '{report(True)[:half]}'; sleep 1; echo '{report(True)[half:]}'"
    simclock.run(asserting(shell(f"exec >>{OUTPUT}; ({both}) & ({both}); wait")))


def test_a_studys_run_that_reports_nothing_fails(simclock):
    scenario = asserting(shell(f"test {{{{seed}}}} = 2 || {says(report(True))}"))
    del scenario["guests"]["other"]
    study = simclock.run(scenario | {"checks": {"safe": {"antithesis": "db"}}}, seeds="1..2", status=1)
    assert [(row["seed"], row["verdict"]) for row in rows_of(study)] == [("2", "failed"), ("1", "passed")]


def start_slow_check(simclock):
    script = 'touch begun; until test -e go; do sleep 0.01; done; ! grep -s stale "$0"/guests/*/files/history'
    checks = {"fresh": {"command": ["sh", "-c", script]}, "safe": {"metric": "lost", "at_most": 0}}
    run = simclock.start(counting({"c": shell("echo stale >history; echo lost=1")}) | {"checks": checks})
    wait_for((simclock.folder / "begun").exists, "the check")
    return run


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_a_command_judges_only_a_whole_folder(simclock, is_interrupted):
    run = start_slow_check(simclock)
    if is_interrupted:
        run.process.send_signal(signal.SIGINT)
        run.wait(status=1)
    (run.files("c") / "history").unlink()
    (simclock.folder / "go").touch()
    run.wait(status=1)
    simclock("resume", run.dir, status=1)
    assert "history is missing" in run.summary["checks"]["fresh"]["detail"]
    simclock("collect", run.dir)
    simclock("resume", run.dir, status=1)
    assert run.summary["checks"]["fresh"]["detail"] == "stale\nits command exited with 1"
    run.verify()


@pytest.mark.parametrize("edited", ["verdict", "fresh", "safe"])
def test_a_verdict_cannot_be_edited_while_a_command_is_pending(simclock, edited):
    run = start_slow_check(simclock)
    run.process.send_signal(signal.SIGINT)
    summary = run.wait(status=1).summary
    run.verify()
    summary["checks"].get(edited, summary).update({"verdict": "passed"} if edited == "verdict" else {"passed": True})
    (run.dir / "summary.json").write_text(json.dumps(summary))
    (simclock.folder / "go").touch()
    assert "the verdict is" in simclock("verify", run.dir, status=1).stdout
    assert "the verdict is" in simclock("resume", run.dir, status=1).stderr


@pytest.mark.parametrize("match", ["lost=([0-9]+)$", "lost=([0-9]+)\\r"])
def test_a_line_may_end_in_crlf(simclock, match):
    scenario = counting({"c": shell("printf 'lost=0\\nlost=7\\r\\n'; sleep 1")}, match=match)
    scenario["events"] = [{"when": {"printed": "^lost=7$", "by": "c"}, "exec": "c", "command": "printf 'lost=1\\r\\n'"}]
    assert "lost is 8" in why_it_fails(simclock, scenario)


def test_a_check_of_no_guests_fails(simclock):
    scenario = counting({"db": shell("true"), "c": shell("true", count=0)}, reduce="count", **{"from": "c"})
    assert "no guest" in why_it_fails(simclock, scenario)


def test_collect_takes_no_pass_from_the_summary_alone(simclock):
    run = simclock.run(counting({"c": shell("true")}) | {"checks": {"safe": {"command": "false"}}}, status=1)
    summary = run.summary
    summary["checks"]["safe"]["passed"] = True
    (run.dir / "summary.json").write_text(json.dumps(summary))
    simclock("collect", run.dir)
    simclock("resume", run.dir, status=1)
