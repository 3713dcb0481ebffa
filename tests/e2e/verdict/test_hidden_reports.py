"""No check passes on a report that lies where it does not look."""

import pytest

from support.eventful import KINDS
from support.images import busybox_image, busybox_layer, file, tar_of
from support.printing import shell
from support.verdicts import checked, finding, findings

READS_WHAT_IT_FINDS = {"command": ["sh", "-c", "! cat $0/guests/*/files/history 2>&- | grep lost"]}
LINKS = {
    "$PWD/run/h": "inconclusive",
    "/tmp/h": "inconclusive",
    "../../tmp/h": "inconclusive",
    "../guest/run/h": "inconclusive",
    "run/h": "failed",
    "/usr/bin/env": "passed",
    "/opt/conda/bin/python3": "passed",
    "/usr/src/logs/h": "inconclusive",
    "/dev/null": "passed",
    "host:123": "passed",
}


@pytest.mark.parametrize("target", LINKS)
def test_a_command_is_not_run_on_a_link_that_leads_elsewhere_in_the_results(simclock, target):
    client = shell(f"mkdir run; echo lost | tee run/h >/tmp/h; ln -s {target} history")
    assert finding(simclock, checked({"c": client}, check=READS_WHAT_IT_FINDS)).startswith(LINKS[target])


# The client's script, and whether the command may run.
AMONG_PROGRAMS = {
    "echo lost >/etc/h; ln -s /etc/h history": False,
    "echo lost >>/usr/share/given/h; ln -s /usr/share/given/h history": False,
    "echo lost >/usr/share/given/new; ln -s ../usr/share/given history": False,
    "mkdir /tmp/bin; echo lost >/tmp/bin/h; ln -s /tmp/bin/h history": False,
    "echo lost >/tmp/h; ln -s /tmp/h /etc/h; ln -s /etc/h history": False,
    "echo lost >/etc/h; ln -s ../../etc/h volume/history": False,
    "echo lost >/dev/shm/h; ln -s /dev devices": False,
    "ln -s /dev a; ln -s /proc b; ln -s /sys c": True,
    "cat /usr/share/given/h; ln -s /usr/share/given/h a; ln -s ../usr/share/given b": True,
    "echo >/etc/h; ln -s /bin/sh a; ln -s /dev/stdout b; ln -s /dev/null c; ln -s /etc/hosts d; ln -s /etc/none e": True,
}


@pytest.mark.parametrize("kind", KINDS)
def test_a_link_among_programs_does_harm_only_if_the_guest_has_written_there(simclock, vm_kernel, kind):
    keys = {"kind": kind, "image": busybox_image(simclock, file("usr/share/given/h", "given")), "workdir": "/app"}
    keys["mounts"] = {"/app/volume": {"empty": True, "volume": "kept"}}
    guests = {f"c{number}": shell(script, **keys) for number, script in enumerate(AMONG_PROGRAMS)}
    scripts = dict(zip(guests, AMONG_PROGRAMS.items()))
    guests["plain"] = shell("mkdir /tmp/bin; echo lost >/tmp/bin/h; ln -s /tmp/bin/h history", kind=kind)
    guests["venv"] = shell("ln -s /usr/bin/python3 a; ln -s /usr/lib b; ln -s /etc/hosts c", kind=kind)
    scripts |= {"plain": ("plain", False), "venv": ("venv", True)}
    found = findings(
        simclock, checked(guests) | {"checks": {name: {"command": "true", "from": name} for name in guests}}
    )
    for name, (script, is_run) in scripts.items():
        assert found[name].startswith("passed" if is_run else "inconclusive: its command would not find"), script


def test_a_link_does_no_harm_in_a_server_or_if_keep_leaves_it_out(simclock):
    script = "ln -s /tmp/socket socket; echo sound >history"
    guests = {"db": shell(script + "; sleep 99", expect="running"), "c": shell(script, keep=["history"])}
    assert finding(simclock, checked(guests, check=READS_WHAT_IT_FINDS)).startswith("passed")


@pytest.mark.parametrize("mount, why", [({"tmpfs": ["/app/run"]}, "tmpfs"), ({"volumes": ["v:/app/run"]}, "link")])
def test_a_command_is_not_run_on_a_history_in_a_mount(simclock, mount, why):
    (simclock.folder / "box.tar").write_bytes(tar_of(busybox_layer()))
    client = {"image": "box", "working_dir": "/app", "command": ["sh", "-c", "echo lost >run/h; ln -s run/h history"]}
    settings = {"duration": "1s", "checks": {"safe": READS_WHAT_IT_FINDS}}
    project = {"services": {"c": client | mount}, "volumes": {"v": {}}, "x-simclock": settings}
    found = finding(simclock, project, images=".")
    assert found.startswith("inconclusive") and why in found


def test_a_command_is_not_run_on_a_link_into_a_volume_among_the_systems_files(simclock):
    (simclock.folder / "box.tar").write_bytes(tar_of(busybox_layer()))
    script = "echo lost >/usr/share/data/h; ln -s /usr/share/data/h history"
    client = {"image": "box", "working_dir": "/app", "command": ["sh", "-c", script], "volumes": ["v:/usr/share/data"]}
    settings = {"duration": "1s", "checks": {"safe": READS_WHAT_IT_FINDS}}
    project = {"services": {"c": client}, "volumes": {"v": {}}, "x-simclock": settings}
    found = finding(simclock, project, images=".")
    assert found.startswith("inconclusive") and "link" in found


@pytest.mark.parametrize(
    "match, most, outcome",
    [("elected", 0, "failed"), ("elected", 1, "inconclusive"), ("elected", 2, "passed"), ("^.*elected", 1, "passed")],
)
def test_a_count_hides_no_later_match_in_a_line(simclock, match, most, outcome):
    scenario = checked({"c": shell("echo electedelected")}, check={"metric": "bad", "at_most": most}, match=match)
    assert finding(simclock, scenario).startswith(f"{outcome}: bad is 1")


@pytest.mark.parametrize("kind", KINDS)
def test_a_run_from_a_state_that_adds_a_done_line_knows_what_a_kill_undid(simclock, kind):
    client = shell("echo ok >history; sync; echo lost >>history; echo finished; sleep 99", expect="running", kind=kind)
    scenario = checked({"c": client}, {"at": "1s", "kill": "c"}, check=READS_WHAT_IT_FINDS)
    simclock.run(scenario | {"checks": {}}, until="3s", save="state")
    client["done"] = "finished"
    run = simclock.run(scenario, status=1, **{"from": "state"})
    assert "goes on from the saved state" in run.said and "may lack that change" in run.said
    assert run.digest == simclock.run(scenario, status=1).digest


def test_a_commands_pipeline_ends_with_its_reader(simclock):
    check = {"command": ["sh", "-c", "while :; do echo 2>&-; done | head -1"], "timeout": "20s"}
    assert finding(simclock, checked({"c": shell("true")}, check=check)).startswith("passed")


@pytest.mark.parametrize("command, warnings", [("sleep 99", 1), ("busybox nc -l -p 7000", 0)])
def test_a_server_that_never_listens_is_warned_of(simclock, command, warnings):
    server = {"run": command, "expect": "running", "ready": {"listens": 7000}}
    run = simclock.run({"duration": "1s", "guests": {"db": server}})
    assert ["nothing listened on port 7000" in each for each in run.warnings] == [True] * warnings
