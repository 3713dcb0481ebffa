"""The keys that bound a service or keep it from others act as in Docker. In a VM, Linux itself enforces the limits."""

import pytest

from support.open_bugs import on_the_way, open_bug
from support.projects import COMPLETED, add_image, both_kinds, project, service, words_of

pytestmark = pytest.mark.usefixtures("vm_kernel")


@both_kinds
def test_ulimits_bind_the_program_and_its_execs(simclock, kind):
    add_image(simclock, "box")
    limits = {"nofile": {"soft": 20, "hard": 30}, "fsize": 1024, "memlock": -1, "stack": "67108864"}
    script = """
        ulimit -Sn; ulimit -Hn; ulimit -l; ulimit -s; ulimit -Sn 31 || echo refused
        (trap '' XFSZ; head -c 5000 /dev/zero >/tmp/f); stat -c %s /tmp/f; sleep 3
    """
    services = {
        "s": service(script, ulimits=limits, user="1000"),
        "wide": service("ulimit -n; ulimit -s", ulimits={"nofile": 1 << 30, "stack": -1}),
    }
    said = words_of(simclock, project(services, kind, [{"at": "2s", "exec": "s", "command": "sh -c 'ulimit -n'"}]))
    assert said == {"s": "20 30 unlimited 65536 refused 1024 20".split(), "wide": ["1048576", "unlimited"]}


# The shell ends at the first fork that fails.
COUNTING_FORKS = "for n in 1 2 3 4 5 6; do sleep 9 & echo $n; done"


@both_kinds
def test_nproc_binds_any_user_but_root(simclock, kind):
    add_image(simclock, "box")
    services = {f"u{user}": service(COUNTING_FORKS, ulimits={"nproc": 4}, user=user) for user in ["0", "7"]}
    assert words_of(simclock, project(services, kind)) == {"u0": list("123456"), "u7": list("123")}


def test_a_limit_on_pids_binds_root_too(simclock):
    add_image(simclock, "box")
    services = {
        "a": service(COUNTING_FORKS, pids_limit=3),
        "b": service(COUNTING_FORKS, pids_limit=0, deploy={"resources": {"limits": {"pids": 5}}}),
        "c": service(COUNTING_FORKS, pids_limit=-1),
    }
    assert words_of(simclock, project(services)) == {"a": list("12"), "b": list("1234"), "c": list("123456")}


@both_kinds
def test_open_input_never_ends(simclock, kind):
    add_image(simclock, "box")
    script = "(sleep 2; echo waiting) & cat /dev/stdin; cat; echo ended"
    services = {
        "plain": service(script),
        "open": service(script, stdin_open=True, user="7"),
        "terminal": service(script, tty=True),
    }
    said = words_of(simclock, project(services, kind))
    assert said == {"plain": ["ended"], "open": ["waiting"], "terminal": ["waiting"]}


@both_kinds
def test_services_that_share_no_network_do_not_reach_each_other(simclock, kind):
    add_image(simclock, "box")
    ask = "sleep 0.01 | timeout 3 nc $to 80 2>&1 | grep -Eo 'hello|bad' || echo silence"
    asking = f"sleep 2; for to in db 10.9.0.9; do {ask}; done"
    services = {
        "db": service("nc -ll -p 80 -e echo hello", networks={"back": {"ipv4_address": "10.9.0.9"}}),
        "app": service(asking, networks=["front", "back"]),
        "proxy": service(asking, networks=["front"]),
    }
    networks = {"front": None, "back": {"ipam": {"config": [{"subnet": "10.9.0.0/24"}]}}}
    events = [{"at": "0.5s", "partition": ["db", "proxy"], "for": "0.5s"}]
    scenario = project(services, kind, events, networks=networks)
    probe = {"image": "images/box", "run": [{"command": services["app"]["command"]}], "expect": "any"}
    scenario["x-simclock"]["guests"]["probe"] = probe
    run = simclock.run(scenario, images="images")
    said = {name: run.stdout(name).split() for name in ["app", "probe", "proxy"]}
    assert said == {"app": ["hello"] * 2, "probe": ["hello"] * 2, "proxy": ["bad", "silence"]}


