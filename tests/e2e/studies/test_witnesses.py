"""A check must have heard each of its clients, or have seen it run to its end."""

import pytest

from support.asserting import report, says
from support.images import file
from support.open_bugs import on_the_way, open_bug
from support.printing import shell
from support.projects import COMPLETED, add_image, both_kinds, project, service
from support.small_programs import compile_c

ENDINGS = {
    "finishes": ("exit 0", {}),
    "fails": ("exit 3", {}),
    "lasts": ("sleep 99", {}),
    "is stopped": ("exec sleep 99", {"stop": "1s"}),
    "is killed": ("sleep 99", {}),
    "never starts": ("true", {"after": {"db": "completed"}}),
}
CHECKS = {
    "count-of-all": {"match": "stale", "reduce": "count"},
    "count-of-it": {"match": "stale", "reduce": "count", "from": "c"},
    "number-of-all": {"match": "n=(.*)", "reduce": "max"},
    "number-of-both": {"match": "n=(.*)", "reduce": "max", "from": ["c", "other"]},
}
# The checks that a silent process fails. What is not here goes against its `expect`, and fails the run itself.
MISSED_BY = {
    0: {"finishes": [], "is stopped": ["number-of-both"], "is killed": list(CHECKS)},
    "running": {"lasts": [], "is stopped": [], "is killed": []}
    | {"never starts": ["count-of-all", "count-of-it", "number-of-both"]},
    "warn": {"finishes": [], "lasts": ["number-of-both"], "is stopped": ["number-of-both"]}
    | dict.fromkeys(["fails", "is killed", "never starts"], ["count-of-all", "count-of-it", "number-of-both"]),
    "any": {"finishes": []}
    | dict.fromkeys(["fails", "lasts", "is stopped"], ["number-of-both"])
    | dict.fromkeys(["is killed", "never starts"], ["count-of-it", "number-of-both"]),
}


def judged_by(**metrics):
    return {"metrics": metrics, "checks": {name: {"metric": name, "at_most": 1} for name in metrics}}


def failed_checks(simclock, scenario, **flags):
    run = simclock.run(scenario, status=None, **flags)
    failed = [name for name, check in run.summary["checks"].items() if not check["passed"]]
    assert (run.summary["status"], run.status) == ("completed", 1 if failed else 0), run.said
    return failed


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("expect", MISSED_BY)
def test_each_ending_is_judged_by_its_expect(simclock, expect, ending):
    def scenario(words):
        script, keys = ENDINGS[ending]
        guests = {"db": shell("sleep 99", expect="running"), "other": shell("echo n=0")}
        guests["c"] = shell(f"echo {words}; {script}", expect=expect, **keys)
        events = [{"at": "1s", "kill": "c"}] if ending == "is killed" else []
        return {"duration": "3s", "end_early": False, "guests": guests, "events": events} | judged_by(**CHECKS)

    if ending not in MISSED_BY[expect]:
        assert simclock.run(scenario("stale n=0"), status=1).summary["verdict"] == "failed"
        return
    assert failed_checks(simclock, scenario("hello")) == MISSED_BY[expect][ending]
    if ending != "never starts":
        assert failed_checks(simclock, scenario("stale n=0")) == []


@pytest.mark.parametrize("script, events", [("exit 3", []), ("sleep 2", [{"at": "1s", "kill": "two"}])])
def test_one_service_does_not_speak_for_another(simclock, script, events):
    guests = {"one": shell("echo stale n=0", expect="warn"), "two": shell(script, expect="warn")}
    scenario = {"duration": "3s", "guests": guests, "events": events}
    names = ["count-of-all", "number-of-all"]
    assert failed_checks(simclock, scenario | judged_by(**{name: CHECKS[name] for name in names})) == names


