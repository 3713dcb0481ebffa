"""What a guest of either kind finds inside its image. A VM's Linux is the oracle for the process guest."""

import os
import re
import subprocess
import textwrap
from pathlib import Path

import pytest

from support.images import MUSL, busybox_image, file, folder, hard_link, link, make_layout, programs_layer
from support.small_programs import c_source, compile_c


@pytest.fixture(params=["process", "vm"])
def kind(request):
    if request.param == "vm":
        request.getfixturevalue("vm_kernel")
    return request.param


def run_box(simclock, kind, image, script=None, events=(), status=0, **keys):
    keys |= {"run": ["sh", "-c", f"exec 2>&1\n{textwrap.dedent(script)}"]} if script else {}
    keys |= {"image": image} if image else {}
    scenario = {"duration": "60s", "guests": {"box": {"kind": kind, **keys}}, "events": list(events)}
    return simclock.run(scenario, status=status)


def lines_of(*arguments, **keys):
    return run_box(*arguments, **keys).stdout("box").splitlines()


def left_in(files):
    return {str(path.relative_to(files)): path.read_text() for path in files.rglob("*") if path.is_file()}


def test_the_images_configuration_gives_the_defaults(simclock, kind):
    tell = '#!/bin/sh\necho "$* $A $B $HOME $HOSTNAME $PWD $(id -u):$(id -g):$(id -G)"'
    image = busybox_image(
        simclock,
        file("opt/bin/tell", tell, 0o755),
        folder("srv"),
        link("work", "srv"),
        entrypoint=["tell", "entry"],
        cmd="command",
        env=["PATH=/opt/bin:/bin", "A=a=1", "B=b"],
        user="app",
        workingdir="/work",
    )
    guests = {
        "plain": {},
        "args": {"args": "one two", "env": {"B": "own"}},
        "entry": {"entrypoint": ["tell"], "user": "5:6", "workdir": "/new/place"},
        "bare": {"entrypoint": [], "args": "tell alone", "user": "70:logs", "groups": [9, "root"]},
        "whole": {"run": "tell all", "user": "root"},
    }
    guests = {name: {"kind": kind, "image": image, **keys} for name, keys in guests.items()}
    run = simclock.run({"duration": "9s", "guests": guests})
    assert {name: run.stdout(name).strip() for name in guests} == {
        "plain": "entry command a=1 b /home/app plain /srv 70:71:71 80",
        "args": "entry one two a=1 own /home/app args /srv 70:71:71 80",
        "entry": "a=1 b / entry /new/place 5:6:6",
        "bare": "alone a=1 b /home/app bare /srv 70:80:80 0 9",
        "whole": "all a=1 b /root whole /srv 0:0:0",
    }


def test_the_images_stop_signal_stops_it(simclock, kind):
    image = busybox_image(simclock, stopsignal="SIGUSR1")
    assert lines_of(simclock, kind, image, "trap 'echo told; exit 0' USR1; sleep 9 & wait", stop="1s") == ["told"]


def test_owners_and_modes_hold_for_the_guests_user(simclock, kind):
    image = busybox_image(
        simclock,
        folder("own", 0o700, (70, 71)),
        folder("closed", 0o700, (9, 9)),
        file("closed/inside"),
        file("for-group", "group\n", 0o640, (0, 80)),
        file("secret", "", 0o600),
    )
    script = """
        stat -c '%u:%g %a' /own /for-group /tmp; cat /for-group; touch /own/a /tmp/a && echo wrote
        for try in 'cat /secret' 'cat /closed/inside' 'touch /new' 'touch /etc/new' 'rm -f /bin/ls' 'chmod 777 /secret'
        do $try 2>&1 | sed 's/.*: //'; done
    """
    assert lines_of(simclock, kind, image, script, user="app") == [
        *["70:71 700", "0:80 640", "0:0 1777", "group", "wrote"],
        *["Permission denied"] * 5,
        "Operation not permitted",
    ]


