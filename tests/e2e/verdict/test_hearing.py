"""A process is heard if it ran once, by itself, to its exit, or if its last life printed its `done` line."""

import random
import shlex

import pytest

from support.judging import SEEDS
from support.printing import shell
from support.projects import both_kinds
from support.small_programs import compile_c
from support.verdicts import SERVER, checked, finding, findings

pytestmark = pytest.mark.usefixtures("vm_kernel")
# It has reported at 2 s, and exits at 4 s.
WORK = "sleep 2; echo over; sleep 2"
CUT, RUNS, AGAIN = "was cut short by an event", "was still running at the end", "ran more than once"
STOPPED, SIGNALLED = "ran until its `stop`", "exited after an event's signal"
LINGERS, ORPHANED = "left a process running,", "left a process running, which was then killed"
NEVER, FAILED = "never started", "failed"
UNDONE = "had changed files"
ONCE = "test -e tried || { touch tried; sync; %s; }; "


def at(seconds, action, length=None, **more):
    return {"at": f"{seconds}s", action: "c"} | ({"for": f"{length}s"} if length else {}) | more


def signal(seconds, name):
    return at(seconds, "signal") | {"with": name}


# The client's script, keys and events; why it is unheard, if it is; and whether `done` makes up for that.
LIVES = {
    "finishes": (WORK, {}, [], None, True),
    "finishes in silence": ("true", {}, [], None, True),
    "exits as expected": ("exit 3", {"expect": 3}, [], None, True),
    "reports at once": ("echo over; sleep 99", {}, [], RUNS, True),
    "fails early": ("exit 3", {}, [], FAILED, False),
    "fails late": (WORK + "; exit 3", {}, [], FAILED, True),
    "fails with any": ("exit 3", {"expect": "any"}, [], FAILED, False),
    "leaves only files": ("echo up >pid; echo banner; sync; " + WORK, {}, [at(1, "kill")], CUT, False),
    "is killed before its start": (WORK, {"start": "2s"}, [at(1, "kill")], NEVER, False),
    "boots before its start": (WORK, {"start": "2s"}, [at(1, "kill", 0.5)], None, True),
    "waits for ever": (WORK, {"after": {"db": "completed"}}, [], NEVER, False),
    **{f"{fault} early": (WORK, {}, [at(1, fault)], CUT, False) for fault in ("kill", "crash")},
    **{f"{fault} late": (WORK, {}, [at(3, fault)], CUT, True) for fault in ("kill", "crash")},
    **{f"{fault} afterwards": (WORK, {}, [at(5, fault)], None, True) for fault in ("kill", "crash", "pause")},
    **{f"back from a {fault}": (WORK, {}, [at(1, fault, 1)], AGAIN, True) for fault in ("kill", "crash")},
    "boots just before the end": (WORK, {}, [at(5, "kill", 3.5)], RUNS, False),
    "is killed in its second life": (WORK, {}, [at(3, "kill", 1), at(5, "kill")], CUT, False),
    "restarts": (ONCE % "exit 3" + WORK, {"restart": "on-failure"}, [], AGAIN, True),
    "reports only in its first life": (ONCE % "echo over; exit 3", {"restart": "on-failure"}, [], AGAIN, False),
    "is paused for a while": (WORK, {}, [at(1, "pause", 2)], None, True),
    "is paused for good": (WORK, {}, [at(1, "pause")], RUNS, False),
    "is halted for a while": (WORK, {}, [signal(1, "STOP"), signal(3, "CONT")], None, True),
    "stays halted after a pause": (WORK, {}, [signal(1, "STOP"), at(2, "pause", 1)], RUNS, False),
    "is stopped early": (WORK, {"stop": "1s"}, [], STOPPED, False),
    "is stopped late": (WORK, {"stop": "3s"}, [], STOPPED, True),
    "reports at its stop": ("trap 'echo over; exit' TERM; sleep 99 & wait", {"stop": "3s"}, [], STOPPED, True),
    "is paused until its stop": (WORK, {"stop": "5s"}, [at(1, "pause", 3.9)], STOPPED, True),
    "finishes before its stop": (WORK, {"stop": "5s"}, [], None, True),
    "dies of a signal": (WORK, {}, [signal(1, "TERM")], CUT, False),
    "leaves slowly at a signal": (
        "trap 'sleep 2; exit 0' HUP; sleep 2 & wait",
        {},
        [signal(1, "HUP")],
        SIGNALLED,
        False,
    ),
    "catches a signal": ("trap true HUP; " + WORK, {}, [signal(1, "HUP")], SIGNALLED, True),
    "ignores a signal": ("trap '' HUP; " + WORK, {}, [signal(1, "HUP"), signal(3, "WINCH")], None, True),
    "works in the background": (f"({WORK}) &", {}, [], None, True),
    "leaves a daemon": ("setsid -f sleep 99; " + WORK, {}, [], LINGERS, True),
    "leaves a complaint in a pipe": ("(echo stale; sleep 99) | sed '' &", {}, [], LINGERS, False),
    **{
        f"{fault} in the background": (f"({WORK}) &", {}, [at(1, fault)], ORPHANED, False)
        for fault in ("kill", "crash")
    },
    "keeps its report in a buffer": ("(echo stale; echo over; sleep 99) | sed ''", {}, [], RUNS, False),
    "never ends its line": ("printf over; sleep 99", {}, [at(1, "kill")], CUT, False),
    "ends its line in CRLF": ("printf 'over\\r\\n'; sleep 99", {}, [], RUNS, True),
    "is done on stderr, and runs on": ("echo over >&2; sleep 99", {}, [], RUNS, False),
    "is done on stderr, and is stopped": ("echo over >&2; sleep 99", {"stop": "3s"}, [], STOPPED, False),
    "is done on stderr, in a whole second life": ("sleep 2; echo over >&2", {}, [at(1, "crash", 1)], AGAIN, True),
    "is continued twice in a pause": (
        "sleep 5; echo over",
        {},
        [at(1, "pause", 2), signal(1.5, "CONT"), signal(2, "CONT")],
        None,
        True,
    ),
    "leaves when it is continued": (
        "trap 'exit 0' CONT; sleep 2 & wait; sleep 3; echo over",
        {},
        [signal(1, "STOP"), signal(3, "CONT")],
        SIGNALLED,
        False,
    ),
}