ECHO = """
#include <arpa/inet.h>
#include <netdb.h>
#include <stdlib.h>
#include <unistd.h>
int main(int count, char** words) {
  struct addrinfo wanted = {.ai_flags = AI_PASSIVE, .ai_family = AF_INET, .ai_socktype = atoi(words[1])}, *at;
  getaddrinfo(words[2], "7000", &wanted, &at);
  int end = socket(AF_INET, wanted.ai_socktype, 0);
  char byte = 0;
  if (count > 2) return connect(end, at->ai_addr, at->ai_addrlen) || write(end, &byte, 1) != 1;
  bind(end, at->ai_addr, at->ai_addrlen);
  if (listen(end, 1) != 0 && recvfrom(end, &byte, 1, 0, at->ai_addr, &at->ai_addrlen) == 1)
    sendto(end, &byte, 1, 0, at->ai_addr, at->ai_addrlen);
  pause();
}
"""


@both_kinds
@pytest.mark.parametrize("socket_type", ["1", "2"], ids=["tcp", "udp"])
def test_a_guest_that_answers_others_is_a_server(simclock, vm_kernel, kind, socket_type):
    echo = compile_c(simclock, ECHO)

    def scenario(request, *events):
        db = {"run": [echo, socket_type], "expect": "warn", "kind": kind}
        guests = {"c": db, "other": shell(f"sleep 0.5; {request}; echo n=0", files=[echo])}
        return {"duration": "3s", "end_early": False, "guests": guests, "events": list(events)} | judged_by(**CHECKS)

    kill = {"at": "1s", "kill": "c"}
    assert failed_checks(simclock, scenario(f"{echo} {socket_type} c")) == []
    assert failed_checks(simclock, scenario(f"{echo} {socket_type} c", kill)) == []
    assert failed_checks(simclock, scenario("true", kill)) == MISSED_BY["warn"]["is killed"]


def composed(services, kind, event, **keys):
    whole = project(services, kind, [event], volumes={"v": None})
    whole["x-simclock"] |= {"duration": "5s"} | keys
    return whole


def test_a_service_that_a_client_depends_on_may_be_killed(simclock):
    add_image(simclock, "box")
    services = {"worker": service("sleep 99"), "test": service("sleep 2", depends_on=["worker"])}
    for victim, failed in ("worker", []), ("test", ["stale"]):
        scenario = composed(
            services, "process", {"at": "1s", "kill": victim}, **judged_by(stale=CHECKS["count-of-all"])
        )
        assert failed_checks(simclock, scenario, images="images") == failed


@both_kinds
@pytest.mark.parametrize("source", ["own image", "another image", "a copy"])
def test_what_a_volume_was_given_is_no_report(simclock, vm_kernel, kind, source):
    add_image(simclock, "box")
    add_image(simclock, "full", file("data/seed", "given\n"))
    script = "sleep 2; echo ok >/data/history; sync; sleep 9"
    services = {"c": service(script, "v:/data", image="full")}
    if source != "own image":
        first = (
            service("echo given >/data/seed", "v:/data")
            if source == "a copy"
            else service("true", "v:/data:ro", image="full")
        )
        services = {"first": first, "c": service(script, "v:/data", depends_on={"first": COMPLETED})}
    for at, failed in ("1s", ["all"]), ("4s", []):
        scenario = composed(services, kind, {"at": at, "kill": "c"}, checks={"all": {"command": "true"}})
        assert failed_checks(simclock, scenario, images="images") == failed


def test_a_mounted_text_is_no_report(simclock):
    guests = {"c": shell("sleep 2", mounts={"/home/guest/settings": {"text": "given"}})}
    scenario = {"duration": "3s", "guests": guests, "events": [{"at": "1s", "kill": "c"}]}
    assert failed_checks(simclock, scenario | {"checks": {"all": {"command": "true"}}}) == ["all"]


@pytest.mark.parametrize(
    "detail", ["Infinity", "[-Infinity,NaN]", "9" * 400, r'"\udc80 \\ud800 \ud83d\ude00 \" NaN"'], ids=len
)
def test_details_may_hold_whatever_python_writes(simclock, detail):
    def scenario(holds):
        words = report(holds).replace('"hit"', f'"details":{detail},"hit"')
        return {"duration": "1s", "guests": {"c": shell(says(words))}, "checks": {"all": {"antithesis": "c"}}}

    simclock.run(scenario(True))
    assert "was false" in simclock.run(scenario(False), status=1).summary["checks"]["all"]["detail"]


