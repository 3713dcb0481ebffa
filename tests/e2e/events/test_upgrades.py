"""A guest that is off gets a new image, command or disk."""

from pathlib import Path

import pytest
import yaml

from support.eventful import KINDS, happened, of_kind, shell
from support.images import busybox_image, file, folder, hard_link, link, programs_layer

BOTH_KINDS = pytest.mark.parametrize("kind", KINDS)
# It says what it finds, and leaves its marks.
SERVER = """#!/bin/sh
echo VERSION $FLAVOUR $* / $(cat own /etc/edited /data/* /opt/* /usr/share/* /link /twin) / $(ls /usr/share)
echo VERSION-wrote >>own; echo VERSION-wrote >>/data/log
[ -e /usr/share/removed ] && rm /usr/share/removed && echo mine >/etc/edited
sync; exec sleep 99
"""


def image(simclock, version, *more, **config):
    members = [
        *map(folder, ["app", "data", "usr", "usr/share"]),
        file("app/server", SERVER.replace("VERSION", version), 0o755),
        *(file(name, f"{version}-{name.split('/')[-1]}\n") for name in ["etc/edited", "data/seed", "usr/share/both"]),
        file("usr/share/removed", "removed\n"),
        file(f"usr/share/only-{version}"),
        file(f"target-{version}", f"{version}-link\n"),
        link("link", f"target-{version}"),
        hard_link("twin", f"target-{version}"),
    ]
    config = {"workingdir": "/app", "cmd": ["./server"], "env": [f"FLAVOUR=of-{version}"], **config}
    return busybox_image(simclock, *members, *more, **config)


def upgradable(simclock, kind, events, **keys):
    mounts = {"/data": {"volume": "data"}, "/opt/conf": {"text": "conf\n"}}
    db = {**of_kind(kind), "image": image(simclock, "v1"), "mounts": mounts, "expect": "running", **keys}
    return {"duration": "5s", "guests": {"db": db}, "events": events}


def found(version, own="", log="", seed="v1", edited="mine", words="", opt="conf"):
    is_fresh = edited != "mine"
    shared = f"{version}-both" + " removed" * is_fresh
    names = f"both only-{version}" + " removed" * is_fresh
    line = f"{version} of-{version} {words} / {own} {edited} {log} {seed}-seed {opt} {shared} {version}-link"
    return f"{line} {version}-link / {names}".split()


def lines_of(run, guest="db"):
    return [line.split() for line in run.stdout(guest).splitlines()]


@BOTH_KINDS
def test_a_new_image_goes_under_all_that_the_guest_has_written(simclock, kind):
    tool = file("bin/migrate", "#!/bin/sh\necho migrated $FLAVOUR\n", 0o755)
    new = image(simclock, "v2", folder("opt"), file("opt/new", "new\n"), tool)
    scenario = upgradable(simclock, kind, [])
    scenario["events"] = [
        {"at": "1s", "kill": "db"},
        {"at": "1.2s", "start": "db", "image": new},
        {"at": "1.6s", "exec": "db", "command": "migrate"},
        {"at": "2s", "kill": "db", "for": "100ms"},
        {"at": "3s", "kill": "db", "for": "100ms", "image": scenario["guests"]["db"]["image"], "run": "./server back"},
    ]
    run = simclock.run(scenario)
    wrote = ["v1-wrote", "v1-wrote v2-wrote", "v1-wrote v2-wrote v2-wrote"]
    assert lines_of(run) == [
        found("v1", edited="v1-edited"),
        found("v2", wrote[0], wrote[0], opt="conf new"),
        ["migrated", "of-v2"],
        found("v2", wrote[1], wrote[1], opt="conf new"),
        found("v1", wrote[2], wrote[2], words="back"),
    ]
    assert (run.files("db") / "own").read_text().split() == [*wrote[2].split(), "v1-wrote"]
    assert happened(run, "renew") == [(1.2, "db"), (3, "db")] and run.summary["missed_events"] == 0
    run.verify()
    simclock.check_crash_changes_nothing(scenario, run, after=1.4)