@both_kinds
@pytest.mark.parametrize("life", LIVES)
def test_a_client_is_heard_by_its_exit_or_its_done_line(simclock, kind, life):
    script, keys, events, reason, is_done = LIVES[life]
    clients = shell(script, count=2, kind=kind, expect="warn", members={"c1": {"done": "^over$"}}) | keys
    scenario = checked({"db": SERVER, "c": clients}, *events)
    scenario["checks"] = {
        f"{name} of {guest}": check | {"from": guest}
        for name, check in [("metric", {"metric": "bad", "at_most": 0}), ("command", {"command": "true"})]
        for guest in ("c0", "c1")
    }
    for name, found in findings(simclock, scenario).items():
        is_heard = is_done if name.endswith("c1") else reason is None
        assert found.startswith("passed" if is_heard else f"inconclusive: sh on {name[-2:]} {reason}"), name


@both_kinds
def test_a_done_line_speaks_only_for_the_process_that_printed_it(simclock, kind):
    run = [["setsid", "-f", "sh", "-c", "sleep 0.1; echo over; sleep 9"], ["sh", "-c", WORK]]
    guests = {"c": {"run": run, "kind": kind, "done": "over"}}
    assert finding(simclock, checked(guests, at(1, "kill"))).startswith("inconclusive: sh on c " + CUT)
    assert finding(simclock, checked(guests, at(3, "kill"))).startswith("passed")


@both_kinds
def test_all_that_a_client_printed_before_its_exit_counts(simclock, kind):
    client = shell("yes fine | head -50000; echo stale", kind=kind)
    assert finding(simclock, checked({"c": client}, {"when": {"completed": "c"}, "kill": "c"})).startswith("failed")


