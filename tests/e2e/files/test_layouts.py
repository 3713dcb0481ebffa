"""Where `files`, mounts and disks meet, in the ways that test_drawn_layouts.py does not draw."""

import tarfile

import pytest

from support.images import busybox_image, file, folder, hard_link, link, member

pytestmark = pytest.mark.usefixtures("vm_kernel")
both_kinds = pytest.mark.parametrize("kind", ["process", "vm"])
KILL = {"at": "1s", "kill": "a", "for": "1s"}


def scenario_of(script, events=(), kind="process", **keys):
    guest = {"kind": kind, "run": ["sh", "-c", f"{script}; sleep 99"], "expect": "any", **keys}
    return {"duration": "3s", "end_early": False, "guests": {"a": guest}, "events": list(events)}


def send(simclock, *paths):
    for path in paths:
        (simclock.folder / path).parent.mkdir(parents=True, exist_ok=True)
        (simclock.folder / path).write_text("sent\n")


def results_of(run):
    top = run.files("a")
    return {str(path.relative_to(top)): path.read_text() for path in top.rglob("*") if path.is_file()}


def refusal_of(simclock, scenario):
    return simclock("check", simclock.scenario_file(scenario), status=2).stderr


@both_kinds
def test_every_copy_is_synced_and_only_its_disk_cannot_be_emptied(simclock, kind):
    mounts = {"/data/in": {"copy": "setup:/tmp"}, "/keys": {"copy": "setup:/tmp"}}
    disks = {"data": {"at": "/data"}, "spare": {"at": "/spare"}}
    scenario = scenario_of(
        "cat /data/in/f /keys/f", [KILL | {"disks": {"spare": "empty"}}], kind, mounts=mounts, disks=disks
    )
    scenario["guests"]["setup"] = {"run": ["sh", "-c", "echo rows > /tmp/f"]}
    assert simclock.run(scenario).stdout("a") == "rows\n" * 4
    scenario["events"][0]["disks"] = {"data": "empty"}
    assert "another guest fills a's /data/in only once" in refusal_of(simclock, scenario)


@both_kinds
def test_a_volume_keeps_its_name_in_the_results(simclock, kind):
    send(simclock, "simclock-volume.data/log")
    keys = {"files": ["simclock-volume.data"], "mounts": {"/data": {"volume": "data"}}}
    run = simclock.run(scenario_of("echo new > /data/log", [], kind, **keys))
    assert results_of(run) == {"simclock-volume.data/log": "new\n", "simclock-volume.data~2/log": "sent\n"}


@both_kinds
def test_a_mount_inside_a_disk_lies_on_it_and_outlasts_a_rename_above_it(simclock, kind):
    mounts = {"/srv/way/db": {"volume": "db"}, "/srv/new": {"empty": True}}
    script = (
        "stat -c %d /srv /srv/way/db /srv/new | uniq | wc -l; echo row >> /srv/way/db/log; mv /srv/way /srv/old; sync"
    )
    keys = {"image": busybox_image(simclock), "workdir": "/work", "mounts": mounts, "disks": {"big": {"at": "/srv"}}}
    run = simclock.run(scenario_of(script, [KILL], kind, **keys))
    assert (run.stdout("a"), results_of(run)) == ("1\n1\n", {"simclock-volume.db/log": "row\nrow\n"})


@both_kinds
def test_the_results_have_no_folder_that_only_leads_to_a_volumes_disk(simclock, kind):
    keys = {"mounts": {"/work/way/db": {"volume": "db"}}, "disks": {"db": {"at": "/work/way/db"}}}
    run = simclock.run(scenario_of(":", [], kind, image=busybox_image(simclock), workdir="/work", **keys))
    assert [path.name for path in run.files("a").iterdir()] == ["simclock-volume.db"]


@both_kinds
def test_a_disk_begins_with_an_images_owners_and_links_each_time(simclock, kind):
    second_name = member("db/two", tarfile.LNKTYPE, 0o600, (70, 71), "db/one")
    members = [folder("db", 0o700, (70, 71)), file("db/one", "old\n", 0o600, (70, 71)), second_name]
    keys = {
        "image": busybox_image(simclock, *members, link("db/last", "two")),
        "user": "app",
        "mounts": {"/db": {"from_image": "/db"}},
        "disks": {"db": {"at": "/db"}},
    }
    script = "echo new >> /db/one; sync; echo $(stat -c %u:%g:%a /db /db/two; cat /db/last)"
    run = simclock.run(scenario_of(script, [KILL | {"disks": {"db": "empty"}}], kind, **keys))
    assert run.stdout("a") == "70:71:700 70:71:600 old new\n" * 2


@both_kinds
def test_sent_files_on_a_disk_and_in_memory_are_the_users(simclock, kind):
    send(simclock, "data/deep/log")
    keys = {
        "files": {"disk": "data", "memory/below": "data"},
        "mounts": {"/home/guest/memory": {"tmpfs": True}},
        "disks": {"data": {"at": "/home/guest/disk"}},
    }
    script = "echo $(stat -c %u disk disk/deep disk/deep/log memory/below memory/below/deep/log)"
    assert simclock.run(scenario_of(script, [KILL], kind, **keys)).stdout("a") == "1000 1000 1000 1000 1000\n" * 2