def test_an_entrypoint_drops_from_root_to_a_user(simclock, kind):
    image = busybox_image(simclock, *programs_layer("/usr/bin/setpriv"), folder("data", 0o700), file("data/old"))
    script = """
        chown -R app:app /data
        su app -c 'id -u'
        exec /usr/bin/setpriv --reuid=70 --regid=71 --clear-groups sh -c 'id; touch /data/old /data/new /new; ls /data'
    """
    assert lines_of(simclock, kind, image, script) == [
        *["70", "uid=70(app) gid=71(app)", "touch: /new: Permission denied", "new", "old"]
    ]


def test_gosu_drops_to_a_user_as_official_images_entrypoints_do(simclock, kind):
    entrypoint = '#!/bin/sh\n[ $(id -u) = 0 ] && chown app /data && exec gosu app "$0" "$@"\nexec "$@"\n'
    members = [file("bin/gosu", Path("/usr/sbin/gosu"), 0o755), folder("data", 0o700), file("enter", entrypoint, 0o755)]
    image = busybox_image(simclock, *members, entrypoint="/enter", cmd=["sh", "-c", "id; echo $HOME; touch /data/new"])
    assert lines_of(simclock, kind, image) == ["uid=70(app) gid=71(app) groups=80(logs)", "/home/app"]


@pytest.mark.parametrize("has_image", [True, False])
def test_links_in_a_mounted_folder_stay_links(simclock, kind, has_image):
    app = simclock.folder / "app"
    (app / "v2").mkdir(parents=True)
    (app / "v2/conf").write_text("old\n")
    for name, target in {
        "current": "v2",
        "name": "/etc/hostname",
        "none": "../x",
        "loop": "loop",
        "sh": "/bin/sh",
    }.items():
        (app / name).symlink_to(target)
    script = "cd /app; echo new > current/conf; cat v2/conf name; readlink none; find . -type l | sort | xargs"
    mounts = {"/app": {"from": "app", "volume": "app"}}
    run = run_box(simclock, kind, has_image and busybox_image(simclock), run=["/app/sh", "-c", script], mounts=mounts)
    assert run.stdout("box").splitlines() == ["new", "box", "../x", "./current ./loop ./name ./none ./sh"]
    assert os.readlink(run.files("box") / "simclock-volume.app/current") == "v2"


def test_a_set_user_id_program_runs_as_its_owner(simclock, kind):
    program = simclock.folder / compile_c(simclock, c_source("images/tell_ids.c"), "-static")
    image = busybox_image(simclock, file("plain", program, 0o755), file("raised", program, 0o6755, (0, 80)))
    assert lines_of(simclock, kind, image, "/plain; /raised", user="app") == ["70 70 71 71 0", "70 0 71 80 1"]


def test_hard_links_are_one_file(simclock):
    image = busybox_image(simclock, file("a/one", "old\n"), hard_link("b/two", "a/one"), hard_link("c/3", "a/one"))
    script = "stat -c %h a/one; echo new > a/one; rm a/one; stat -c %h b/two; cat c/3; [ b/two -ef c/3 ] && echo same"
    assert lines_of(simclock, "process", image, script) == ["3", "2", "new", "same"]


def test_nothing_of_the_host_shows_and_the_machines_own_folders_do(simclock, kind):
    image = busybox_image(simclock, link("out", "../../../usr/bin"), file("etc/hosts", "stale"), file("proc/stale"))
    script = """
        echo /* /etc/* /scenario/.[!.]*; ls /out/; cat /etc/hostname /proc/self/comm /sys/devices/system/cpu/online
        head -c 3 /dev/zero | wc -c; ping -c 1 box | grep -c ttl
    """
    assert lines_of(simclock, kind, image, script) == [
        "/bin /dev /etc /out /proc /scenario /sys /tmp /var /etc/group /etc/hostname /etc/hosts /etc/mtab /etc/passwd "
        f"/etc/resolv.conf /scenario/{'.vm-kernel' if kind == 'vm' else '.[!.]*'}",
        *["ls: /out/: No such file or directory", "box", "cat", "0", "3", "1"],
    ]


def test_a_distroless_musl_program_finds_another_guest(simclock, kind):
    subprocess.run(["musl-gcc", "-xc", "-", "-o", "find"], input=c_source("images/find_name.c").encode(), check=True)
    members = [file("find", simclock.folder / "find", 0o755), file("lib/ld-musl-x86_64.so.1", MUSL, 0o755)]
    guest = {"kind": kind, "count": 2, "image": make_layout(simclock, members, cmd=["/find", "g1"], user="65532").name}
    assert simclock.run({"duration": "9s", "guests": {"g": guest}}).stdout("g0") == "10.0.0.2\n"


