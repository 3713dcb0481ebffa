"""What `faults` and the drawn forms of events give."""

import collections
import csv
import re

import pytest
import yaml

from support.eventful import SECOND, happened, shell
from support.projects import add_image, project, service

IDLE = {"run": "sleep 999", "expect": "running"}
OUTAGES = ("crash", "kill", "pause", "partition")


def seconds(text):
    number, unit = re.fullmatch(r"([0-9.]+)([a-z]*)", str(text)).groups()
    return float(number) * {"": 0, "ns": 1e-9, "us": 1e-6, "ms": 1e-3, "s": 1, "min": 60}[unit]


def study(simclock, scenario, runs, **options):
    done = simclock.run(scenario, vary=f"fault_seed=1..{runs}", jobs=2, cores=1, **options)
    rows = list(csv.DictReader((done.dir / "runs.csv").open()))
    for row in rows:
        row["dir"] = done.dir / row["folder"]
        row["drawn"] = yaml.safe_load(simclock("events", row["dir"]).stdout)
    return done, rows


def cluster(faults, **client):
    guests = {
        "db": IDLE | {"count": 3, "ready": {"prints": "up"}, "run": ["sh", "-c", "sleep 1; echo up; exec sleep 999"]},
        "client": shell("head -c 9 /dev/urandom | od -x; sleep 20", **client),
    }
    return {"duration": "30s", "guests": guests} | ({"faults": faults} if faults else {})


def span_of(event):
    upon = event.get("upon", {})
    times = [event.get("for", event.get("hold", 0)), upon.get("within", 0), upon.get("delay", 0)]
    return seconds(event["at"]), seconds(event["at"]) + sum(map(seconds, times))


def named(guests):
    guests = guests if isinstance(guests, list) else [guests]
    return {each for name in guests for each in (["db0", "db1", "db2"] if name == "db" else [name])}


def test_auto_strikes_servers_from_the_workloads_start_and_leaves_the_last_third_calm(simclock):
    done, rows = study(simclock, cluster("auto", start="2s"), 16)
    assert "16 runs share their first 1.9 s" in done.said
    assert len({(row["dir"] / "guests/client/stdout").read_text() for row in rows}) == 16
    assert {row["missed_events"] for row in rows} == {"0"}
    events = [event for row in rows for event in row["drawn"]["events"]]
    assert all(2 <= span_of(event)[0] <= span_of(event)[1] <= 20.000001 for event in events)
    assert set(OUTAGES) | {"guest", "upon", "reseed"} <= {key for event in events for key in event}
    for event in events:
        victims = (
            event["upon"]["by"] if "upon" in event else [event.get(key) for key in ("crash", "kill", "pause", "guest")]
        )
        assert "client" not in str(victims)
    assert len({frozenset(key for event in row["drawn"]["events"] for key in event) for row in rows}) > 4
    for row in rows[:3]:
        assert simclock.run(cluster("auto", start="2s") | row["drawn"]).digest == row["digest"]


def test_auto_waits_for_a_workload_that_has_an_after(simclock):
    done, rows = study(simclock, cluster("auto", after=["db"]), 10)
    assert re.search(r"runs share their first 1 s", done.said), done.said
    assert len({(row["dir"] / "guests/client/stdout").read_text() for row in rows}) == 10
    assert all(event["when"] == {"released": "client"} for row in rows for event in row["drawn"]["events"])
    last = max(rows, key=lambda row: int(row["fault_seed"]))
    assert "goes on from the study's warm-up" in (done.dir / f"{last['folder']}.log").read_text()
    assert simclock.run(cluster(None, after=["db"]) | last["drawn"]).digest == last["digest"]


def test_the_keys_of_faults_bound_what_is_drawn(simclock):
    faults = {"among": ["db0", "db1"], "kinds": ["crash", "pause"], "from": "3s", "until": "12s", "most_down": 1}
    _, rows = study(simclock, cluster(faults), 12)
    for row in rows:
        reseed, *events = row["drawn"]["events"]
        assert "reseed" in reseed and reseed["at"] == "3s"
        down = []
        for event in events:
            [action] = {"crash", "pause"} & set(event)
            [guest] = named(event["upon"]["by"] if "upon" in event else event[action])
            assert guest in ("db0", "db1") and 3 <= span_of(event)[0] and span_of(event)[1] <= 12.000001
            down.append((guest, *span_of(event)))
        assert down
        assert not [1 for a, begins, _ in down for b, start, end in down if a != b and start <= begins < end]


def test_loss_reaches_every_card(simclock):
    guests = {"db": IDLE | {"cards": {"back": {"at": "switch", "address": "10.1.0.1"}}}}
    run = simclock.run({"duration": "9s", "guests": guests, "faults": {"kinds": "loss"}})
    _, *events = yaml.safe_load(simclock("events", run.dir).stdout)["events"]
    assert events and all(event["set"]["cards"]["back"]["access"] == event["set"]["access"] for event in events)