@pytest.mark.parametrize("other", ["db0", {"last_printed": "I am db0", "among": "db"}], ids=["named", "picked"])
def test_an_audit_beside_a_pick_must_finish(simclock, other):
    def scenario(at):
        audit = {"at": "1s", "exec": [{"last_printed": "I am db1", "among": "db"}, other], "command": "sleep 2"}
        guests = {"db": shell("echo I am {{name}}; sleep 99", expect="running", count=3)}
        events = [audit, {"at": at, "kill": "db0", "for": "1s"}]
        return {"duration": "6s", "guests": guests, "events": events} | judged_by(stale=CHECKS["count-of-all"])

    assert failed_checks(simclock, scenario("2s")) == ["stale"]
    assert failed_checks(simclock, scenario("4s")) == []


def test_a_client_that_a_pause_holds_until_its_stop_has_not_run(simclock):
    def scenario(length):
        guests = {"c": {"run": "sleep 99", "start": "2s", "stop": "4s"}}
        events = [{"at": "1s", "pause": "c", "for": length}]
        return {"duration": "9s", "guests": guests, "events": events} | judged_by(stale=CHECKS["count-of-it"])

    assert failed_checks(simclock, scenario("5s")) == ["stale"]
    assert failed_checks(simclock, scenario("2s")) == []


@both_kinds
def test_a_daemon_speaks_only_for_the_process_that_left_it(simclock, vm_kernel, kind):
    run = [["setsid", "-f", "sh", "-c", "sleep 0.1; echo n=0"], ["sh", "-c", "sleep 2; echo n=7"]]
    scenario = {"duration": "3s", "guests": {"c": {"run": run, "kind": kind}}, "events": [{"at": "1s", "kill": "c"}]}
    assert failed_checks(simclock, scenario | judged_by(n=CHECKS["number-of-all"])) == ["n"]


def test_a_client_that_is_paused_for_good_has_not_lasted(simclock):
    def scenario(**length):
        guests = {"c": shell("sleep 99", expect="warn")}
        events = [{"at": "1s", "pause": "c"} | length]
        return {"duration": "3s", "guests": guests, "events": events} | judged_by(stale=CHECKS["count-of-it"])

    assert failed_checks(simclock, scenario()) == ["stale"]
    assert failed_checks(simclock, scenario(**{"for": "1s"})) == []


def test_an_audit_that_found_nothing_does_not_excuse_one_that_was_killed(simclock):
    guests = {"db": shell("sleep 99", expect="running", count=2), "c": shell("echo n=0")}
    events = [{"at": "1s", "exec": "db", "command": "sleep 2"}, {"at": "2s", "kill": "db0", "for": "1s"}]
    scenario = {"duration": "5s", "guests": guests, "events": events}
    assert failed_checks(simclock, scenario | judged_by(n=CHECKS["number-of-all"])) == ["n"]


@pytest.mark.parametrize("reduce, figures", [("last", "70"), ("first", "07")])
def test_each_processs_own_figure_counts_but_a_repeated_command_is_one(simclock, reduce, figures):
    whole = {"duration": "5s"} | judged_by(n={"match": "n=(.*)", "reduce": reduce})
    run = [["sh", "-c", f"sleep {wait}; echo n={figure}"] for wait, figure in enumerate(figures)]
    assert failed_checks(simclock, whole | {"guests": {"c": {"run": run}}}) == ["n"]
    script = f"test -e again && echo n={figures[1]} || echo n={figures[0]}; touch again"
    samples = {"at": "1s", "every": "1s", "count": 2, "exec": "c", "command": ["sh", "-c", script]}
    assert failed_checks(simclock, whole | {"guests": {"c": shell("true")}, "events": [samples]}) == []


def test_a_client_whose_buffer_is_lost_has_not_been_heard(simclock):
    def scenario(options):
        client = shell(f"(yes 'fine: n=0' | head -500; sleep 9) | sed {options} ''", expect="warn")
        return {"duration": "3s", "guests": {"c": client}} | judged_by(n=CHECKS["number-of-all"])

    assert failed_checks(simclock, scenario("")) == ["n"]
    assert failed_checks(simclock, scenario("-u")) == []


