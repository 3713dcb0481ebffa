"""A count of complaints is 0 both if all went well and if nobody looked. Only the first may pass."""

import pytest

from support.printing import shell

SERVER = {"run": "sleep 99", "expect": "running"}
LEADER = {"last_printed": "I lead", "among": "db"}


def complaints(guests, *events, **metric):
    return {
        "duration": "9s",
        "end_early": False,
        "guests": guests,
        "events": list(events),
        "metrics": {"stale": {"match": "stale", "reduce": "count"} | metric},
        "checks": {"fresh": {"metric": "stale", "at_most": 0}},
    }


def missing_in(simclock, scenario):
    summary = simclock.run(scenario, status=1).summary
    assert summary["status"] == "completed"
    return summary["checks"]["fresh"]["detail"].removesuffix(" gave no number, and never finished")


@pytest.mark.parametrize("kind", ["process", "vm"])
@pytest.mark.parametrize(
    "sound, missed",
    [
        ({"when": {"printed": "I lead", "by": "db"}}, {"when": {"printed": "loaded", "by": "db"}}),
        ({"when": {"started": "db"}, "delay": "2s"}, {"when": {"started": "db"}, "delay": "8950ms"}),
        ({"at": "5s", "exec": LEADER}, {"at": "5s", "exec": LEADER | {"last_printed": "I rule"}}),
    ],
    ids=["unmet when", "past the end", "nobody picked"],
)
def test_an_audit_that_never_began_fails_the_check(simclock, vm_kernel, kind, sound, missed):
    guests = {"db": shell("test {{index}} = 0 || echo I lead; sleep 99", expect="running", count=2, kind=kind)}
    audit = {"exec": "db", "command": "true"}
    simclock.run(complaints(guests, audit | sound))
    assert missing_in(simclock, complaints(guests, audit | missed)) == "true on db0"
    simclock.run(complaints(guests, audit | missed | {"expect": "any"}))


@pytest.mark.parametrize(
    "expect, metric",
    [("warn", {}), ("warn", {"from": "c"}), ("any", {"from": "c"}), ("any", {"from": ["c", "db"]})],
    ids=str,
)
def test_events_may_not_end_every_client(simclock, expect, metric):
    def scenario(event):
        guests = {"db": SERVER, "c": shell("sleep 99", count=2, expect=expect)}
        return complaints(guests, {"at": "1s"} | event, **metric)

    assert missing_in(simclock, scenario({"kill": "c"})) == "sh on c0"
    assert missing_in(simclock, scenario({"signal": "c", "with": "KILL"})) == "sh on c0"
    for event in {"kill": "c1"}, {"kill": "c", "for": "1s"}, {"kill": "db"}:
        simclock.run(scenario(event))


def test_a_client_whose_peer_finished_must_finish_too(simclock):
    def scenario(expect, **metric):
        return complaints({"c": shell("sleep 2", count=2, expect=expect)}, {"at": "1s", "kill": "c1"}, **metric)

    assert missing_in(simclock, scenario("warn")) == "sh on c1"
    assert missing_in(simclock, scenario("any", **{"from": "c"})) == "sh on c1"
    simclock.run(scenario("any"))


@pytest.mark.parametrize("events", [[], [{"at": "1s", "kill": "c"}]], ids=["left", "killed afterwards"])
def test_a_client_that_failed_of_itself_has_not_looked(simclock, events):
    def scenario(script, expect):
        return complaints({"db": SERVER, "c": shell(script, expect=expect)}, *events)

    assert missing_in(simclock, scenario("exit 3", "warn")) == "sh on c"
    simclock.run(scenario("exit 0", "warn"))
    simclock.run(scenario("exit 3", "any"))


@pytest.mark.parametrize("expect", ["warn", "running"])
def test_a_guest_that_waited_until_the_end_has_not_looked(simclock, expect):
    def scenario(word):
        db = shell("echo up; sleep 99", expect="running", ready={"prints": word})
        return complaints({"db": db, "setup": shell("true"), "c": shell("sleep 99", expect=expect, after=["db"])})

    assert missing_in(simclock, scenario("ready")) == "sh on c"
    simclock.run(scenario("up"))


def test_a_study_passes_on_its_runs_warnings(simclock):
    study = simclock.run({"guests": {"c": shell("test {{seed}} = 1", expect="warn")}, "duration": "1s"}, seeds="1..3")
    assert "warning: in seed-2 and 1 other run: c: sh exited with" in study.said


@pytest.mark.parametrize("script", ["sleep 2; echo ok >history", "exec >history; sync; sleep 2; echo ok"])
def test_a_sent_or_empty_file_is_no_report(simclock, script):
    (simclock.folder / "lib").mkdir()
    (simclock.folder / "lib/client.sh").write_text(script + "; sync; sleep 2")

    def scenario(at):
        guests = {"c": {"files": ["lib"], "run": "sh lib/client.sh"}}
        return complaints(guests, {"at": at, "kill": "c"}) | {"checks": {"fresh": {"command": "true"}}}

    assert missing_in(simclock, scenario("1s")).startswith("sh on c left no output")
    simclock.run(scenario("3s"))


def test_a_servers_files_do_not_speak_for_its_audit(simclock):
    guests = {"db": shell("echo data >store; sync; sleep 99", expect="running")}
    scenario = complaints(guests, {"at": "1s", "exec": "db", "command": "sleep 2"}, {"at": "2s", "crash": "db"})
    assert missing_in(simclock, scenario | {"checks": {"fresh": {"command": "true"}}}).startswith("sleep on db")