@BOTH_KINDS
def test_an_empty_disk_is_as_at_the_first_boot_and_keeps_the_present_image(simclock, kind):
    events = [
        {"at": "1s", "kill": "db", "for": "100ms", "image": image(simclock, "v2")},
        {"at": "2s", "kill": "db", "for": "100ms", "disk": "empty"},
        {"at": "3s", "kill": "db", "disk": "empty"},
    ]
    run = simclock.run(upgradable(simclock, kind, events))
    assert lines_of(run)[2:] == [found("v2", seed="v2", edited="v2-edited")]
    assert not (run.files("db") / "own").exists()


@BOTH_KINDS
def test_one_disk_or_all_are_replaced(simclock, kind):
    (simclock.folder / "given").write_text("given\n")
    script = """echo $(cat given own /wal/log) $(head -c 3 /dev/sdc | tr -d '\\0')
        echo own >own; echo changed >given; echo wal >/wal/log; printf raw | dd of=/dev/sdc conv=fsync; sync; sleep 99"""
    disks = {"wal": {"at": "/wal"}, "data": {"device": "/dev/sdc"}}
    renewals = [{}, {"disks": {"wal": "empty"}}, {"disks": {"data": "empty"}}, {"disk": "empty"}]
    events = [{"at": f"{at + 1}s", "kill": "db", "for": "100ms", **each} for at, each in enumerate(renewals)]
    db = shell(script, kind, files=["given"], disks=disks, expect="running")
    run = simclock.run({"duration": "5s", "guests": {"db": db}, "events": events})
    assert run.stdout("db") == "given\nchanged own wal raw\nchanged own raw\nchanged own wal\ngiven\n"


def test_a_rolling_upgrade_of_programs_that_travel_is_written_out_as_it_was_drawn(simclock):
    (simclock.folder / "v2").write_text("#!/bin/sh\necho v2 $* $ROLE $(cat kept); sleep 99\n")
    (simclock.folder / "v2").chmod(0o755)
    db = shell("echo up; echo kept >kept; sync; sleep 99", count=3, expect="running", env={"ROLE": "db"})
    upgrade = {"for": "10ms..50ms", "run": "./v2 {{name}} {{index}}"}
    events = [
        {"when": {"printed": "up", "by": "db2"}, "delay": "0s..1s", "kill": ["db1", "db2"], **upgrade},
        {"at": "2s", "kill": {"last_printed": "up", "among": "db0"}, **upgrade},
    ]
    scenario = {"duration": "3s", "guests": {"db": db}, "events": events}
    run = simclock.run(scenario, hosts=3, cores=1)
    assert [run.stdout(f"db{index}") for index in range(3)] == [f"up\nv2 db{i} {i} db kept\n" for i in range(3)]
    assert simclock.run(scenario | yaml.safe_load(simclock("events", run.dir).stdout)).digest == run.digest


def test_a_guest_that_is_not_off_is_missed(simclock):
    events = [{"at": "1s", "kill": "db0"}, {"at": "2s", "start": "db", "run": "echo new"}]
    run = simclock.run({"duration": "3s", "guests": {"db": shell("sleep 9", count=2, expect="any")}, "events": events})
    assert (run.stdout("db0"), run.stdout("db1")) == ("new\n", "")
    assert run.summary["missed_events"] == 1 and "db1 had not been off" in run.warnings[0]


def test_what_cannot_be_meant_is_refused(simclock):
    kill = {"at": "1s", "kill": "db", "for": "1s"}
    new = image(simclock, "v2")
    scenario = upgradable(simclock, "process", [])
    scenario["guests"]["plain"] = shell("sleep 9")
    for events, complaint in [
        ([kill | {"image": image(simclock, "v2", user="app")}], "give the guest a `user`"),
        ([kill | {"image": image(simclock, "v2", workingdir="/")}], "give the guest a `workdir`"),
        ([kill | {"image": image(simclock, "v2", cmd=["absent"])}], "unknown program 'absent'"),
        ([kill | {"image": new, "kill": "plain"}], "began with no `image`"),
        ([kill | {"image": new}, kill | {"run": "./server", "at": "3s"}], "say which `image`"),
        ([kill | {"run": ["sleep 1", "sleep 2"]}], "there must be 1, and not 2"),
        ([kill | {"run": {"command": "sleep 1", "expect": 3}}], "unknown key 'expect'"),
        ([kill | {"disk": {"fsync": "1ms"}}], "can only be `empty`"),
        ([kill | {"disks": {"wal": "empty"}}], "db has no disk called 'wal'"),
        ([{"at": "1s", "crash": "db"}, {"at": "2s", "start": "db", "image": new}], "only a guest that is off"),
    ]:
        assert complaint in simclock("check", simclock.scenario_file(scenario | {"events": events}), status=2).stderr