LAST_THREAD = """
#include <pthread.h>
#include <unistd.h>
static void* work(void* none) { return sleep(3), none; }
int main(void) {
  pthread_t thread;
  if (fork() == 0 && pthread_create(&thread, 0, work, 0) == 0) pthread_exit(0);
  sleep(1);
}
"""


@both_kinds
def test_a_child_lives_as_long_as_any_of_its_threads(simclock, kind):
    guests = {"c": {"run": [compile_c(simclock, LAST_THREAD)], "kind": kind}}
    assert ORPHANED in finding(simclock, checked(guests, at(2, "kill")))
    assert finding(simclock, checked(guests, at(4, "kill"))).startswith("passed")


@both_kinds
def test_a_signal_that_a_client_waits_for_is_not_ignored(simclock, kind):
    script = "from signal import *; pthread_sigmask(SIG_BLOCK, [SIGWINCH]); sigtimedwait([SIGWINCH], 3)"
    guests = {"c": {"run": ["/usr/bin/python3", "-BS", "-c", script], "kind": kind}}
    assert SIGNALLED in finding(simclock, checked(guests, signal(2, "WINCH")))
    assert finding(simclock, checked(guests, signal(2, "URG"))).startswith("passed")


LEADER = {"last_printed": "I lead", "among": "db"}
OUTAGE = {"at": "1500ms", "kill": "db0", "for": "1s"}
# The audit's keys, other events, and why it is unheard.
AUDITS = {
    "finishes": ({"at": "1s"}, [], None),
    "goes to the leader": ({"at": "1s", "exec": LEADER}, [OUTAGE], None),
    "goes to the leader and another": ({"at": "1s", "exec": [LEADER, "db0"]}, [OUTAGE], CUT),
    "finds no leader": ({"at": "1s", "exec": LEADER | {"last_printed": "I rule"}}, [], NEVER),
    "waits for ever": ({"when": {"printed": "loaded", "by": "db"}}, [], NEVER),
    "is delayed past the end": ({"when": {"started": "db"}, "delay": "8950ms"}, [], NEVER),
    "is due after the end": ({"at": "20s"}, [], NEVER),
    "falls in an outage": ({"at": "2s"}, [OUTAGE], NEVER),
    "falls in an outage once": ({"at": "2s", "every": "1s", "count": 3}, [OUTAGE], NEVER),
    "is crashed": ({"at": "1s"}, [{"at": "1500ms", "crash": "db0", "for": "1s"}], CUT),
    "is killed once it has reported": ({"at": "1s", "done": "over"}, [OUTAGE], None),
    "hangs": ({"at": "1s", "command": "sh -c 'sleep 99'", "expect": "warn"}, [], RUNS),
    "fails": ({"at": "1s", "command": "sh -c false", "expect": "warn"}, [], FAILED),
    "is a chore": ({"at": "2s", "expect": "any"}, [OUTAGE], None),
}


@both_kinds
@pytest.mark.parametrize("audit", AUDITS)
def test_the_command_of_an_exec_must_be_heard(simclock, kind, audit):
    keys, events, reason = AUDITS[audit]
    db = shell("test {{index}} = 0 || echo I lead; sleep 99", expect="running", count=2, kind=kind)
    event = {"exec": "db", "command": "sh -c 'echo over; sleep 1'"} | keys
    found = finding(simclock, checked({"db": db, "c": shell("true")}, event, *events))
    assert found.startswith(f"inconclusive: sh on db0 {reason}" if reason else "passed")


def test_an_early_end_does_not_excuse_an_audit(simclock):
    scenario = checked({"db": SERVER, "c": shell("sleep 1")}, at(2, "exec", command="sleep 1", expect="warn"))
    assert finding(simclock, scenario | {"end_early": True}).startswith("inconclusive")
    assert finding(simclock, scenario).startswith("passed")


