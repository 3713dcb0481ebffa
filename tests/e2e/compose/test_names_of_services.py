"""A name is resolved for the service that asks, as Docker's name server does."""

import pytest

from support.projects import add_image, project, service, words_of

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