def test_both_kinds_have_one_tree_after_an_image_of_another_shape(simclock):
    old = [*map(folder, ["t", "t/to-link", "t/to-file", "t/used", "t/gone"]), file("t/to-folder", "1")]
    old += [file(f"t/{name}", "1") for name in ["to-link/a", "to-file/a", "used/a", "gone/a", "moved", "mode", "one"]]
    new = [*map(folder, ["t", "t/to-folder", "t/gone", "t/made"]), link("t/to-link", "made"), file("t/used", "2")]
    new += [file(f"t/{name}", "2") for name in ["to-folder/b", "to-file", "gone/b", "made/b", "moved", "mode", "one"]]
    old += [hard_link("t/two", "t/one"), *programs_layer("/usr/bin/true"), file("prog", Path("/usr/bin/true"), 0o755)]
    new += [hard_link("t/two", "t/one"), *programs_layer("/usr/bin/true"), file("prog", Path("/usr/bin/false"), 0o755)]
    script = """/prog; echo $?; cd /t; find . | sort | xargs stat -c '%n %F %a'; grep -r . . | sort; echo end
        [ -e /done ] || { mkdir made; echo 3 >made/c; echo 3 >used/c; rm -r gone; mv moved there; chmod 600 mode; }
        touch /done; sync; sleep 99"""
    first, second = (busybox_image(simclock, *members) for members in (old, new))
    guests = {kind: shell(script, kind, image=first, expect="running") for kind in KINDS}
    events = [{"at": "1s", "kill": KINDS, "for": "10ms", "image": second}]
    run = simclock.run({"duration": "2s", "guests": guests, "events": events})
    assert run.stdout("process") == run.stdout("vm")
    after = run.stdout("process").split("end\n")[1].splitlines()
    assert after[0] == "1" and "./to-link symbolic link 777" in after and "./mode regular file 600" in after
    contents = "made/b:2 made/c:3 mode:2 one:2 there:1 to-file:2 to-folder/b:2 two:2 used/c:3"
    assert [line[2:] for line in after if ":" in line] == contents.split()


def across_an_upgrade(simclock, kind, first, then, old, new, **keys):
    """Runs `first` on the old image until it loses power, and `then` on the new one."""
    script = f"if [ -e /var/upgraded ]; then {then}; else touch /var/upgraded; sync; {first}; sleep 99; fi"
    db = shell(script, kind, image=busybox_image(simclock, *old), **keys)
    upgrade = {"at": "1s", "kill": "db", "for": "10ms", "image": busybox_image(simclock, *new)}
    return simclock.run({"duration": "2s", "guests": {"db": db}, "events": [upgrade]})


@BOTH_KINDS
def test_only_bytes_that_were_saved_make_a_file_the_guests_own_even_if_they_are_the_same(simclock, kind):
    writes = {
        "undone": "echo own 1<>undone",
        "synced": "dd if=/synced of=synced conv=notrunc,fsync",
        "direct": "dd if=/direct of=direct bs=4096 conv=notrunc,fsync oflag=direct",
        "dated": "dd if=/dated of=dated conv=notrunc; touch -r undone dated; sync dated",
    }
    old, new = ([file(name, text * 1024) for name in writes] for text in ("old\n", "new\n"))
    run = across_an_upgrade(simclock, kind, "; ".join(writes.values()), f"head -qn1 {' '.join(writes)}", old, new)
    assert run.stdout("db").split() == ["new", "old", "old", "old"]