@both_kinds
def test_a_container_starts_again_in_a_read_only_tmpfs_with_its_files(simclock, kind):
    send(simclock, "conf")
    keys = {"image": busybox_image(simclock), "container": {}, "workdir": "/work", "files": ["conf"]}
    mounts = {"/work": {"tmpfs": True, "read_only": True}}
    crash = {"at": "1s", "crash": "a", "for": "1s"}
    assert simclock.run(scenario_of("cat conf", [crash], kind, mounts=mounts, **keys)).stdout("a") == "sent\n" * 2


@both_kinds
def test_an_emptied_mount_is_filled_from_the_new_image_unless_it_names_one(simclock, kind):
    old, new = (busybox_image(simclock, folder("srv"), file("srv/schema", text)) for text in ("old ", "new "))
    mounts = {"/own": {"from_image": "/srv"}, "/named": {"from_image": "/srv", "image": old}}
    events = [KILL | {"image": new, "disk": "empty"}]
    run = simclock.run(scenario_of("cat /own/schema /named/schema", events, kind, image=old, mounts=mounts))
    assert run.stdout("a") == "old old new old "


@both_kinds
def test_a_new_image_does_not_make_a_mount_count_as_changed(simclock, kind):
    send(simclock, "data/same")
    image = busybox_image(simclock)
    keys = {"image": image, "workdir": "/work", "mounts": {"/work/way/data": "data"}}
    run = simclock.run(
        scenario_of("echo new | tee way/made > way/data/made; sync", [KILL | {"image": image}], kind, **keys)
    )
    assert results_of(run) == {"way/made": "new\n", "way/data/made": "new\n"}


def test_an_image_whose_links_move_what_refills_a_mount_is_refused(simclock):
    old, new = (busybox_image(simclock, folder(name), link("current", name)) for name in ("one", "two"))
    scenario = scenario_of(":", [KILL | {"image": new}], image=old, mounts={"/own": {"from_image": "/current"}})
    simclock("check", simclock.scenario_file(scenario))
    scenario["events"][0]["disk"] = "empty"
    assert "would move the folder that refills a's /own" in refusal_of(simclock, scenario)


def test_an_emptied_disk_joins_no_new_folder_to_an_old_second_place(simclock):
    mounts = {"/data": {"empty": True}, "/conf": {"empty": True}, "/view": {"same_as": "/data/db"}}
    script = (
        "for name in /data /data/db /conf $(seq 20); do mkdir -p $name; touch $name/f || echo $name; done; echo done"
    )
    keys = {"image": busybox_image(simclock), "workdir": "/work", "mounts": mounts}
    assert simclock.run(scenario_of(script, [KILL | {"disk": "empty"}], **keys)).stdout("a") == "done\n" * 2


@pytest.mark.parametrize(
    "name, source, mount, complaint",
    [
        ("conf", "data/log", {"/home/guest/conf": {"text": "x"}}, "`mounts` puts a file at /home/guest/conf already"),
        ("conf/in", "data", {"/home/guest/conf": {"text": "x"}}, "`mounts` puts a file at /home/guest/conf already"),
        ("db", "data/log", {"/home/guest/db": {"volume": "db"}}, "this makes /home/guest/db a file"),
        ("db", "data", {"/home/guest/db/log/in": {"text": "x"}}, "this makes /home/guest/db/log a file"),
    ],
)
def test_a_sent_file_in_the_way_of_a_mount_is_refused(simclock, name, source, mount, complaint):
    send(simclock, "data/log")
    assert complaint in refusal_of(simclock, scenario_of(":", files={name: source}, mounts=mount))


@both_kinds
def test_the_results_have_no_folder_that_only_leads_to_a_volume(simclock, kind):
    mounts = {f"/work/{way}/in/data": {"volume": way} for way in ["plain", "used", "closed"]}
    script = "for way in *; do echo 1 >$way/in/data/log; done; echo 2 >used/in/note; chmod 700 closed/in"
    keys = {"image": busybox_image(simclock), "workdir": "/work", "mounts": mounts}
    top = simclock.run(scenario_of(script, kind=kind, **keys)).files("a")
    found = sorted(str(path.relative_to(top)) for path in top.rglob("*"))
    volumes = [f"simclock-volume.{way}{below}" for way in ["closed", "plain", "used"] for below in ["", "/log"]]
    assert found == ["closed", "closed/in", *volumes, "used", "used/in", "used/in/note"]


def test_what_cannot_fit_on_a_vms_further_disk_is_refused(simclock):
    """Each part has 33 MiB, and the disk 128."""
    part = bytes(33 << 20)
    send(simclock, "sent/in/part")
    (simclock.folder / "sent/in/part").write_bytes(part)
    image = busybox_image(simclock, folder("seed"), file("seed/part", part), hard_link("seed/twin", "seed/part"))
    mounts = {"/work/data/a": "sent", "/work/data/b": {"from_image": "/seed"}, "/work/elsewhere": "sent"}
    disks = {"data": {"at": "/work/data", "size": "128MiB"}, "inner": {"at": "/work/data/inner"}}
    files = {"data/c": "sent", "data/inner/d": "sent"}
    keys = {"image": image, "workdir": "/work", "mounts": mounts, "disks": disks, "files": files}
    simclock("check", simclock.scenario_file(scenario_of(":", kind="vm", **keys)))
    files["data/e"] = "sent/in/part"
    simclock("check", simclock.scenario_file(scenario_of(":", **keys)))
    refusal = refusal_of(simclock, scenario_of(":", kind="vm", **keys))
    assert "disks.data: " in refusal and f"their {4 * len(part)} bytes do not fit in its `size`" in refusal
