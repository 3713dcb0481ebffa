"""A volume that one service fills, and another gets once the first has completed."""

import pytest

from support.images import busybox_layer, file, folder, make_layout

COMPLETED = {"condition": "service_completed_successfully"}
FILL = """
    cd /data; rm shipped; mkdir -p 'a b/deep' empty; head -c 300000 /dev/urandom > 'a b/deep/key'; chmod 600 a*/deep/key
    ln a*/deep/key twin; ln -s nowhere link; mkfifo pipe; echo end | dd of=sparse bs=1M seek=2 2>/dev/null
    printf '#!/bin/sh\\necho made' > tool; chown -R app:logs .; chmod 4755 tool; chmod 750 .
"""
LIST = "find . | sort | while read n; do stat -c '%N %f %u %g %Y' \"$$n\"; done; md5sum twin sparse; stat -c %h twin"


@pytest.fixture
def images(simclock, vm_kernel):
    (simclock.folder / "images").mkdir()
    make_layout(simclock, busybox_layer(), into=simclock.folder / "images/tools")
    own = [folder("data", 0o700, (70, 71)), file("data/shipped", "defaults\n")]
    make_layout(simclock, busybox_layer(), own, into=simclock.folder / "images/db")
    return "images"


def service(script, *volumes, image="db", own=None, **keys):
    own = {"expect": 0} | (own or {})
    return {"image": image, "command": ["sh", "-ec", script], "volumes": list(volumes), "x-simclock": own, **keys}


def project(events=(), **services):
    return {"services": services, "volumes": {"v": None}, "x-simclock": {"duration": "60s", "events": list(events)}}


@pytest.mark.parametrize("giver, taker", [("process", "vm"), ("vm", "process")])
def test_later_services_get_the_volume_as_it_was_left(simclock, images, giver, taker):
    readers = {"own": {"kind": taker}, "user": "app", "scale": 2, "depends_on": {"setup": COMPLETED}}
    scenario = project(
        setup=service(FILL + LIST, "v:/data", own={"kind": giver}),
        db=service(f"cd /data; {LIST}; touch new || sleep 1", "v:/data:ro", **readers),
        tool=service("", "v:/opt:ro", command="/opt/tool", depends_on=["db"]),
    )
    run = simclock.run(scenario, images=images)
    assert run.stdout("db0") == run.stdout("db1") == run.stdout("setup") and "'nowhere' a1ff 70 80" in run.stdout("db0")
    assert "Read-only" in run.stderr("db0") and run.stdout("tool") == "made\n" and run.warnings == []
    assert run.summary["virtual_seconds"] < 3
    assert simclock.run(run.dir / "records/scenario.yaml", hosts=3).digest == run.digest


def test_a_volume_keeps_what_only_the_later_services_image_has(simclock, images):
    scenario = project(
        setup=service("echo mine > /out/conf", "v:/out", image="tools"),
        db=service("cat /data/*; touch /data/new", "v:/data", user="app", depends_on={"setup": COMPLETED}),
    )
    assert simclock.run(scenario, images=images).stdout("db") == "mine\ndefaults\n"


def test_the_service_that_fills_a_volume_sees_that_too(simclock, images):
    scenario = project(
        setup=service("cat /out/*", "v:/out", image="tools"),
        db=service("true", "v:/data", depends_on={"setup": COMPLETED}),
    )
    assert simclock.run(scenario, images=images).stdout("setup") == "defaults\n"


def test_only_the_first_image_with_files_there_fills_a_volume(simclock, images):
    own = [folder("data"), file("data/shipped", "newer\n"), file("data/extra", "newer\n")]
    make_layout(simclock, busybox_layer(), own, into=simclock.folder / "images/newer")
    scenario = project(
        setup=service("mv /data/shipped /data/moved", "v:/data"),
        tool=service("touch /out/made", "v:/out", image="tools", depends_on={"setup": COMPLETED}),
        db=service("ls /data", "v:/data", image="newer", depends_on={"tool": COMPLETED}),
    )
    assert simclock.run(scenario, images=images).stdout("db").split() == ["made", "moved"]


def test_a_bound_folder_passes_along_a_chain_but_not_the_mounts_inside_it(simclock, images):
    (simclock.folder / "work").mkdir()
    for name in "work/log", "work/stale", "conf":
        (simclock.folder / name).write_text("given\n")
    scenario = project(
        c=service("cd /w; echo c >> log; rm stale; echo c > conf; touch own/file", "./work:/w", "/w/own"),
        b=service("echo b >> /x/log", "./work:/x", depends_on={"c": COMPLETED}),
        a=service("cd /w; ls; cat log conf", "./work:/w", "./conf:/w/conf:ro", depends_on={"b": COMPLETED}),
    )
    assert simclock.run(scenario, images=images).stdout("a").split() == ["conf", "log", "given", "c", "b", "given"]


def slow_copy(*events):
    """The copy takes a second."""
    return project(
        events,
        setup=service("seq 200000 > /data/f; md5sum < /data/f", "v:/data", own={"access": {"bandwidth": "10Mbps"}}),
        db=service("md5sum < /data/f", "v:/data", depends_on={"setup": COMPLETED}),
    )


@pytest.mark.parametrize("fault", [{"kill": "db"}, {"kill": "setup"}, {"crash": "db"}, {"crash": "setup"}], ids=str)
def test_a_copy_that_a_fault_breaks_is_made_again_and_outlasts_a_power_loss(simclock, images, fault):
    events = [{"at": "600ms", "for": "200ms", **fault}, {"at": "20s", "kill": "db", "for": "1s"}]
    run = simclock.run(slow_copy(*events), images=images)
    assert run.stdout("db").splitlines() == run.stdout("setup").splitlines()[:1] * 2


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_copy_follows_its_source_to_a_new_address(simclock, images, kind):
    scenario = slow_copy({"at": "600ms", "kill": "setup", "for": "200ms", "address": "new"})
    run = simclock.run(scenario, images=images, set=f"guests.db.kind={kind}")
    assert run.stdout("db").splitlines() == run.stdout("setup").splitlines()[:1]


def test_a_hosts_crash_in_the_midst_of_a_copy_changes_nothing(simclock, images):
    simclock.check_crash_changes_nothing(slow_copy(), simclock.run(slow_copy(), images=images), images=images)


def test_a_copy_that_cannot_be_finished_fails_the_run(simclock, images):
    run = simclock.run(slow_copy({"at": "600ms", "kill": "setup"}), images=images, status=1)
    assert "db: sh was still waiting at the end for the copy" in run.summary["reason"]
    run = simclock.run(slow_copy(), images=images, set="guests.db.disk.size=1MiB", status=1)
    assert "could not be copied from" in run.summary["reason"] and "No space left" in run.stderr("db")


@pytest.mark.parametrize(
    "mount, cause",
    [
        ({"copy": "a"}, "write a guest and its folder"),
        ({"copy": "a:/x"}, "'a' has 2"),
        ({"copy": "b:/x"}, "cycle"),
        ({"copy": "a0:/x", "tmpfs": True}, "does not go with"),
    ],
)
def test_a_copy_that_cannot_work_is_refused(simclock, mount, cause):
    guests = {"a": {"count": 2, "run": "true"}, "b": {"run": "true", "mounts": {"/data": mount}}}
    assert cause in simclock("check", simclock.scenario_file({"duration": "1s", "guests": guests}), status=2).stderr
