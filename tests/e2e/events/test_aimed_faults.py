"""With `upon`, a guest strikes itself at one of its own calls or packets."""

import pytest
import yaml

from support.eventful import SECOND, happened, instants, printed_at, python, shell
from support.small_programs import c_source, compile_c

# It replaces a file in two steps, and says at each start what it finds.
REPLACER = """
    print("found", *sorted(os.listdir()))
    if not os.path.exists("old") and not os.path.exists("new"):
        log = os.open("old", os.O_CREAT | os.O_WRONLY)
        os.sync()
        until(1.5)
        for _ in range(50):
            os.write(log, b"x")
            print("wrote")
        os.close(os.open("new", os.O_CREAT | os.O_WRONLY))
        os.unlink("old")
        os.rename("new", "old")
        print("replaced")
    time.sleep(99)
"""
SERVER = """
    import selectors
    watch = selectors.DefaultSelector()
    door = socket.create_server(("", 7000))
    watch.register(door, selectors.EVENT_READ)
    while True:
        for key, _ in watch.select():
            if key.fileobj is door:
                watch.register(door.accept()[0], selectors.EVENT_READ)
            elif line := key.fileobj.recv(4096):
                print(line.decode(), end="")
                key.fileobj.send(b"ok")
            else:
                watch.unregister(key.fileobj)
"""
# Each 20 ms it sends a line on each of two connections. One line is of a rare type, and as long as the others.
CLIENT = """
    until(0.5)
    lines = [socket.create_connection(("db", 7000)) for _ in range(2)]
    for tick in range(80):
        until(1 + tick / 50)
        for name, line in zip("ab", lines):
            line.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            line.send(f"{'del' if (name, tick) == ('a', 40) else 'put'} {name}\\n".encode())
    until(3.5)
    [line.recv(4096) for line in lines]
"""


def replacing(*events):
    return {"duration": "3s", "guests": {"db": python(REPLACER, expect="running")}, "events": list(events)}


def talking(*events):
    guests = {"db": python(SERVER, expect="running"), "client": python(CLIENT)}
    return {"duration": "9s", "guests": guests, "events": list(events)}


def aimed(action, at="1s", **upon):
    return {"at": at, "upon": {"by": "db", **upon}, **action}


def texts(run):
    return [event["text"] for event in run.summary["events"]]


@pytest.mark.parametrize(
    "upon", [{"call": "disk", "nth": 52}, {"call": "disk", "new": True, "nth": 4}, {"call": ["rmdir", "unlink"]}]
)
def test_a_crash_falls_between_two_calls(simclock, upon):
    run = simclock.run(replacing(aimed({"crash": "self", "for": "300ms"}, **upon)))
    assert run.stdout("db").splitlines() == ["found"] + ["wrote"] * 50 + ["found new"]
    assert texts(run) == ["Crashed db, upon its call of unlink", "Started db"]
    assert instants(run, "start")[0] - instants(run, "crash")[0] == 0.3 * SECOND
    assert run.summary["missed_events"] == 0


def test_a_kill_loses_what_was_not_synced(simclock):
    run = simclock.run(replacing(aimed({"kill": "self", "for": "300ms"}, call="rename")))
    assert run.stdout("db").splitlines()[-2:] == ["wrote", "found old"]
    assert (run.files("db") / "old").read_text() == ""
    run.verify()


