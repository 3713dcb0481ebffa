"""`fault_seed` decides where every fault strikes that is left to chance."""

import csv

import pytest
import yaml

from support.eventful import KINDS, python

TRIES = """
    def fails(attempt):
        try:
            attempt()
        except OSError:
            return "1"
        return "0"

    file = os.open("file", os.O_CREAT | os.O_WRONLY)
    def disk():
        os.pwrite(file, b"x", 0)
        os.fdatasync(file)

    def ask(address, question):
        with socket.socket(type=socket.SOCK_DGRAM) as asker:
            asker.settimeout(0.01)
            asker.sendto(question, address)
            if asker.recv(512)[3] & 15:
                raise OSError
    dns = lambda: ask(("127.0.0.53", 53), bytes(5) + b"\\1" + bytes(6) + b"\\1b\\0\\0\\1\\0\\1")
    link = lambda: ask(("10.0.7.1", 7000), bytes(4))

    disk()
    os.sync()
    until(2.5)
    print("".join(fails(%s) for _ in range(40)))
"""
ECHO = """
    echo = socket.socket(type=socket.SOCK_DGRAM)
    echo.bind(("", 7000))
    while True:
        echo.sendto(*echo.recvfrom(9))
"""
FAULTS = {
    "disk.errors": ("disk", {"guest": "a", "set": {"disk": {"errors": "30%"}}}),
    "dns.errors": ("dns", {"guest": "a", "set": {"dns": {"errors": "30%"}}}),
    "dns.loss": ("dns", {"guest": "a", "set": {"dns": {"loss": "30%"}}}),
    "access.loss": ("link", {"guest": "a", "set": {"access": {"loss": "20%"}}}),
    "link.loss": ("link", {"link": ["west", "east"], "set": {"loss": "20%"}}),
}


def scenario_with(fault, kind, moment):
    attempt, event = FAULTS[fault]
    guests = {
        "a": python(TRIES % attempt, kind, at="west"),
        "b": python(ECHO, at="east", address="10.0.7.1", expect="running"),
    }
    network = {"routers": ["west", "east"], "links": [{"between": ["west", "east"]}]}
    return {"duration": "9s", "network": network, "guests": guests, "events": [moment | event]}


def check_each_seed_strikes_elsewhere(simclock, scenario):
    study = simclock.run(scenario, vary="fault_seed=1..3")
    rows = list(csv.DictReader((study.dir / "runs.csv").open()))
    assert len({(study.dir / row["folder"] / "guests/a/stdout").read_text() for row in rows}) == 3
    # The study may have shared a warm-up, and this run does not.
    as_drawn = yaml.safe_load(simclock("events", study.dir / rows[2]["folder"]).stdout)
    assert simclock.run(scenario | as_drawn).digest == rows[2]["digest"]


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize("fault", FAULTS)
def test_a_fault_of_an_event_follows_it(simclock, fault, kind):
    check_each_seed_strikes_elsewhere(simclock, scenario_with(fault, kind, {"at": "2s"}))


def steady_scenario_with(fault):
    scenario = scenario_with(fault, "process", {})
    guest = scenario["guests"]["a"]
    guest |= scenario.pop("events")[0]["set"]
    guest["run"][-1] = guest["run"][-1].replace("\ndisk()", "")
    return scenario


@pytest.mark.parametrize("fault", ["disk.errors", "dns.loss"])
def test_a_guests_own_fault_follows_it(simclock, fault):
    check_each_seed_strikes_elsewhere(simclock, steady_scenario_with(fault))


@pytest.mark.parametrize(
    "fault, moment",
    [(fault, {"at": "2s"}) for fault in FAULTS]
    + [(fault, {"when": {"started": "a"}, "delay": "2s"}) for fault in ("access.loss", "link.loss")]
    + [("disk.errors", None)],
)
def test_a_state_in_which_a_fault_has_struck_serves_no_other_seed(simclock, fault, moment):
    scenario = scenario_with(fault, "process", moment) if moment else steady_scenario_with(fault)
    scenario["end_early"] = False
    simclock("run", simclock.scenario_file(scenario), until="4s", save="state")
    scenario["fault_seed"] = 7
    branch, whole = simclock.run(scenario, status=None, **{"from": "state"}), simclock.run(scenario)
    assert whole.stdout("a") != (simclock.folder / "state/guests/a/stdout").read_text()
    assert branch.status == 2 or branch.digest == whole.digest