@pytest.mark.parametrize("has_image", [True, False])
def test_mounts_lie_over_the_tree(simclock, kind, has_image):
    image = has_image and busybox_image(simclock, file("srv/conf/old"), file("etc/app.conf", "old"))
    (simclock.folder / "conf").mkdir()
    (simclock.folder / "conf/new").write_text("new\n")
    (simclock.folder / "tool").write_text("#!/bin/sh\necho tool\n")
    (simclock.folder / "tool").chmod(0o755)
    mounts = {
        "/srv/conf": {"from": "conf", "read_only": True},
        "/srv/conf/small": {"tmpfs": True, "size": "8KiB", "mode": "750"},
        "/etc/app.conf": "conf/new",
        "/tmp/deep/tool": "tool",
        "/run/secrets/word": {"text": "said\n", "mode": "0440"},
    }
    script = """
        echo /srv/conf/*; cat /etc/app.conf /run/secrets/word; /tmp/deep/tool; echo more >> /etc/app.conf
        stat -c '%a %u' /srv/conf/small /run/secrets/word; grep -c ' /srv/conf/small tmpfs rw' /proc/mounts
        for try in 'touch /srv/conf/a' 'chmod 0 /srv/conf/new' 'rm -f /srv/conf/new' 'rm -f /etc/app.conf' \\
            'cp /bin/sh /srv/conf/small'
        do $try 2>&1 | sed 's/.*: //'; done
    """
    assert lines_of(simclock, kind, image, script, mounts=mounts, user="root") == [
        *["/srv/conf/new /srv/conf/small", "new", "said", "tool", "750 0", "440 0", "1"],
        *["Read-only file system"] * 3,
        *["Device or resource busy", "No space left on device"],
    ]
    assert (simclock.folder / "conf/new").read_text() == "new\n"


def test_a_read_only_root_has_writable_mounts(simclock, kind):
    mounts = {"/": {"read_only": True}, "/tmp": {"tmpfs": True}, "/var/data": {"volume": "data"}}
    script = "touch /tmp/a /var/data/a /dev/shm/a /var/a || true"
    assert lines_of(simclock, kind, busybox_image(simclock), script, mounts=mounts) == [
        "touch: /var/a: Read-only file system"
    ]


@pytest.mark.parametrize("events", [[], [{"at": "1s", "kill": "box"}]], ids=["running", "killed"])
def test_the_results_get_the_volumes_and_what_changed_in_the_working_folder(simclock, kind, events):
    members = [file(f"app/{name}", name) for name in ["same", "edited", "lib/same", "data/seed", "hidden/old"]]
    image = busybox_image(simclock, *members, workingdir="/app")
    (simclock.folder / "given").write_text("given")
    mounts = {"/app/data": {"volume": "data"}, "/app/hidden": {"empty": True, "volume": "new"}}
    mounts["/app/memory"] = {"tmpfs": True}
    script = "cat same lib/same > edited; for name in lib/a data/a hidden/a memory/a /away; do cp given $name; done"
    run = run_box(simclock, kind, image, script + "; sync; sleep 2", events, mounts=mounts, files=["given"])
    assert left_in(run.files("box")) == {
        "edited": "samelib/same",
        "lib/a": "given",
        "simclock-volume.data/seed": "data/seed",
        "simclock-volume.data/a": "given",
        "simclock-volume.new/a": "given",
    }


def test_a_reboot_keeps_what_was_synced_and_empties_what_was_in_memory(simclock, kind):
    image = busybox_image(simclock, file("state", "0"), workingdir="/memory/work")
    mounts = {"/memory": {"tmpfs": True}, "/memory/kept": {"volume": "kept"}}
    (simclock.folder / "given").touch()
    script = """
        echo $(cat /state) * ../kept/*; rm given; touch new ../kept/new; echo 1 > /state; sync
        echo 2 > /memory/kept/late; sleep 2
    """
    events = [{"at": "1s", "kill": "box", "for": "1s"}]
    assert lines_of(simclock, kind, image, script, events, mounts=mounts, files=["given"]) == [
        *["0 given ../kept/*", "1 given ../kept/new"]
    ]