LISTENS = "/usr/bin/python3 -BS -c \"import socket, time; s = socket.create_server(('', 80)); time.sleep(%s)\"; exit 1"
# The server's script, keys and events, and what is wrong with it.
SERVERS = {
    "is killed": ("sleep 99", {}, [at(1, "kill")], None),
    "is crashed again and again": ("sleep 99", {}, [at(1, "crash", 1, every="2s", count=4)], None),
    "is paused for good": ("sleep 99", {}, [at(1, "pause")], None),
    "is stopped": ("exec sleep 99", {"stop": "2s"}, [], None),
    "fails once": (ONCE % "exit 1" + "sleep 99", {"restart": "always"}, [], None),
    "is killed before its start": ("sleep 99", {"start": "2s"}, [at(1, "kill")], "never started"),
    "waits for ever": ("sleep 99", {"after": {"db": "completed"}}, [], "never started"),
    "cannot recover": (ONCE % "sleep 99" + "exit 1", {"restart": "always"}, [at(2, "kill", 1)], "had ended of itself"),
    **{
        f"takes {seconds} s to fail": (f"sleep {seconds}; exit 1", {"restart": "always"}, [], "had ended of itself")
        for seconds in (1, 2, 3, 5)
    },
    "takes long to leave with 0": ("sleep 3", {"restart": "always"}, [], "had ended of itself"),
    "is killed in its loop": ("sleep 3; exit 1", {"restart": "always"}, [at(5, "kill")], "had ended of itself"),
    "slowly fails to recover": (
        ONCE % "sleep 99" + "sleep 2; exit 1",
        {"restart": "always"},
        [at(2, "kill", 1)],
        "had ended of itself",
    ),
    "listens at each failing start": (LISTENS % 3.5, {"restart": "always"}, [], "had ended of itself"),
    "listens in its second failing start": (LISTENS % 6, {"restart": "always"}, [], "had ended of itself"),
    "fails after an event, and listens again": (LISTENS % 6, {"restart": "always"}, [at(5, "pause", 1)], None),
    "fails slowly and quickly by turns": (
        "rm lock && exit 1; touch lock; sleep 3.2; exit 1",
        {"restart": "always"},
        [],
        "had ended of itself",
    ),
    "fails long after a reload": (
        "echo $$ >pid; trap : HUP; sleep 5; exit 1",
        {"restart": "always"},
        [at(1, "exec", command="sh -c 'kill -HUP $(cat pid)'", expect="any")],
        "had ended of itself",
    ),
    "is killed by an exec": (
        "sleep 99 & echo $! >pid; wait $!",
        {"restart": "always"},
        [at(7, "exec", command="sh -c 'kill -KILL $(cat pid)'", expect="any")],
        None,
    ),
    "gives up waiting, and then listens": (ONCE % "sleep 4; exit 1" + LISTENS % 99, {"restart": "always"}, [], None),
    "is back, and boots at the end": (
        ONCE % "sleep 1; exit 1" + "sleep 99",
        {"restart": "always"},
        [at(5, "kill", 3.9)],
        None,
    ),
    "never listens": ("sleep 99", {"ready": {"listens": 80}}, [], "never got ready"),
    "never passes its probe": ("sleep 99", {"ready": {"command": "false"}}, [], "never got ready"),
    "never says that it is ready": ("echo loading; sleep 99", {"ready": {"prints": "^up"}}, [], "never got ready"),
    "says that it is ready": ("echo up; sleep 99", {"ready": {"prints": "^up"}}, [], None),
    "has not been probed yet": ("sleep 99", {"ready": {"command": "false", "every": "30s"}}, [], None),
    "gets ready": (LISTENS % 99, {"ready": {"listens": 80}}, [at(2, "kill", 1)], None),
    "passes its probe": ("sleep 99", {"ready": {"command": "true"}}, [], None),
}


@both_kinds
@pytest.mark.parametrize("life", SERVERS)
def test_a_server_must_have_started_and_not_be_left_failed(simclock, kind, life):
    script, keys, events, fault = SERVERS[life]
    guests = {"db": SERVER, "c": shell(script, expect="running", kind=kind, **keys), "client": shell("true")}
    found = finding(simclock, checked(guests, *events, **{"from": "client"}))
    assert found.startswith(f"inconclusive: the server sh on c {fault}" if fault else "passed")


