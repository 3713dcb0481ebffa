"""A name is resolved for the service that asks, as Docker's name server does."""

import pytest

from support.projects import COMPLETED, add_image, project, service, words_of

ASKERS = {"process": {}, "vm": {"kind": "vm"}, "vm with a name server": {"kind": "vm", "dns": {"latency": "1ms"}}}


def server(name, **keys):
    return service(f"nc -ll -p 80 -e echo {name}", **keys)


def asker(*names, **keys):
    """Prints all who answer to each name in eight tries."""
    tries = "for try in $(seq 8); do sleep 0.01 | nc $name 80 || echo nobody; done | sort -u"
    return service(f"sleep 2; for name in {' '.join(names)}; do {tries}; done", **keys)


def answers(simclock, own, servers, askers, **keys):
    add_image(simclock, "box")
    scenario = project(servers | askers, **keys)
    scenario["x-simclock"]["guests"] = dict.fromkeys(askers, {"expect": 0, **ASKERS[own]})
    said = words_of(simclock, scenario)
    return [" ".join(said[name]) for name in askers]


@pytest.mark.parametrize("own", ASKERS)
def test_a_links_alias_is_known_to_its_service_alone(simclock, vm_kernel, own):
    askers = {
        "a": asker("db", "two", links=["one:db"]),
        "b": asker("db", "one", links=["two:db", "two:one"]),
        "c": asker("db"),
    }
    said = answers(simclock, own, {"one": server("one"), "two": server("two")}, askers)
    assert said == ["one two", "two two", "nobody"]


@pytest.mark.parametrize("own", ASKERS)
def test_the_askers_first_network_that_has_a_name_answers(simclock, vm_kernel, own):
    servers = {name: server(name, networks={name: {"aliases": ["db"]}, "all": None}) for name in ["in", "one", "two"]}
    networks = {"all": None, "in": {"internal": True}, "one": None, "two": {"name": "z.test"}}
    askers = {
        "a": asker("db", networks=["two", "all"]),
        "b": asker("db", "db.z.test", "db.shop_in", "two.shop_one", networks=["in", "one", "two"]),
        "c": asker("db", networks={"one": None, "two": {"gw_priority": 1}}),
        "d": asker("db", "shop-one-1", "two.shop_all", networks=["all"]),
    }
    said = answers(simclock, own, servers, askers, networks=networks, name="shop")
    assert said == ["two", "one two in nobody", "two", "nobody one two"]


def test_a_project_that_is_named_after_its_folder_has_its_containers_names(simclock):
    name = simclock.folder.name
    assert answers(simclock, "process", {"db": server("db")}, {"a": asker(f"{name}-db-1.{name}_default")}) == ["db"]


def comings_and_goings(simclock, own):
    """The watcher prints every five seconds which names resolve."""
    add_image(simclock, "box")
    names = "crashes killed paused ends late loops"
    look = f"for name in {names}; do nc -w1 $name 1 2>&1 </dev/null | grep -q 'bad address' || printf $name,; done"
    services = {name: service("sleep 100") for name in ("crashes", "killed", "paused")}
    services["ends"] = service("sleep 13")
    services["late"] = service("sleep 100", depends_on={"ends": COMPLETED})
    services["loops"] = service("sleep 12.9", restart="always")
    services["watcher"] = service(f"for round in 1 2 3 4; do sleep 5 & {look}; echo; wait; done")
    events = [
        {"at": "3s", "crash": "crashes", "for": "10s"},
        {"at": "3s", "kill": "killed", "for": "5s"},
        {"at": "3s", "pause": "paused", "for": "10s"},
    ]
    scenario = project(services, events=events)
    scenario["x-simclock"]["guests"] |= {"watcher": {"expect": 0, **ASKERS[own]}, "killed": {"kind": own.split()[0]}}
    return scenario


@pytest.mark.parametrize("own", ["process", "vm"])
def test_a_service_resolves_only_while_it_runs(simclock, vm_kernel, own):
    scenario = comings_and_goings(simclock, own)
    run = simclock.run(scenario, images="images")
    assert run.stdout("watcher").split() == [
        "crashes,killed,paused,ends,loops,",
        "paused,ends,loops,",
        "killed,paused,ends,loops,",
        "crashes,killed,paused,late,loops,",
    ]
    simclock.check_crash_changes_nothing(scenario, run, images="images")


def test_a_saved_state_knows_which_services_run(simclock):
    scenario = comings_and_goings(simclock, "process")
    run = simclock.run(scenario, images="images")
    simclock.run(scenario, images="images", until="9s", save="state")
    later = simclock.run(scenario, images="images", cores=1, **{"from": "state"})
    assert "time 0" not in later.said and later.digest == run.digest


@pytest.mark.parametrize("own", ["process", "vm"])
def test_the_others_hear_after_100_ms_that_a_service_has_stopped(simclock, vm_kernel, own):
    add_image(simclock, "box")
    poll = "until nc -w1 db 1 2>&1 </dev/null | grep -q 'bad address'; do sleep 0.002; done; echo gone"
    scenario = project({"db": service("sleep 100"), "watcher": service(poll)}, events=[{"at": "350ms", "crash": "db"}])
    scenario["x-simclock"]["guests"]["watcher"] = {"expect": 0, **ASKERS[own]}
    runs = [simclock.run(scenario, images="images", cores=cores) for cores in (1, 2)]
    assert 0.45 < float(simclock("logs", runs[0].dir).stdout.split()[0]) < 0.48
    assert runs[0].digest == runs[1].digest


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_services_that_wait_for_the_same_one_resolve_each_other_from_their_start(simclock, vm_kernel, kind):
    add_image(simclock, "box")
    look = "nc -w1 {0} 1 2>&1 </dev/null | grep -q 'bad address' && echo no || echo yes"
    watch = f"for try in $(seq 40); do {look}; sleep 0.004; done | uniq; {look.format('late')}; sleep 1"
    services = {
        "db": service("sleep 2"),
        "app": service(watch.format("proxy"), depends_on=["db"]),
        "proxy": service(watch.format("app"), depends_on=["db"]),
        "late": service("true", depends_on={"db": COMPLETED}),
    }
    runs = [simclock.run(project(services, kind), images="images", **way) for way in ({"cores": 1}, {"hosts": 3})]
    assert runs[0].stdout("app").split() == runs[0].stdout("proxy").split() == ["yes", "no"]
    assert runs[0].digest == runs[1].digest


@pytest.mark.parametrize("fault", ["kill", "crash"])
def test_services_that_come_back_together_resolve_each_other_at_once(simclock, fault):
    add_image(simclock, "box")
    look = "nc -w1 {0} 1 2>&1 </dev/null | grep -q 'bad address' && echo no || echo yes"
    watch = f"for try in $(seq 40); do {look}; sleep 0.004; done | uniq; {look.format('gone')}; sleep 100"
    services = {"one": service(watch.format("two")), "two": service(watch.format("one")), "gone": service("sleep 100")}
    events = [{"at": "2s", fault: ["one", "two"], "for": "1s"}, {"at": "2s", fault: "gone", "for": "5s"}]
    said = words_of(simclock, project(services, events=events))
    assert said["one"] == said["two"] == ["yes", "yes", "yes", "no"]