def test_a_program_beside_the_scenario_runs_in_the_image(simclock, kind):
    (simclock.folder / "load").write_text("#!/bin/sh\ncat /word")
    (simclock.folder / "load").chmod(0o755)
    assert lines_of(simclock, kind, busybox_image(simclock, file("word", "inside")), run="./load") == ["inside"]


@pytest.mark.parametrize(
    "keys, cause",
    [
        ({}, "the image gives no command"),
        ({"run": "python3"}, "unknown program 'python3': it is not in the image"),
        ({"run": "/bashful"}, "needs the interpreter '/bin/bash', which is not in the image"),
        ({"run": "./native"}, "needs the loader '/lib64/ld-linux-x86-64.so.2', which is not in the image"),
        ({"run": "true", "args": "a"}, "`run` is the whole command"),
        ({"run": "true", "user": "postgres"}, "unknown user 'postgres'"),
        ({"run": "true", "mounts": {"data": "native"}}, "is not an absolute path"),
        ({"run": "true", "mounts": {"/proc/a": "native"}}, "/proc is the guest's own"),
        ({"run": "true", "mounts": {"/etc": "native"}}, "the image has a folder at /etc"),
        ({"run": "true", "mounts": {"/bashful/a": "native"}}, "the image has a file where the folder /bashful"),
        ({"run": "true", "mounts": {"/a": "native", "/a/b": "native"}}, "a mount makes /a a file"),
        ({"run": "true", "mounts": {"/a": {"tmpfs": True, "from": "native"}}}, "give only one of"),
        ({"run": "true", "image": None, "workdir": "/a"}, "only for a guest with an `image`"),
    ],
)
def test_what_cannot_work_is_refused(simclock, keys, cause):
    os.symlink("/usr/bin/true", "native")
    guest = {"image": busybox_image(simclock, file("bashful", "#!/bin/bash", 0o755)), **keys}
    scenario = simclock.scenario_file({"duration": "1s", "guests": {"box": guest}})
    assert cause in simclock("check", scenario, status=2).stderr


@pytest.mark.parametrize("libc", ["musl", "glibc"])
def test_a_crash_is_shown_with_the_images_own_libraries(simclock, libc):
    compiler = {"musl": "musl-gcc", "glibc": "gcc"}[libc]
    subprocess.run([compiler, "-g", "-xc", "-", "-o", "crash"], input=c_source("images/give_up.c").encode(), check=True)
    program = simclock.folder / "crash"
    musl = [file(str(program), program, 0o755), file("lib/own", MUSL, 0o755), link("lib/ld-musl-x86_64.so.1", "own")]
    image = make_layout(simclock, musl if libc == "musl" else programs_layer(program), cmd=str(program))
    run = run_box(simclock, "process", image.name, status=1)
    assert re.search(r"#0 give_up at .*\n.*#1 main at .*\n.*#2 .* in (own|libc.so.6)", run.said)
    (crash,) = run.files("box").glob("simclock-crash.*")
    documented = ["gdb", "-iex", "set solib-search-path .", "executable", "core"]
    command = [*documented, "-nx", "-batch", "-ex", "bt", "-ex", "info sharedlibrary"]
    said = subprocess.check_output(command, cwd=crash, text=True, stderr=subprocess.STDOUT)
    # This machine has files at the same paths, which are not the image's.
    libraries = re.findall(r"^0x\w+ +0x\w+ +Yes.* (\S+)$", said, re.MULTILINE)
    assert re.search(r"#0 .*give_up ", said) and libraries
    assert all((crash / library).resolve().parent == crash for library in libraries), said


def test_the_umask_holds_for_what_takes_a_removed_names_place(simclock, kind):
    image = busybox_image(simclock, folder("srv"), file("srv/note"), folder("srv/data"), file("srv/data/old"))
    script = "cd /srv; umask 027; rm -r note data; echo new >note; mkdir data; stat -c %a note data"
    assert lines_of(simclock, kind, image, script, user="root") == ["640", "750"]