@pytest.mark.parametrize("action", [{"pause": "self", "for": "400ms"}, {"hold": "400ms"}])
def test_a_pause_or_hold_parts_two_calls(simclock, action):
    run = simclock.run(replacing(aimed(action, call="disk", nth=10)))
    wrote = printed_at(run, "db", "wrote")
    assert [(later - earlier) // 10**8 for earlier, later in zip(wrote, wrote[1:])] == [0] * 8 + [4] + [0] * 40


def test_what_never_comes_is_missed_unless_it_is_optional(simclock):
    late = aimed({"crash": "self"}, call="disk", within="400ms")
    run = simclock.run(replacing(late, late | {"optional": True}))
    assert run.summary["events"] == [] and run.summary["missed_events"] == 1
    assert any("what it waits for never came in db" in warning for warning in run.warnings)


def test_a_hold_keeps_back_one_connection_from_its_rare_packet_on(simclock):
    run = simclock.run(talking(aimed({"hold": "500ms"}, at="0s", packet="received", new=True, nth=2)))
    [held] = instants(run, "hold")
    assert 1.8 * SECOND < held < 1.801 * SECOND
    during = lambda name: [at for at in printed_at(run, "db", name) if held < at < held + 0.5 * SECOND]
    assert during(" a") == [] and len(during(" b")) >= 24
    lines = run.stdout("db").splitlines()
    assert [line for line in lines if line.endswith("a")] == ["put a"] * 40 + ["del a"] + ["put a"] * 39


def test_a_guest_that_cuts_itself_off_sends_and_gets_nothing(simclock):
    run = simclock.run(talking(aimed({"partition": "self", "for": "500ms"}, packet="sent", nth=20)))
    [cut], [back] = instants(run, "cut_off"), instants(run, "rejoin")
    sent = [row for row in run.trace() if row["src"] == "db"]
    assert sum(row["sent_ns"] <= cut and row["bytes"] == 54 for row in sent) == 20
    assert not [row for row in sent if cut < row["sent_ns"] < back]
    assert not [at for at in printed_at(run, "db", "put") if cut + 10**6 < at < back]
    assert len(run.stdout("db").splitlines()) == 160


def test_strikes_keep_their_digest_over_hosts_states_and_a_lost_host(simclock):
    stalls = {"cpu": {"stalls": {"every": "2ms..4ms", "for": "0s..1ms"}}}
    scenario = talking(
        {"at": "1s", "guest": "db", "set": stalls},
        aimed({"hold": "1500ms"}, packet="received", nth="5..9"),
        aimed({"pause": "self", "for": "50ms"}, packet="sent", nth=30, delay="1us..1ms log"),
        aimed({"guest": "self", "set": {"cpu": {"speed": "0.1..0.5"}}, "for": "1s"}, call="any", nth=40),
        aimed({"kill": "self", "for": "200ms"}, packet="received", nth=60),
        {"at": "2.3s", "kill": "db", "for": "20ms"},
    )
    scenario["guests"]["client"]["expect"] = "any"
    plain = simclock.run(scenario | {"duration": "4s"})
    assert {"hold", "pause", "set", "kill"} <= {
        event["action"] for event in plain.summary["events"] if "upon" in event["text"]
    }
    scenario["duration"] = "4s"
    simclock.check_crash_changes_nothing(scenario, plain, after=1.3).verify()
    simclock.run(scenario | {"events": []}, until="0.8s", save="state")
    branch = simclock.run(scenario | yaml.safe_load(simclock("events", plain.dir).stdout), **{"from": "state"})
    assert "goes on from the saved state" in branch.said
    assert branch.digest == plain.digest


def test_the_run_waits_for_a_strike_to_end_only_in_an_awaited_guest(simclock):
    def length(victim):
        guests = {
            "db": shell("sleep 1; touch x; sleep 99", expect="running"),
            "job": shell("sleep 1; touch x; sleep 1"),
        }
        event = {"upon": {"call": "disk", "by": victim}, "crash": "self", "for": "5s"}
        run = simclock.run({"duration": "20s", "guests": guests, "events": [event]})
        assert [guest for _, guest in happened(run, "crash")] == [victim]
        return round(run.summary["virtual_seconds"])

    assert (length("db"), length("job")) == (2, 8)


@pytest.mark.parametrize(
    "event, complaint",
    [
        (aimed({"crash": "db"}, call="disk"), "write 'self'"),
        (aimed({"crash": "self"}, call="unlunk"), "'unlunk' is no system call"),
        (aimed({"crash": "self"}, call="execve"), "execve never does"),
        (aimed({"hold": "1s"}, packet="sent"), "where it arrives"),
        (aimed({"exec": "self", "command": "true"}, call="any"), "an 'upon' goes with"),
        (aimed({"guest": "self", "set": {"access": {"loss": "1%"}}}, call="any"), "cannot set 'access'"),
        (aimed({"crash": "self"}, call="any", by="vm"), "vm is of kind: vm"),
        ({"at": "1s", "hold": "1s"}, "needs an 'upon'"),
        ({"at": "1s", "guest": "free", "set": {"cpu": {"stalls": {"every": "2ms", "for": "1ms"}}}}, "modelled"),
    ],
)
def test_refusals(simclock, event, complaint):
    guests = {"db": {"run": "true"}, "vm": {"run": "true", "kind": "vm"}, "free": {"run": "true", "cpu": "free"}}
    file = simclock.scenario_file({"duration": "2s", "guests": guests, "events": [event]})
    assert complaint in simclock("check", file, status=2).stderr


@pytest.mark.parametrize("cpu", [{"cores": 2}, {"stalls": {"every": "1ms..2ms", "for": "500us"}}])
def test_threads_stop_between_a_load_and_a_store(simclock, cpu):
    program = compile_c(simclock, c_source("events/counter.c"))
    guests = {
        "racing": {"run": f"{program} 10000000", "cpu": cpu},
        "locked": {"run": f"{program} 1000000 locked", "cpu": cpu},
    }
    run = simclock.run({"duration": "9s", "guests": guests})
    assert int(run.stdout("racing")) > 0 == int(run.stdout("locked"))
    assert simclock.run({"duration": "9s", "guests": guests}, hosts=2).digest == run.digest