@pytest.mark.parametrize(
    "keys, events, fault",
    [
        ({}, [], None),
        ({"exec": LEADER}, [OUTAGE], None),
        ({}, [OUTAGE], "never started"),
        ({"at": "20s"}, [], "never started"),
    ],
    ids=str,
)
def test_a_server_that_an_exec_starts_must_have_started(simclock, keys, events, fault):
    db = shell("test {{index}} = 0 || echo I lead; sleep 99", expect="running", count=2)
    event = {"at": "2s", "exec": "db0", "command": "sleep 99", "expect": "running"} | keys
    found = finding(simclock, checked({"db": db, "c": shell("true")}, event, *events))
    assert found.startswith(f"inconclusive: the server sleep on db0 {fault}" if fault else "passed")


SYNCED = "echo fine >history; sync; "
# The client's script and events, and why a command cannot count on its files: without `done`, and with it.
HISTORIES = {
    "is not synced": ("echo stale >history; echo over", [at(1, "kill")], UNDONE, UNDONE),
    "is synced": (SYNCED + "echo over", [at(1, "kill")], None, None),
    "is not written": ("echo over", [at(1, "kill")], None, None),
    "lacks its last line": (SYNCED + "echo stale >>history; echo over", [at(1, "kill")], UNDONE, UNDONE),
    "is overwritten": (SYNCED + "echo bad 1<>history; echo over", [at(1, "kill")], UNDONE, UNDONE),
    "lacks its name": ("echo stale >new; sync; mv new history; echo over", [at(1, "kill")], UNDONE, UNDONE),
    "is a child's": ("echo stale | tee history >/dev/null; echo over", [at(1, "kill")], UNDONE, UNDONE),
    "is written out at the exit": (SYNCED + "echo over; echo stale >>history", [at(1, "kill")], UNDONE, UNDONE),
    "is synced by another": (
        "echo fine >history; echo over",
        [at(1, "exec", command="sync"), at(2, "kill")],
        None,
        None,
    ),
}


@both_kinds
@pytest.mark.parametrize("history", HISTORIES)
def test_a_command_does_not_rest_on_files_that_a_kill_took(simclock, kind, history):
    script, events, *reasons = HISTORIES[history]
    events = [event | {"expect": "any"} if "exec" in event else event for event in events]
    scenario = checked({"c": shell(script, count=2, kind=kind, members={"c1": {"done": "^over$"}})}, *events)
    scenario["checks"] |= {guest: {"command": "true", "from": guest} for guest in ("c0", "c1")}
    found = findings(simclock, scenario)
    assert found["safe"].startswith("passed")
    for guest, reason in zip(("c0", "c1"), reasons):
        assert found[guest].startswith(f"inconclusive: sh on {guest} {reason}" if reason else "passed")


@both_kinds
def test_an_audits_files_are_told_from_its_servers(simclock, kind):
    db = shell("while echo up >>log; do sleep 0.1; done", expect="running", kind=kind)
    audit = at(1, "exec", command="sh -c 'echo fine >history; sync; echo over'")
    check = {"command": "true"}
    assert finding(simclock, checked({"c": db}, audit, at(2, "kill", 1), check=check)).startswith("passed")
    emptied = checked({"c": db}, audit, at(2, "kill"), at(3, "start", disk="empty"), check=check)
    assert finding(simclock, emptied).startswith(f"inconclusive: sh on c {UNDONE}")


LEAVES = "echo $$ >pid; trap 'exit 0' TERM; sleep 2; echo stale"
# The client's script, the signal that an `exec` sends it, and whether it feels that.
STRIKES = {
    "leaves": (LEAVES, "TERM", True),
    "has a child that leaves": (f"sh -c {shlex.quote(LEAVES)}; true", "TERM", True),
    "has left that child behind": (f"sh -c {shlex.quote(LEAVES)} &", "TERM", True),
    "ignores it": ("echo $$ >pid; trap '' TERM; sleep 2", "TERM", False),
    "is only looked for": ("echo $$ >pid; sleep 2", "0", False),
}