def test_a_run_does_not_wait_for_an_optional_event_of_a_server(simclock):
    def length(victim, is_optional):
        event = {"at": "1s", "kill": victim, "for": "5s", "optional": is_optional}
        guests = {"db": IDLE, "job": {"run": "sleep 2"}}
        return round(simclock.run({"duration": "20s", "guests": guests, "events": [event]}).summary["virtual_seconds"])

    assert [length("db", False), length("db", True), length("job", True)] == [6, 2, 8]


def drawn(simclock, *events):
    scenario = {"duration": "1ms", "guests": {"db": IDLE | {"count": 3}}, "events": list(events)}
    return yaml.safe_load(simclock("events", simclock.run(scenario).dir).stdout)["events"]


def test_chances_choices_and_logarithmic_ranges_have_their_odds(simclock):
    choices = [{"pause": "db0"}, {"guest": "db1", "set": {"cpu": {"speed": "0.01..100 log"}}}]
    events = drawn(simclock, {"at": "1s", "count": 4000, "chance": "50%", "for": "1ms..10s log", "one_of": choices})
    assert len(events) == pytest.approx(2000, rel=0.07)
    decades = collections.Counter(len(str(int(seconds(event["for"]) * 1000))) for event in events)
    assert [decades[digits] for digits in (1, 2, 3, 4)] == pytest.approx([500] * 4, rel=0.2)
    speeds = [event["set"]["cpu"]["speed"] for event in events if "guest" in event]
    assert (len(speeds), sum(speed < 1 for speed in speeds)) == pytest.approx((1000, 500), rel=0.15)


def test_a_count_may_be_a_range(simclock):
    events = drawn(simclock, *({"at": f"{at}s", "count": "1..3", "pause": "db0"} for at in range(1, 41)))
    assert set(collections.Counter(event["at"] for event in events).values()) == {1, 2, 3}


@pytest.mark.parametrize("start", [{"at": "1s..2s"}, {"when": {"started": "db"}, "delay": "1s..2s"}])
def test_an_event_follows_each_copy_of_another(simclock, start):
    events = [
        start | {"name": "first", "count": 9, "every": "2s", "chance": "60%", "kill": {"any": "db"}, "for": "1s"},
        {"after": {"end_of": "first"}, "delay": "10ms", "pause": {"hit_by": "first"}, "for": "1ms"},
        {"after": "first", "signal": "watcher", "with": "SIGCONT"},
    ]
    run = simclock.run({"duration": "22s", "guests": {"db": IDLE | {"count": 3}, "watcher": IDLE}, "events": events})
    in_ns = lambda action, later=0: [(round((at + later) * SECOND), guest) for at, guest in happened(run, action)]
    assert 0 < len(in_ns("kill")) < 9
    assert in_ns("pause") == in_ns("kill", 1.01)
    assert [at for at, _ in in_ns("signal")] == [at for at, _ in in_ns("kill")]


@pytest.mark.parametrize(
    "keys, complaint",
    [
        ({"faults": "all"}, "write auto"),
        ({"faults": {"kinds": ["crush"]}}, "crash"),
        ({"faults": {"from": "9s"}}, "no time for faults"),
        ({"faults": "auto", "guests": {"db": {"run": "true"}}}, "no guest has 'expect: running'"),
        ({"events": [{"after": "first", "kill": "db"}]}, "no event above has the name 'first'"),
        ({"events": [{"at": "0s..1s log", "kill": "db"}]}, "must start above 0"),
        ({"events": [{"at": "1s", "one_of": [{"kill": "db"}, {"kil": "db"}]}]}, "kil"),
        ({"events": [{"at": "1s", "name": "a", "kill": "db"}, {"after": {"end_of": "a"}, "kill": "db"}]}, "no 'for'"),
    ],
)
def test_refusals(simclock, keys, complaint):
    file = simclock.scenario_file({"duration": "9s", "guests": {"db": IDLE}} | keys)
    assert complaint in simclock("check", file, status=2).stderr


def test_a_compose_project_gets_faults(simclock):
    add_image(simclock, "box")
    healthy = {"test": ["CMD", "true"], "interval": "200ms", "retries": 2}
    services = {
        "db": service("while sleep 0.2; do echo x > /tmp/file; done", healthcheck=healthy, restart="always"),
        "load": service("sleep 12", depends_on={"db": {"condition": "service_healthy"}}),
    }
    scenario = project(services)
    scenario["x-simclock"]["faults"] = "auto"
    scenario["x-simclock"]["guests"] = {"db": {"expect": "running"}, "load": {"expect": 0}}
    _, rows = study(simclock, scenario, 3, images="images")
    assert all(len(row["drawn"]["events"]) > 1 for row in rows)
    scenario["x-simclock"] |= rows[0]["drawn"]
    assert simclock.run(scenario, images="images").digest == rows[0]["digest"]