def test_the_only_client_is_one_although_it_has_answered_a_server(simclock):
    echo = compile_c(simclock, ECHO)
    monitor = shell(f"sleep 0.5; {echo} 1 c; sleep 99", files=[echo], expect="running")
    scenario = {"duration": "3s", "guests": {"c": {"run": [echo, "1"], "expect": "warn"}, "monitor": monitor}}
    checks = judged_by(all=CHECKS["count-of-all"], it=CHECKS["count-of-it"])
    assert failed_checks(simclock, scenario | checks | {"events": [{"at": "1s", "kill": "c"}]}) == ["all", "it"]


def test_a_client_that_dies_in_every_life_has_not_lasted(simclock):
    def scenario(script):
        guests = {"c": shell(script, expect="warn", restart="on-failure")}
        return {"duration": "3s", "guests": guests} | judged_by(stale=CHECKS["count-of-it"])

    assert failed_checks(simclock, scenario("sleep 1; exit 3")) == ["stale"]
    assert failed_checks(simclock, scenario("test -e tried && sleep 99; touch tried; sleep 1; exit 3")) == []


def test_a_client_that_starts_again_after_each_fault_has_lasted(simclock):
    guests = {"db": shell("sleep 99", expect="running")}
    guests["c"] = shell(
        "while ping -c1 -W0.5 db >/dev/null; do sleep 0.1; done; exit 3", expect="warn", restart="on-failure"
    )
    for length in "300ms", "2s":
        events = [{"at": at, "kill": "db", "for": length} for at in ["12s", "24s"]]
        scenario = {"duration": "32s", "guests": guests, "events": events} | judged_by(stale=CHECKS["count-of-it"])
        assert failed_checks(simclock, scenario) == []


def test_the_end_of_a_pause_does_not_free_a_stopped_client(simclock):
    events = [{"at": "1s", "signal": "c", "with": "STOP"}, {"at": "2s", "pause": "c", "for": "1s"}]
    scenario = {"duration": "5s", "guests": {"c": {"run": "sleep 99", "expect": "warn"}}, "events": events}
    with on_the_way():
        failed = failed_checks(simclock, scenario | judged_by(stale=CHECKS["count-of-it"]))
    assert failed == ["stale"]


@pytest.mark.parametrize("hold, release", [("pause", "resume"), ("STOP", "CONT")])
def test_a_client_that_is_held_at_its_stop_has_not_lasted(simclock, hold, release):
    def scenario(until):
        steps = [("1ms", hold), (until, release)]
        events = [{"at": at} | ({"signal": "c", "with": what} if what.isupper() else {what: "c"}) for at, what in steps]
        guests = {"c": {"run": "sleep 99", "stop": "2s"}}
        return {"duration": "9s", "guests": guests, "events": events} | judged_by(stale=CHECKS["count-of-it"])

    assert failed_checks(simclock, scenario("3s")) == ["stale"]
    assert failed_checks(simclock, scenario("1s")) == []


@pytest.mark.parametrize(
    "script, volumes, keys",
    [("sh -c 'kill -SEGV $$' & sleep 2", [], {}), ("sleep 2", [], {"core_at": "500ms"}), ("sleep 2", ["v:/etc"], {})],
    ids=["crash", "core_at", "etc"],
)
def test_what_simclock_writes_is_no_report(simclock, script, volumes, keys):
    add_image(simclock, "box")
    services = {"c": service("exec 2>&-; " + script, *volumes) | {"x-simclock": keys}}
    scenario = composed(services, "process", {"at": "1s", "crash": "c"}, checks={"all": {"command": "true"}})
    assert failed_checks(simclock, scenario, images="images") == ["all"]


def test_a_known_chore_may_fall_in_an_outage(simclock):
    guests = {"db": shell("sleep 99", expect="running"), "c": shell("echo n=0")}
    chores = {"at": "1s", "every": "1s", "count": 3, "exec": "db", "command": "sync"}
    scenario = {"duration": "5s", "guests": guests, "events": [chores, {"at": "1500ms", "kill": "db", "for": "1s"}]}
    assert failed_checks(simclock, scenario | judged_by(n=CHECKS["number-of-all"])) == []