@both_kinds
@pytest.mark.parametrize("strike", STRIKES)
@pytest.mark.parametrize("sender", ["exec", "run", "ready"])
def test_a_client_that_another_process_has_sent_away_is_not_heard(simclock, kind, strike, sender):
    script, name, is_felt = STRIKES[strike]
    command = ["sh", "-c", f"sleep 0.5; kill -{name} $(cat pid)"]
    run = [{"command": ["sh", "-c", script]}] + [{"command": command, "expect": "any"}] * (sender == "run")
    client = {"run": run, "kind": kind} | ({"ready": {"command": command}} if sender == "ready" else {})
    events = [at(0.5, "exec", command=command, expect="any")] * (sender == "exec")
    reason = "exited after a signal from another" if is_felt else None
    found = finding(simclock, checked({"c": client}, *events))
    assert found.startswith(f"inconclusive: sh on c {reason}" if reason else "passed")


BY_A_PIPE = """
import os, signal
from fcntl import *
pipe, other_end = os.pipe()
fcntl(pipe, F_SETOWN, int(open("pid").read()))
fcntl(pipe, 10, signal.SIGTERM)  # F_SETSIG
fcntl(pipe, F_SETFL, os.O_ASYNC)
os.write(other_end, b".")
"""


@both_kinds
def test_a_signal_through_a_files_owner_comes_from_whoever_set_that(simclock, kind):
    event = at(1, "exec", command=["/usr/bin/python3", "-BS", "-c", BY_A_PIPE], expect="any")
    found = finding(simclock, checked({"c": shell(LEAVES, kind=kind)}, event))
    assert found.startswith("inconclusive: sh on c exited after a signal from another")


def child(script):
    return "sh -c " + shlex.quote(script)


def breaking(connection):
    return "/usr/bin/python3 -BS -c " + shlex.quote(
        "from socket import *; import signal; signal.signal(signal.SIGPIPE, signal.SIG_DFL); "
        f"end = create_server(('127.0.0.1', 80)); c = {connection}; c.shutdown(SHUT_WR); c.send(b'.')"
    )


# The client's script, and whether it has lost a child before it exited, and before its `done` line.
CHILDREN = {
    "aborts in a pipeline": (child("kill -ABRT $$") + " | tee log; echo over", True, True),
    "crashes in the background": (child("kill -SEGV $$") + " & wait; echo over", True, True),
    "crashes as an orphan": (child("sleep 1; kill -BUS $$") + " & echo over", True, False),
    "aborts its group": ("setsid " + child("kill -ABRT 0") + " | cat; echo over", True, True),
    "aborts after a signal that it caught": (
        child("trap true ABRT; sleep 1; trap - ABRT; kill -ABRT $$") + " & sleep 0.5; kill -ABRT $!; wait; echo over",
        True,
        True,
    ),
    "passes on its script's SIGTERM": (
        child("trap true TERM; sleep 1; trap - TERM; kill $$") + " & sleep 0.5; kill $!; wait; echo over",
        False,
        False,
    ),
    "is a grandchild": (child(child("kill -ILL $$") + "; true") + "; echo over", True, True),
    "is ended by a limit": (child("ulimit -f 0; echo stale >log") + "; echo over", True, True),
    "crashes after the report": ("echo over; " + child("kill -ABRT $$") + "; true", True, False),
    "crashes between two rounds": ("echo over; " + child("kill -ABRT $$") + "; echo over", True, True),
    **{
        f"gives up by {name}": (child(f"kill -{name} $$") + " | cat; echo over", True, True) for name in ("TERM", "INT")
    },
    "writes to a broken connection": (
        breaking("create_connection(end.getsockname())") + " | cat; echo over",
        True,
        True,
    ),
    "loses its reader's socket": (breaking("socketpair()[0]") + " | cat; echo over", False, False),
    "passes SIGPIPE on": (child("kill -PIPE $$") + "; echo over", False, False),
    "finds nothing": ("grep stale /dev/null; echo over", False, False),
    "loses its reader": ("yes | head -1; echo over", False, False),
    "is killed by its script": ("sleep 9 & sleep 0.1; kill -KILL $!; wait; echo over", False, False),
    **{
        f"times out by {name}": (f"timeout -s {name} 1 {child('sleep 9; true')}; echo over", False, False)
        for name in ("TERM", "KILL", "ABRT")
    },
    **{
        f"is killed by {name} under {wrapper}": (
            f"{wrapper} {child('echo $$ >pid; exec sleep 8')} & sleep 1; kill -{name} $(cat pid); wait; echo over",
            False,
            False,
        )
        for name in ("TERM", "KILL")
        for wrapper in ("timeout 9", "timeout 9 timeout 9")
    },
    "gives up after it has ended its worker": (child("sleep 9 & kill $!; wait; kill $$") + "; echo over", True, True),
    "crashes under a wrapper": (f"timeout 9 {child('kill $$')}; echo over", True, True),
    "dies with its parent": (child("setpriv --pdeathsig KILL sleep 9 & sleep 1") + "; echo over", False, False),
}


