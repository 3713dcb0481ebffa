"""Open bugs of what a guest starts with."""

from support.open_bugs import on_the_way, open_bug
from support.projects import COMPLETED, add_files, add_image, project, service, words_of


@open_bug("the copy brings the owner that the files had as the first service's mount")
def test_a_bound_folder_that_is_handed_on_is_still_the_users(simclock):
    add_image(simclock, "box")
    add_files(simclock, {"data/table": ""})
    services = {
        "setup": service("true", "./data:/data"),
        "s": service("stat -c %u /data/table", "./data:/data", user="70", depends_on={"setup": COMPLETED}),
    }
    with on_the_way():
        said = words_of(simclock, project(services))
    assert said["s"] == ["70"]


@open_bug("the copy cannot tell them from the mount's first contents, which it replaces")
def test_a_copy_that_replaces_a_mounts_contents_spares_the_guests_files(simclock):
    add_files(simclock, {"seed/old": "", "own": ""})
    taker = {"mounts": {"/home/guest": {"from": "seed", "copy": "a:/home/guest"}}, "files": ["own"], "run": "ls"}
    with on_the_way():
        run = simclock.run({"duration": "9s", "guests": {"a": {"run": "touch new"}, "b": taker}})
    assert run.stdout("b").split() == ["new", "own"]


@open_bug("only the first contents of further disks are added up")
def test_files_that_outgrow_a_vms_own_disk_are_refused(simclock, vm_kernel):
    with open(simclock.folder / "large", "wb") as large:
        large.truncate(200 << 20)
    guest = {"kind": "vm", "disk": {"size": "128MiB"}, "files": ["large"], "run": "true"}
    simclock("check", simclock.scenario_file({"duration": "9s", "guests": {"a": guest}}), status=2)