def test_a_kill_may_fall_between_a_clients_tries(simclock):
    client = shell("test -e tried && exit; touch tried; sync; sleep 1; exit 3", expect="warn", restart="on-failure")
    scenario = {"duration": "5s", "guests": {"c": client}, "events": [{"at": "1050ms", "kill": "c", "for": "1s"}]}
    assert failed_checks(simclock, scenario | judged_by(stale=CHECKS["count-of-it"])) == []


@open_bug("nothing in the records tells these from a client that has hidden a failure")
@pytest.mark.parametrize(
    "guests, event",
    [
        ({"worker": shell("sleep 99", expect="warn")}, {"at": "1s", "kill": "worker"}),
        ({"load": shell("trap true QUIT; sleep 2")}, {"at": "1s", "signal": "load", "with": "QUIT"}),
        ({}, {"when": {"printed": "full", "by": "c"}, "exec": "c", "command": "sync"}),
        ({"done": shell("sleep 99 & true")}, {"at": "1s", "kill": "done"}),
    ],
    ids=["worker", "caught signal", "chore", "stray child"],
)
def test_a_silent_process_that_hides_nothing_fails_no_check(simclock, guests, event):
    scenario = {"duration": "3s", "guests": {"c": shell("sleep 2")} | guests, "events": [event]}
    with on_the_way():
        failed = failed_checks(simclock, scenario | judged_by(stale=CHECKS["count-of-all"]))
    assert failed == []


@open_bug("each of these looks like a server, or like a client that has done its work")
@pytest.mark.parametrize(
    "client, event",
    [
        (shell("sleep 2; echo stale; echo stale", expect="warn"), {"kill": "c"}),
        (shell("(echo stale; echo stale; sleep 9) | sed ''", expect="warn"), {"signal": "c", "with": "CONT"}),
    ],
    ids=["depended on", "buffered"],
)
def test_a_client_that_never_got_to_report_fails_the_check(simclock, client, event):
    guests = {"c": client, "reader": shell("sleep 2.5", after={"c": "started"})}
    scenario = {"duration": "3s", "guests": guests, "events": [{"at": "1s"} | event]}
    with on_the_way():
        failed = failed_checks(simclock, scenario | judged_by(stale=CHECKS["count-of-all"]))
    assert failed == ["stale"]


@pytest.mark.parametrize("pause, failed", [("3s", []), ("4s", ["stale"]), ("4001ms", ["stale"])])
def test_a_client_that_is_paused_until_its_stop_has_not_lasted(simclock, pause, failed):
    guests = {"c": shell("exec sleep 99", stop="5s"), "db": shell("sleep 99", expect="running")}
    scenario = {"duration": "9s", "guests": guests, "events": [{"at": "1s", "pause": "c", "for": pause}]}
    assert failed_checks(simclock, scenario | judged_by(stale=CHECKS["count-of-it"])) == failed


@open_bug("any event may explain a failure")
def test_unrelated_events_do_not_excuse_a_client_that_always_crashes(simclock):
    guests = {
        "c": shell("sleep 2; exit 1", expect="warn", restart="on-failure"),
        "db": shell("sleep 99", expect="running"),
    }
    events = [{"at": "1s", "every": "1s", "count": 8, "pause": "db", "for": "1ms"}]
    scenario = {"duration": "10s", "guests": guests, "events": events}
    with on_the_way():
        failed = failed_checks(simclock, scenario | judged_by(stale=CHECKS["count-of-it"]))
    assert failed == ["stale"]


@open_bug("figures are kept apart only by their entry in `run`")
@pytest.mark.parametrize(
    "client",
    [
        shell("/bin/echo n=5 & (sleep 1; /bin/echo n=0) & wait"),
        shell("test -e tried && exec echo n=0; touch tried; echo n=5; exit 1", restart="on-failure"),
    ],
    ids=["children", "lives"],
)
def test_a_last_figure_hides_no_other_process(simclock, client):
    with on_the_way():
        failed = failed_checks(simclock, {"duration": "9s", "guests": {"c": client}} | judged_by(n={"match": "n=(.*)"}))
    assert failed == ["n"]