@both_kinds
def test_a_childs_crash_counts_and_its_other_endings_do_not(simclock, kind):
    guests, expected = {}, {}
    for number, (case, (script, *losses)) in enumerate(CHILDREN.items()):
        for name, keys, has_lost_one in zip((f"plain{number}", f"done{number}"), ({}, {"done": "^over$"}), losses):
            guests[name] = shell(script, kind=kind, **keys)
            expected[name] = case, f"inconclusive: sh on {name} had a child that crashed" if has_lost_one else "passed"
    checks = {name: {"metric": "bad", "at_most": 0, "from": name} for name in guests}
    found = findings(simclock, checked(guests) | {"checks": checks})
    assert [(case, found[name]) for name, (case, start) in expected.items() if not found[name].startswith(start)] == []


@both_kinds
def test_a_done_line_does_not_vouch_for_a_child_that_was_lost_before_it(simclock, kind):
    def found(script, *events):
        return finding(simclock, checked({"c": shell(script + "; echo over", kind=kind, done="over")}, *events))

    strike = at(1, "exec", command="sh -c 'kill $(cat pid)'", expect="any")
    assert "had a child that crashed or was killed" in found(child("echo $$ >pid; exec sleep 2"), strike)
    leaves = child("echo $$ >pid; trap 'exit 0' TERM; sleep 2 & wait")
    assert "had a child that crashed or was killed" in found(leaves, strike)
    assert found(child("echo $$ >pid; trap '' TERM; sleep 2"), strike).startswith("passed")
    assert "had a child that crashed" in found(ONCE % child("kill -ABRT $$") + "sleep 2", at(1, "crash", 1))


# What a child does at an exec's SIGTERM, what its script adds, and whether the client is heard.
PARTINGS = {
    "reports through a pipe": ("echo over; exit", " | tee log", True),
    "reports in pieces, at length": ("seq 3000; printf ov; echo er; echo bye; exit", " | cat", True),
    "reports, and raises the signal": ("echo over; trap - TERM; kill $$", " | cat", True),
    "reports, and aborts": ("echo over; kill -ABRT $$", " | sed d; echo over", False),
    "says something else": ("echo not over; exit", " | cat; echo over", False),
    "never ends its line": ("printf over; exit", " | cat; echo; echo over", False),
    "reports on stderr": ("echo over >&2; exit", " 2>&1 >/dev/null | cat >&2", False),
    "has its report dropped": ("echo over; exit", " | sed d", False),
    "leaves its reader to report": ("exit", " | { cat; echo over; }", False),
    "leaves after its round": ("stop=1", "; echo over", False),
}