def test_a_stopped_client_owes_a_number_but_no_complaint(simclock):
    guests = {"c": shell("test {{index}} = 1 || echo stale=0; exec sleep 99", count=2, stop="3s")}
    assert missing_in(simclock, complaints(guests, match="stale=(.*)", reduce="max")) == "sh on c1"
    simclock.run(complaints(guests) | {"checks": {"few": {"metric": "stale", "at_most": 1}}})


@pytest.mark.parametrize("expect", ["warn", "any"])
def test_an_audit_that_hangs_beside_one_that_reports_fails_the_check(simclock, expect):
    script = "test $(hostname) = db0 || sleep 99; echo stale=0"
    audit = {"at": "1s", "exec": "db", "command": ["sh", "-c", script], "expect": expect}
    scenario = complaints({"db": SERVER | {"count": 2}}, audit, match="stale=(.*)", reduce="max")
    assert missing_in(simclock, scenario) == "sh on db1"


def test_an_early_end_does_not_excuse_an_audit(simclock):
    audit = {"at": "2s", "exec": "db", "command": "sleep 1", "expect": "warn"}
    scenario = complaints({"db": SERVER, "c": shell("sleep 1")}, audit)
    assert missing_in(simclock, scenario | {"end_early": True}) == "sleep on db"
    simclock.run(scenario)


@pytest.mark.parametrize("metric", [{}, {"from": "c"}], ids=str)
def test_a_finished_clients_helper_need_not_finish(simclock, metric):
    run = [["sh", "-c", "test {{index}} = 1 || echo stale"], {"command": "sleep 99", "expect": "any"}]
    scenario = complaints({"c": {"count": 2, "run": run}}, **metric)
    simclock.run(scenario | {"checks": {"few": {"metric": "stale", "at_most": 1}}})


def test_a_helper_may_be_ended_only_beside_a_server(simclock):
    load, kill = {"load": shell("sleep 99", expect="any")}, {"at": "1s", "kill": "load"}
    simclock.run(complaints(load | {"db": SERVER}, kill))
    assert missing_in(simclock, complaints(load, kill)) == "sh on load"


def test_some_server_must_have_run(simclock):
    guests = {"db": SERVER | {"count": 2, "start": "2s"}, "c": shell("true")}
    assert missing_in(simclock, complaints(guests, {"at": "1s", "kill": "db"}, **{"from": "db"})) == "sleep on db0"
    simclock.run(complaints(guests, {"at": "1s", "kill": "db1"}, **{"from": "db"}))


def test_a_new_file_in_a_sent_folder_is_a_report(simclock):
    (simclock.folder / "work").mkdir()
    (simclock.folder / "work/client.sh").write_text("echo ok >work/history; sync; sleep 5")
    scenario = complaints({"c": {"files": ["work"], "run": "sh work/client.sh"}}, {"at": "1s", "kill": "c"})
    simclock.run(scenario | {"checks": {"fresh": {"command": "true"}}})


def test_a_command_that_is_seen_to_give_no_number_is_no_audit(simclock):
    def scenario(command):
        chores = {"when": {"started": "db"}, "every": "8950ms", "count": 2, "exec": "db", "command": command}
        return complaints({"db": SERVER, "c": shell("echo stale=0")}, chores, match="stale=(.*)", reduce="max")

    simclock.run(scenario("true"))
    assert missing_in(simclock, scenario("echo stale=0")) == "echo on db"


def test_a_client_that_hangs_after_its_boot_has_not_reported(simclock):
    client = shell("test ! -e ran || sleep 99; touch ran; sync; echo stale=0; sleep 2", count=2, expect="warn")
    scenario = complaints({"c": client}, {"at": "1s", "kill": "c1", "for": "1s"}, match="stale=(.*)", reduce="max")
    assert missing_in(simclock, scenario) == "sh on c1"


@pytest.mark.parametrize("reduce, later", [("last", "7"), ("max", "1,250")])
def test_no_other_line_hides_a_later_match(simclock, reduce, later):
    guests = {"a": shell(f"echo stale=0 stale={later}"), "b": shell("sleep 1; echo stale=0")}
    assert " of a" in missing_in(simclock, complaints(guests, match="stale=(\\S+)", reduce=reduce))


def test_what_a_volume_began_with_is_no_report(simclock):
    (simclock.folder / "work").mkdir()
    (simclock.folder / "work/client.sh").write_text("sleep 2; echo ok >/opt/w/history; sync; sleep 5")

    def scenario(at):
        client = {"mounts": {"/opt/w": {"from": "work", "volume": "w"}}, "run": "sh /opt/w/client.sh", "user": "root"}
        return complaints({"c": client}, {"at": at, "kill": "c"}) | {"checks": {"fresh": {"command": "true"}}}

    assert missing_in(simclock, scenario("1s")).startswith("sh on c left no output")
    simclock.run(scenario("3s"))


def test_a_finished_set_up_does_not_vouch_for_killed_clients(simclock):
    guests = {"db": SERVER, "setup": shell("true"), "c": shell("sleep 99", expect="warn", after=["setup"])}
    assert missing_in(simclock, complaints(guests, {"at": "1s", "kill": "c"})) == "sh on c"