@open_bug("`tty` gives a service no terminal")
def test_a_service_with_tty_writes_to_a_terminal(simclock):
    add_image(simclock, "box")
    with on_the_way():
        said = words_of(simclock, project({"s": service("test -t 1; echo $?", tty=True)}))
    assert said == {"s": ["0"]}


@both_kinds
def test_root_lacks_the_capabilities_that_are_dropped(simclock, kind):
    add_image(simclock, "box")
    script = "touch /f; chown 7 /f; echo $?; grep CapEff /proc/self/status | cut -f2"
    services = {
        "all": service(script, cap_drop=["ALL"]),
        "one": service(script, cap_drop=["chown"], cap_add=["ALL"]),
        "back": service(script, cap_drop=["all"], cap_add=["CAP_CHOWN", "SETUID"]),
        "both": service(script, cap_drop=["CHOWN", "KILL"], cap_add=["CHOWN"]),
        "privileged": service(script, cap_drop=["ALL"], privileged=True),
    }
    assert words_of(simclock, project(services, kind)) == {
        "all": ["1", "0000000000000000"],
        "one": ["1", "000001fffffffffe"],
        "back": ["0", "0000000000000081"],
        "both": ["0", "000001ffffffffdf"],
        "privileged": ["0", "000001ffffffffff"],
    }


@both_kinds
def test_a_raw_socket_needs_its_capability(simclock, kind):
    add_image(simclock, "box")
    script = "ping -c1 127.0.0.1 >/dev/null; echo $?"
    services = {"with": service(script), "without": service(script, cap_drop=["NET_RAW"])}
    assert words_of(simclock, project(services, kind)) == {"with": ["0"], "without": ["1"]}


def test_a_limit_on_pids_does_not_bind_the_handing_on_of_a_volume(simclock):
    add_image(simclock, "box")
    services = {
        "seed": service("head -c 1000000 /dev/zero >/v/f", "v:/v", pids_limit=3),
        "s": service("stat -c %s /v/f", "v:/v:ro", depends_on={"seed": COMPLETED}, scale=5),
    }
    said = words_of(simclock, project(services, volumes={"v": None}))
    assert said == {"seed": []} | {f"s{index}": ["1000000"] for index in range(5)}


@both_kinds
def test_a_volume_is_handed_on_between_networks(simclock, kind):
    add_image(simclock, "box")
    services = {"seed": service("echo given >/v/f", "v:/v")} | {
        name: service("cat /v/f", "v:/v:ro", depends_on={"seed": COMPLETED}, networks=[name]) for name in "ab"
    }
    scenario = project(services, kind, volumes={"v": None}, networks={"a": None, "b": None})
    assert words_of(simclock, scenario) == {"seed": [], "a": ["given"], "b": ["given"]}


@both_kinds
def test_root_raises_its_ulimits_only_with_the_capability(simclock, kind):
    add_image(simclock, "box")
    keys = {"plain": {}, "added": {"cap_add": ["cap_sys_resource"]}, "all": {"cap_add": ["ALL"]}}
    script = "ulimit -n 999; ulimit -Hn"
    services = {name: service(script, ulimits={"nofile": 256}, **more) for name, more in keys.items()}
    services["other"] = service("ulimit -n 65536; ulimit -Hn", ulimits={"memlock": -1})
    said = words_of(simclock, project(services, kind))
    assert said == {"plain": ["256"], "added": ["999"], "all": ["999"], "other": ["65536"]}


def test_dockers_own_bridge_is_not_the_projects_network(simclock):
    add_image(simclock, "box")
    ask = "sleep 1; sleep 0.01 | timeout 3 nc db 80 2>&1 | grep -Eo 'hello|bad'"
    services = {
        "db": service("nc -ll -p 80 -e echo hello"),
        "app": service(ask),
        "apart": service(ask, network_mode="bridge"),
    }
    run = simclock.run(project(services), images="images")
    assert (run.stdout("app"), run.stdout("apart")) == ("hello\n", "bad\n")