@both_kinds
def test_a_child_that_is_sent_away_must_print_the_done_line_itself(simclock, kind):
    guests = {
        f"c{number}": shell(
            child(f"echo $$ >pid; trap '{deed}' TERM; until [ $stop ]; do sleep 1; done") + rest,
            kind=kind,
            done="^over$",
        )
        for number, (deed, rest, _) in enumerate(PARTINGS.values())
    }
    strike = {"at": "1.5s", "exec": list(guests), "command": "sh -c 'kill $(cat pid)'", "expect": "any"}
    checks = {case: {"metric": "bad", "at_most": 0, "from": name} for case, name in zip(PARTINGS, guests)}
    found = findings(simclock, checked(guests, strike) | {"checks": checks})
    assert {case: each.split(":")[0] for case, each in found.items()} == {
        case: "passed" if is_heard else "inconclusive" for case, (_, _, is_heard) in PARTINGS.items()
    }


@both_kinds
@pytest.mark.parametrize("has_own_line", [False, True])
def test_an_earlier_lifes_daemon_does_not_print_the_done_line(simclock, kind, has_own_line):
    first = "setsid -f sh -c 'sleep 3; echo over; sleep 99'; sleep 0.1; exit 3"
    script = ONCE % first + "sleep 4; (echo over); " * has_own_line + "sleep 99"
    guest = {"run": [["sh", "-c", script], ["sh", "-c", "echo over; sleep 99"]], "kind": kind, "expect": "any"}
    run = simclock.run(
        checked({"c": guest | {"restart": "on-failure", "done": "^over$"}}), status=int(not has_own_line)
    )
    assert run.stdout("c").count("over") == 2 + has_own_line
    assert run.summary["verdict"] == ("passed" if has_own_line else "inconclusive")


def draw_client(draw, name):
    """Gives a client, its events, and whether it is heard. It reports at 2 s, and exits at 3 s."""
    is_broken, has_done = draw.random() < 0.3, draw.random() < 0.5
    script = f"trap true HUP; (echo {'stale' if is_broken else 'fine'}; sleep 2) | sed ''; echo over; sleep 1"
    client = shell(script, expect="warn", kind=draw.choice(["process"] * 5 + ["vm"]))
    client |= {"done": "^over$"} if has_done else {}
    seconds = draw.choice([0.2, 2.2, 3.2]) + draw.random() * 0.6
    now = f"{seconds * 1000:.0f}ms"
    has_exited = seconds > 3
    has_reported = has_exited or (seconds > 2 and has_done)
    keys, event, is_heard = draw.choice(
        [
            ({"stop": now}, None, has_reported),
            *(({}, {fault: name}, has_reported) for fault in ("kill", "crash", "pause")),
            *(({}, {"signal": name, "with": signal}, has_reported) for signal in ("TERM", "KILL", "STOP")),
            ({}, {"signal": name, "with": "HUP"}, has_exited or has_done),
            ({}, {"pause": name, "for": "2s"}, True),
            ({}, {"crash": name, "for": "1s"}, has_exited or has_done),
            ({}, {"kill": name, "for": "1s"}, has_done),
            ({}, {"kill": name, "for": f"{8000 - seconds * 1000:.0f}ms"}, False),
        ]
    )
    return client | keys, [{"at": now} | event] if event else [], is_heard


@pytest.mark.parametrize("seed", [4 * seed + more for seed in SEEDS for more in range(4)])
def test_drawn_disturbances_neither_pass_a_broken_client_nor_fail_a_sound_one(simclock, seed):
    draw = random.Random(seed)
    clients = {f"c{number}": draw_client(draw, f"c{number}") for number in range(30)}
    scenario = checked(
        {name: client for name, (client, _, _) in clients.items()},
        *(event for _, events, _ in clients.values() for event in events),
    )
    scenario["metrics"] = {name: {"from": name, "match": "stale", "reduce": "count"} for name in clients}
    scenario["checks"] = {name: {"metric": name, "at_most": 0} for name in clients}
    for name, found in findings(simclock, scenario, out=simclock.folder / "out").items():
        client, events, is_heard = clients[name]
        has_complained = "stale" in (simclock.folder / "out/guests" / name / "stdout").read_text()
        assert found.startswith("failed" if has_complained else "passed" if is_heard else "inconclusive"), (
            client,
            events,
        )
        assert not (found.startswith("passed") and "stale" in client["run"][-1])