@BOTH_KINDS
def test_a_chown_of_a_whole_folder_keeps_no_old_program(simclock, kind):
    old, new = ([folder("app"), file("app/server", v), file(f"app/lib-{v}", v)] for v in ("v1", "v2"))
    run = across_an_upgrade(simclock, kind, "chown -R 70 /app; sync", "stat -c '%n %u' app/*; cat app/server", old, new)
    assert run.stdout("db") == "app/lib-v2 0\napp/server 70\nv2"


@BOTH_KINDS
def test_a_full_disk_and_a_deep_tree_go_through_an_upgrade(simclock, kind):
    deep = "/".join("d" * 200 for _ in range(15))
    first = (
        f"mkdir -p a/{deep} b/{deep}; mv seed a/{deep}; mv a b/{deep}; echo 3 >>one; sync; cat /dev/zero >fill; sync"
    )
    then = f"mv b/{deep}/a .; cat a/{deep}/seed/data two other"
    members = lambda text: [folder("seed"), file("seed/data", text), file("one", text), hard_link("two", "one")]
    old, new = ([*members(text), file("other", text)] for text in "12")
    run = across_an_upgrade(simclock, kind, first, "rm fill; " + then, old, new, disk={"size": "128MiB"})
    assert run.stdout("db") == "113\n2"


@BOTH_KINDS
def test_the_results_have_both_names_of_an_edited_file_whatever_other_folders_are_called(simclock, kind):
    members = [
        *map(folder, ["app", "usr", "usr/etc"]),
        file("app/conf", "old\n"),
        hard_link("usr/etc/conf", "app/conf"),
    ]
    db = shell("echo new >>/app/conf; echo more >/etc/extra; sync", kind, image=busybox_image(simclock, *members))
    files = simclock.run({"duration": "1s", "guests": {"db": db}}).files("db")
    kept = {str(path.relative_to(files)): path.read_text() for path in files.rglob("*") if path.is_file()}
    assert kept == {"app/conf": "old\nnew\n", "usr/etc/conf": "old\nnew\n", "etc/extra": "more\n"}


@BOTH_KINDS
def test_a_volume_keeps_its_moved_folders_and_its_links_under_a_new_image(simclock, kind):
    def members(text):
        files = [file(name, text) for name in ["data/seed/rows", "data/one", "data/opened"]]
        links = [hard_link(name, "data/one") for name in ["data/two", "outside"]]
        return [folder("data"), folder("data/seed"), *files, *links, file(f"data/only-{text}")]

    first = "cd /data; mv seed moved; printf 3 >>one; : >>opened; sync"
    then = "cd /data; printf 4 >>two; echo $(ls) $(cat moved/rows one two opened)"
    run = across_an_upgrade(simclock, kind, first, then, members("1"), members("2"), mounts={"/data": {"volume": "v"}})
    assert run.stdout("db") == "moved one only-1 opened two 11341341\n"


def test_a_vm_says_so_if_its_disk_cannot_hold_a_moved_folder(simclock):
    old = busybox_image(simclock, folder("seed"), file("seed/rows", "1" * (16 << 20)))
    db = shell("mv seed data; cat /dev/zero >fill; sync; sleep 99", "vm", image=old, disk={"size": "128MiB"})
    events = [{"at": "1s", "kill": "db", "for": "10ms", "image": busybox_image(simclock)}]
    run = simclock.run({"duration": "2s", "guests": {"db": db}, "events": events}, status=1)
    assert "its `disk.size` has no room for the files that it keeps under the new `image`" in run.said


@BOTH_KINDS
def test_a_removed_name_stays_removed_through_an_image_that_lacks_it(simclock, kind):
    (simclock.folder / "sent").write_text("")
    old, new = busybox_image(simclock, file("t/given")), busybox_image(simclock, file("t/sent"), file("t/other"))
    script = "echo $(ls); if [ -e given ]; then rm given sent; sync; else : >given; fi; sleep 99"
    db = shell(script, kind, image=old, workdir="/t", files=["sent"], expect="running")
    events = [{"at": at, "kill": "db", "for": "10ms", "image": each} for at, each in [("1s", new), ("2s", old)]]
    run = simclock.run({"duration": "3s", "guests": {"db": db}, "events": events})
    assert run.stdout("db") == "given sent\nother\n\n"
