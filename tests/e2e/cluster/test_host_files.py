"""Guests meet one version of their hosts' files, and their own files survive what the host's disk does to them."""

import contextlib
import mmap
import os
import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from support.harness import SIMCLOCK, children_of, live_glob, wait_for
from support.rig import PORT

FOR_EVER = "1000h"
SECOND = 10**9


@pytest.fixture(scope="module", autouse=True)
def kernel():
    subprocess.run([SIMCLOCK, "build-vm-kernel"], check=True, stdout=subprocess.DEVNULL)


def until_saved(run, nanoseconds):
    def is_there():
        return any(line["saved_until_ns"] > nanoseconds for line in run.progress[-1:])

    wait_for(lambda: run.status is not None or is_there(), "records to be saved")


def go_on_for(run, seconds):
    """Past all that guests can have done so far."""
    lines = len(run.progress)
    wait_for(lambda: run.status is not None or len(run.progress) > lines + 1, "progress")
    until_saved(run, run.progress[-1]["virtual_ns"] + seconds * SECOND)


def in_place(file, text=b"wrong"):
    before = file.stat()
    with file.open("r+b") as opened:
        opened.write(text)
    os.utime(file, ns=(before.st_atime_ns, before.st_mtime_ns))


def by_rename(file):
    file.with_name("new").write_text("wrong, and longer\n")
    file.with_name("new").rename(file)


def replace_folder(rig, host, shared, other):
    rig.kill_agent(host)
    rig.start_agent(host, ["unshare", "--mount", "sh", "-c", f'mount --bind {other} {shared} && exec "$@"', "sh"])


def truncated(file):
    os.truncate(file, 0)


READERS = {
    "read": "while sleep 0.1; do cat {file}; done",
    "mapped": """exec /usr/bin/python3 -Su -c '
import mmap, time
file = open("{file}")
view = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
while not time.sleep(0.1): print(view[:5].decode())'""",
}


def readers(script, **keys):
    return {"duration": FOR_EVER, "guests": {"a": {"count": 2, "run": ["sh", "-c", script], **keys}}}


def check_only_sound(run, file):
    """The run may go on or fail, as long as it names the file."""
    assert run.status is None or (run.status == 1 and str(file) in run.summary["reason"]), run.said
    for guest in ("a0", "a1"):
        assert set(run.stdout(guest).split("\n")[:-1]) == {"sound"} and run.stderr(guest) == ""


@pytest.mark.parametrize("change", [in_place, by_rename, truncated])
@pytest.mark.parametrize("reader", READERS)
def test_a_hosts_file_that_changes_in_mid_run_is_seen_in_one_version(simclock, shared, reader, change):
    run = simclock.start(readers(READERS[reader].format(file=shared / "data")), hosts=2, placement="spread")
    until_saved(run, SECOND)
    change(shared / "data")
    go_on_for(run, 2)
    check_only_sound(run, shared / "data")


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_change_that_moves_none_of_the_files_times_is_found(simclock, shared, kind):
    """It is stored through a mapping that is already dirty."""
    (shared / "data").write_bytes(b"sound\n".ljust(8192, b"\0"))
    # Beside its page cache, a VM's kernel keeps the bytes of the last file that it has read, until it reads another.
    forget = "echo 1 >/proc/sys/vm/drop_caches; cat /etc/hostname >/dev/null;" if kind == "vm" else ""
    script = f"while sleep 0.1; do {forget} dd if={shared}/data bs=8k status=none | head -n1; done"
    with (shared / "data").open("r+b") as file, mmap.mmap(file.fileno(), 0) as view:
        view[:5] = b"sound"
        run = simclock.start(readers(script, kind=kind, user="root"), hosts=2, placement="spread")
        until_saved(run, SECOND)
        view[:5] = b"wrong"
    check_only_sound(run.wait(status=1), shared / "data")


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
@pytest.mark.parametrize("reader", READERS)
def test_resume_refuses_a_changed_file_and_goes_on_once_it_is_back(simclock, shared, reader, ending):
    run = simclock.start(readers(READERS[reader].format(file=shared / "data")), hosts=2, placement="spread")
    until_saved(run, SECOND)
    run.process.send_signal(ending)
    run.wait(status=None)
    in_place(shared / "data")
    check_only_sound(simclock.start_resume(run.dir).wait(status=1), shared / "data")
    in_place(shared / "data", b"sound")
    resumed = simclock.start_resume(run.dir)
    go_on_for(resumed, 2)
    assert resumed.status is None, resumed.said
    check_only_sound(resumed, shared / "data")


RELAY = """
import socket, sys, time
line = socket.socket(type=socket.SOCK_DGRAM)
line.bind(("", 9))
while sys.argv[1:] and not time.sleep(0.1):
    [line.sendto(open(sys.argv[1], "rb").read(), (f"a{index}", 9)) for index in range(2)]
while True:
    print(line.recv(100).decode(), end="", flush=True)
"""


def relayed(simclock, file):
    (simclock.folder / "relay.py").write_text(RELAY)
    relay = {"files": ["relay.py"], "run": "/usr/bin/python3 -S relay.py"}
    return {
        "duration": FOR_EVER,
        "guests": {"a": {**relay, "count": 2}, "b": {**relay, "run": f"{relay['run']} {file}"}},
    }


def test_the_file_is_named_even_if_guests_on_other_hosts_repeat_differently(simclock, shared):
    run = simclock.start(relayed(simclock, shared / "data"), hosts=3, placement="spread", checkpoint_every="1h")
    until_saved(run, SECOND)
    run.process.kill()
    run.wait(status=None)
    in_place(shared / "data")
    check_only_sound(simclock.start_resume(run.dir).wait(status=1), shared / "data")


def test_a_refused_resume_leaves_no_trace_on_other_hosts(simclock, shared):
    run = simclock.start(relayed(simclock, shared / "data"), hosts=3, placement="spread")
    until_saved(run, SECOND)
    run.process.send_signal(signal.SIGINT)
    run.wait(status=None)
    in_place(shared / "data")
    check_only_sound(simclock.start_resume(run.dir).wait(status=1), shared / "data")
    in_place(shared / "data", b"sound")
    resumed = simclock.start_resume(run.dir)
    go_on_for(resumed, 2)
    assert resumed.status is None, resumed.said


def test_the_run_goes_on_without_the_one_host_whose_file_changes(make_rig, shared):
    rig = make_rig(3)
    (shared / "data").write_bytes(b"sound\n".ljust(8192, b"\0"))
    other = shutil.copytree(shared, rig.tool.fresh_path("other"))
    replace_folder(rig, 1, shared, other)
    run = rig.start(readers(f"while sleep 0.1; do dd if={shared}/data bs=8k status=none | head -n1; done", count=3))
    until_saved(run, SECOND)
    in_place(other / "data")
    wait_for(lambda: run.status is not None or run.summary["recoveries"], "a recovery")
    go_on_for(run, 2)
    assert run.status is None, run.said
    check_only_sound(run, shared / "data")


def test_resume_refuses_a_changed_program(simclock, shared):
    program = Path(shutil.copy("/bin/echo", shared))
    run = simclock.start(readers(f"while sleep 0.1; do {program} sound; done"), hosts=2, placement="spread")
    until_saved(run, SECOND)
    run.process.send_signal(signal.SIGINT)
    run.wait(status=None)
    shutil.copy("/bin/true", program)
    check_only_sound(simclock.start_resume(run.dir).wait(status=1), program)


# What is done to a spare's files, and what the recovery then says.
OTHER_VERSIONS = {
    "program": ("cp /bin/true echo", "host2: its {}/echo differs"),
    "no program": ("rm echo", "{}/echo is not the version"),
    "mode": ("chmod -x echo", "{}/echo is not the version"),
    "data": ("echo wrong >data", "{}/data is not the version"),
    "link": ("ln -sf echo link", "{}/link is not the version"),
    "listing": ("touch more", "{} is not the version"),
    "readable": ("shred --exact closed", "{}/closed is not the version"),
}


@pytest.mark.parametrize(
    "version, is_resumed", [*((each, False) for each in OTHER_VERSIONS), ("program", True), ("no program", True)]
)
def test_a_host_with_another_version_of_a_file_gets_no_guests_but_keeps_copies(make_rig, shared, version, is_resumed):
    change, cause = OTHER_VERSIONS[version]
    rig = make_rig(3)
    shutil.copy("/bin/echo", shared)
    (shared / "link").symlink_to("data")
    shutil.copy(rig.key, shared / "closed")  # Guests may not read the key, even if the agent is root.
    other = shutil.copytree(shared, rig.tool.fresh_path("other"), symlinks=True)
    subprocess.run(change, shell=True, cwd=other, check=True)
    replace_folder(rig, 2, shared, other)
    *hosts, spare = [f"{rig.address(host)}:{PORT}" for host in rig.hosts]
    cluster = rig.tool.scenario_file({"key_file": str(rig.key), "hosts": hosts, "spares": [spare]})
    scenario = {
        **readers(
            f"while sleep 0.1; do {shared}/echo sound; cat {shared}/link {shared}/closed; ls {shared}; done",
            count=3,
            expect="running",
        ),
        "duration": "3s",
    }
    with rig.tool.held_at(2):
        run = rig.start(scenario, cluster=cluster, checkpoint_every="1h")
        until_saved(run, SECOND)
        if is_resumed:
            run.process.kill()
            run.wait(status=None)
        rig.kill_agent(1)
    run = (rig.resume(run.dir, cluster=cluster) if is_resumed else run).wait()
    assert run.digest == rig.tool.run(scenario).digest and run.summary["copies"] == 2
    assert cause.format(shared) in str(run.summary["recoveries"])
    assert (run.hosts[2]["state"], run.hosts[2]["guests"]) == ("member", 0)


def until(run, condition, what):
    wait_for(lambda: run.status is not None or condition(), what)
    assert run.status is None, run.said


def test_a_file_that_is_gone_from_every_host_ends_the_run_without_a_wait(make_rig, shared):
    rig = make_rig(3)
    with rig.tool.held_at(1) as gate:
        run = rig.start(readers(READERS["read"].format(file=shared / "data"), count=3), host_timeout="1h")
        until_saved(run, SECOND - 1)
        (shared / "data").unlink()
        gate.move_to(2 * SECOND)
        os.kill(rig.workers(0)[0], signal.SIGKILL)
        assert f"{shared}/data" in run.wait(status=1).summary["reason"]
    assert [host["state"] for host in run.hosts] == ["member"] * 3
    assert "internal error" not in run.said + str(run.summary["recoveries"])


@pytest.mark.parametrize("need", ["a crash", "a file", "room"])
def test_a_host_whose_file_is_back_gets_guests_if_it_is_needed(make_rig, shared, need):
    rig = make_rig(2)
    folders = [shutil.copytree(shared, rig.tool.fresh_path("own")) for _ in rig.hosts]
    for host in rig.hosts:
        replace_folder(rig, host, shared, folders[host])
    grow = "sleep 3; head -c 60M /dev/urandom >big"
    scenario = readers(f"({grow}) & while sleep 0.1; do cat {shared}/data; done", expect="running", cpu="free")
    scenario["duration"] = "4s"

    def at(seconds):
        gate.move_to(seconds * SECOND)
        until(run, lambda: any(line["saved_until_ns"] == seconds * SECOND for line in run.progress), "the gate")

    with rig.tool.held_at(1) as gate:
        run = rig.start(scenario, checkpoint_every="1h", host_timeout="1h")
        at(1)
        in_place(folders[0] / "data")
        os.kill(rig.workers(0)[0], signal.SIGKILL)
        at(2)
        assert run.hosts[0]["guests"] == 0
        in_place(folders[0] / "data", b"sound")
        if need == "a crash":
            rig.kill_agent(1)
        elif need == "a file":
            in_place(folders[1] / "data")
            os.kill(rig.workers(1)[0], signal.SIGKILL)
        else:
            rig.resize_disk(1, "100m")
    assert run.wait().hosts[0]["guests"] > 0
    assert run.digest == rig.tool.run(scenario).digest


def test_a_program_behind_a_link_that_changes_before_it_starts_is_not_run_as_changed(simclock, shared):
    program = Path(shutil.copy("/bin/echo", shared))
    (shared / "link").symlink_to(program)
    processes = [
        {"command": ["sh", "-c", "while sleep 0.1; do :; done"], "expect": "running"},
        {"command": f"{shared}/link sound", "start": "2s"},
    ]
    with simclock.held_at(1):
        run = simclock.start({"duration": "3s", "guests": {"a": {"run": processes}}}, hosts=2)
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in run.progress), "the clock to start")
        Path(shutil.copy("/bin/true", shared)).rename(program)
    run.wait(status=None)
    assert run.stdout("a") == "sound\n" or (run.status == 1 and str(shared) in run.summary["reason"]), run.said


LIBRARY = "const char* word(void) { return WORD; }"
USES_LIBRARY = "#include <stdio.h>\nconst char* word(void); int main(void) { return puts(word()) < 0; }"
# The command, and what is done to the way there. Only the program's word differs between the folders old and new.
TURNS = {
    "link behind a link": ("outer", "ln -sfn new/program inner"),
    "link to a folder": ("current/program", "ln -sfn new current"),
    "link to a library": ("old/user", "ln -sfn ../new/library old/libword.so"),
    "link to an interpreter": ("script", "ln -sfn new/program inner"),
    "link to a copy with other data": ("current/reader", "ln -sfn new current"),
    "folder becomes a link": ("old/program", "mv old aside; ln -s new old"),
    "program becomes a link": ("old/program", "ln -sf ../new/program old/program"),
    "link becomes a program": ("inner", "rm inner; cp new/program inner"),
    "link is removed": ("outer", "rm inner"),
}


def start_late(simclock, shared, kind, command, change):
    """Makes the change after the run has begun, and before the command starts."""
    for folder, word in ("old", "sound"), ("new", "wrong"):
        place = shared / folder
        place.mkdir()
        gcc = ["gcc", f'-DWORD="{word}"', "-xc", "-", "-o"]
        subprocess.run([*gcc, "program"], input=USES_LIBRARY + LIBRARY, text=True, cwd=place, check=True)
        subprocess.run([*gcc, "library", "-shared", "-fPIC"], input=LIBRARY, text=True, cwd=place, check=True)
        (place / "libword.so").symlink_to("library")
        linked = ["user", "-L.", "-lword", f"-Wl,-rpath,{place}"]
        subprocess.run([*gcc, *linked], input=USES_LIBRARY, text=True, cwd=place, check=True)
        (place / "data").write_text(word + "\n")
        (place / "reader").write_text('#!/bin/sh\nread -r word <"${0%/*}/data"; echo $word\n')
    (shared / "script").write_text(f"#!{shared}/inner\n")
    links = "ln -s old current; ln -s old/program inner; ln -s inner outer; chmod +x script */reader"
    subprocess.run(["sh", "-ec", links], cwd=shared, check=True)
    processes = [
        {"command": ["sh", "-c", "while sleep 0.1; do :; done"], "expect": "running"},
        {"command": f"{shared}/{command}", "start": "2s"},
    ]
    with simclock.held_at(1):
        run = simclock.start({"duration": "3s", "guests": {"a": {"kind": kind, "run": processes}}}, hosts=2)
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in run.progress), "the clock to start")
        subprocess.run(["sh", "-ec", change], cwd=shared, check=True)
    return run.wait(status=None)


@pytest.mark.parametrize("kind, turn", [*(("process", turn) for turn in TURNS), ("vm", "link to a folder")])
def test_a_way_that_is_turned_before_its_program_starts_fails_the_run(simclock, shared, kind, turn):
    run = start_late(simclock, shared, kind, *TURNS[turn])
    assert run.status == 1 and not run.summary["ended"] and str(shared) in run.summary["reason"], run.said
    assert run.stdout("a") == ""


def test_a_shadow_hosts_second_program_is_held_like_its_first(simclock, shared):
    program = Path(shutil.copy("/bin/echo", shared))
    processes = [
        {"path": "/bin/sh", "args": ["-c", "while sleep 0.1; do :; done"], "expected_final_state": "running"},
        {"path": str(program), "args": "sound", "start_time": "2s"},
    ]
    scenario = {
        "general": {"stop_time": "3s"},
        "network": {"graph": {"type": "1_gbit_switch"}},
        "hosts": {"a": {"network_node_id": 0, "processes": processes}},
    }
    with simclock.held_at(1):
        run = simclock.start(scenario, hosts=2)
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in run.progress), "the clock to start")
        Path(shutil.copy("/bin/true", shared)).rename(program)
    assert str(program) in run.wait(1).summary["reason"]


def test_a_program_that_is_installed_again_before_it_starts_is_no_fault(simclock, shared):
    change = "cp -a old again; rm -r old inner outer; mv again old; ln -s old/program inner; ln -s inner outer"
    run = start_late(simclock, shared, "process", "outer", change)
    assert (run.status, run.stdout("a"), run.summary["recoveries"]) == (0, "sound\n", []), run.said


def test_a_run_goes_on_once_the_way_to_its_program_is_put_back(simclock, shared):
    run = start_late(simclock, shared, "process", *TURNS["link to a folder"])
    assert simclock("resume", run.dir, status=None).returncode != 0
    subprocess.run(["ln", "-sfn", "old", "current"], cwd=shared, check=True)
    simclock("resume", run.dir)
    assert run.stdout("a") == "sound\n"


def test_a_way_that_is_turned_to_a_copy_of_its_program_is_not_taken_by_resume(simclock, shared):
    run = start_late(simclock, shared, "process", *TURNS["link to a copy with other data"])
    assert run.status == 1
    for words in [], ["--as-new-run"], []:
        simclock("resume", run.dir, *words, status=1)
        assert run.stdout("a") != "wrong\n" and str(shared / "current") in run.summary["reason"]
    subprocess.run(["ln", "-sfn", "old", "current"], cwd=shared, check=True)
    simclock("resume", run.dir)
    assert run.stdout("a") == "sound\n"


def test_a_run_goes_on_although_its_hosts_notes_of_the_ways_are_damaged(simclock, shared):
    run = start_late(simclock, shared, "process", *TURNS["link to a folder"])
    subprocess.run(["ln", "-sfn", "old", "current"], cwd=shared, check=True)
    first, *others = run.dir.glob("agents/*/runs/*/ways")
    first.write_bytes(first.read_bytes()[:-1])
    for file in others:
        file.unlink()
    simclock("resume", run.dir)
    assert run.stdout("a") == "sound\n"


@pytest.mark.parametrize("mended", [0, 1])
def test_a_run_goes_on_once_its_hosts_ways_to_a_program_are_made_alike(make_rig, shared, mended):
    rig = make_rig(2)
    for name in "one", "two":
        shutil.copy("/bin/echo", shared / name)
    other = shutil.copytree(shared, rig.tool.fresh_path("other"))
    links = [shared / "echo", other / "echo"]
    for link, name in zip(links, ("one", "two")):
        link.symlink_to(name)
    replace_folder(rig, 1, shared, other)
    guests = {"a": {"count": 2, "run": [str(links[0]), "sound"]}}
    run = rig.start({"duration": "1s", "guests": guests}).wait(status=1)
    assert f"{links[0]} differs between host" in run.summary["reason"]
    links[mended].unlink()
    links[mended].symlink_to(links[1 - mended].readlink())
    rig.resume(run.dir).wait()
    assert run.stdout("a0") == run.stdout("a1") == "sound\n"


def test_every_host_goes_on_once_the_modes_on_the_way_to_a_program_are_made_alike(make_rig, shared):
    rig = make_rig(2)
    (shared / "bin").mkdir()
    shutil.copy("/bin/echo", shared / "bin")
    other = shutil.copytree(shared, rig.tool.fresh_path("other"))
    folders = [shared / "bin", other / "bin"]
    for folder, mode in zip(folders, (0o700, 0o775)):
        folder.chmod(mode)
    replace_folder(rig, 1, shared, other)
    guests = {"a": {"count": 2, "run": [str(shared / "bin/echo"), "sound"]}}
    run = rig.start({"duration": "1s", "guests": guests}).wait(status=1)
    assert f"{folders[0]} differs between host" in run.summary["reason"]
    for folder in folders:
        folder.chmod(0o755)
    rig.resume(run.dir).wait()
    assert run.stdout("a0") == run.stdout("a1") == "sound\n"
    assert not any(str(folders[0]) in recovery["cause"] for recovery in run.summary["recoveries"])


def failed_for_links_that_differ(make_rig, shared):
    """Returns the rig, the run and each host's link. `three` is a copy that neither leads to."""
    rig = make_rig(2)
    for name in "one", "two", "three":
        shutil.copy("/bin/echo", shared / name)
    (shared / "agreed").symlink_to("one")
    other = shutil.copytree(shared, rig.tool.fresh_path("other"), symlinks=True)
    (shared / "echo").symlink_to("one")
    (other / "echo").symlink_to("two")
    replace_folder(rig, 1, shared, other)
    guests = {
        "a": {
            "count": 2,
            "run": [{"command": f"{shared}/echo sound"}, {"command": f"{shared}/agreed late", "start": "2s"}],
        }
    }
    run = rig.start({"duration": "3s", "guests": guests}, placement="spread").wait(status=1)
    assert f"{shared}/echo differs between host" in run.summary["reason"]
    return rig, run, [shared / "echo", other / "echo"]


def turn(link, target):
    link.unlink()
    link.symlink_to(target)


@pytest.mark.parametrize("target", ["one", "two", "three"])
@pytest.mark.parametrize("as_new_run", [False, True])
def test_a_host_gets_guests_once_its_link_to_a_program_is_made_like_the_others(make_rig, shared, target, as_new_run):
    rig, run, links = failed_for_links_that_differ(make_rig, shared)
    for link in links:
        turn(link, target)
    rig.resume(run.dir, as_new_run=as_new_run or None).wait()
    assert run.stdout("a0") == run.stdout("a1") == "sound\nlate\n"
    assert not any(str(shared) in recovery["cause"] for recovery in run.summary["recoveries"])


def test_a_link_that_the_hosts_agreed_on_is_held_although_another_differed(make_rig, shared):
    rig, run, links = failed_for_links_that_differ(make_rig, shared)
    for link in links:
        turn(link, "one")
        turn(link.with_name("agreed"), "three")
    assert str(shared) in rig.resume(run.dir).wait(status=1).summary["reason"]
    assert "late" not in run.stdout("a0") + run.stdout("a1")


# What differs on the second host, and what the guests do.
DIFFERENCES = {
    "contents": ("echo wrong >data", "cat data", "data"),
    "missing": ("rm data", "test -e data; echo $?", "data"),
    "listing": ("touch more", "ls", "more"),
    "listing or look-up": (
        "touch more",
        "if [ $(hostname) = a0 ]; then echo *; else test -e more; echo $?; fi",
        "more",
    ),
    "link": ("ln -sf else link", "readlink link", "link"),
    "mode": ("chmod +x data", "test -x data; echo $?", "data"),
    "size": ("echo >>data", "stat -c %s data", "data"),
}


@pytest.mark.parametrize(
    "kind, difference", [*(("process", each) for each in DIFFERENCES), ("vm", "contents"), ("vm", "listing")]
)
def test_hosts_whose_files_differ_fail_the_run_and_name_the_file(make_rig, shared, kind, difference):
    change, script, name = DIFFERENCES[difference]
    (shared / "link").symlink_to("data")
    rig = make_rig(2)
    other = shutil.copytree(shared, rig.tool.fresh_path("other"), symlinks=True)
    subprocess.run(change, shell=True, cwd=other, check=True)
    replace_folder(rig, 1, shared, other)
    run = rig.start({**readers(f"cd {shared}; {script}", kind=kind), "duration": "1s"}).wait(status=1)
    assert f"{shared / name} differs between host" in run.summary["reason"]
    assert run.stdout("a0") == run.stdout("a1") == ""


@pytest.mark.parametrize("change", [in_place, lambda file: file.chmod(0o755)], ids=["written", "chmod"])
@pytest.mark.parametrize("reader", READERS)
def test_a_changed_file_of_the_scenario_reaches_no_guest(simclock, reader, change):
    (simclock.folder / "data").write_text("sound\n")
    script = READERS[reader].format(file="data").replace("cat data", "test -x /scenario/data || cat data")
    run = simclock.start(readers(script, files=["data"]), hosts=3, placement="spread")
    until_saved(run, SECOND)
    change(next(run.dir.glob("agents/host1/runs/*/scratch/*/bundle/data")))
    go_on_for(run, 2)
    assert run.status is None, run.said
    check_only_sound(run, "data")


# Each writes a file of its own, waits, and then uses it in one way.
VIEW = (
    '/usr/bin/python3 -Sc \'import mmap; f = open("own", "r+"); print(hash(tuple(mmap.mmap(f.fileno(), 0, %d)[:])))\''
)
USES = {
    "read": "md5sum own; rm own",
    "appended": "echo more >>own",
    "private mapping": VIEW % mmap.MAP_PRIVATE + "; rm own",
    "shared mapping": VIEW % mmap.MAP_SHARED + "; rm own",
    "executed": "./own done; rm own",
    "left": "true",
}


def owners(use, naps=600, **keys):
    """The ballast fills the pack that `own` is the first in, which then goes to the disk."""
    script = f"cp /bin/echo own; head -c 5M /dev/urandom >/tmp/ballast; sync; for i in $(seq {naps}); do sleep 0.01; done; {use}"
    return {"duration": "60s", "guests": {"a": {"count": 2, "run": ["sh", "-c", script], **keys}}}


def spoil_live_file(run, change):
    def find():
        files = live_glob(run.dir, "agents/host1/runs/*/scratch/*/work/blocks-*/*")
        return next((file for file in files if is_whole(file)), None)

    def is_whole(file):
        return file.read_bytes().endswith(b"blocks 1")

    change(wait_for(find, "a guest's live file"))


def check_recovers(run, plain):
    run.wait()
    assert run.digest == plain.digest and run.everything_guests_left() == plain.everything_guests_left()
    # A guest that reads the block finds it, or else the saving of the files that it leaves.
    cause = run.summary["recoveries"][0]["cause"]
    assert "this host's disk has changed" in cause or cause.endswith("is cut short or damaged")


@pytest.mark.parametrize("use, change", [*((use, in_place) for use in USES), ("left", truncated)])
def test_a_guests_file_that_the_host_spoils_is_made_again(simclock, use, change):
    with simclock.held_at(3):
        run = simclock.start(owners(USES[use]), hosts=3, placement="spread", checkpoint_every="1h")
        until_saved(run, 0)
        spoil_live_file(run, change)
    check_recovers(run, simclock.run(owners(USES[use])))


def test_a_hosts_workers_share_one_copy_of_a_mapped_file(simclock):
    run = simclock.start(readers("while sleep 1; do :; done", count=4), hosts=2, cores=2, placement="spread")
    until_saved(run, SECOND)
    notes = list(run.dir.glob("agents/host0/runs/*/scratch/*/work/mapped-*"))
    assert notes and not any(note.is_symlink() for note in notes)
    workers = children_of(run.hosts[0]["pid"])
    inodes = {}
    for worker in workers:
        for descriptor in Path(f"/proc/{worker}/fd").iterdir():
            with contextlib.suppress(OSError):
                if "memfd:mapped-" in (name := os.readlink(descriptor)):
                    inodes.setdefault(name, set()).add(descriptor.stat().st_ino)
    assert inodes and all(len(each) == 1 for each in inodes.values())


def test_a_spoilt_file_enters_no_checkpoint(simclock):
    """Its guests go on changing its end, and never read its start. The only checkpoint is the saved state."""
    scenario = owners("while sleep 0.1; do echo >>own; done", naps=0)
    with simclock.held_at(3):
        run = simclock.start(scenario, hosts=3, placement="spread", checkpoint_every="1h", until="4s", save="warm")
        spoil_live_file(run, in_place)
    assert "was damaged as it was written" in run.wait().summary["recoveries"][0]["cause"]


@pytest.mark.parametrize("change", ["overwritten", "truncated"])
def test_a_vms_disk_that_the_host_spoils_is_made_again(simclock, change):
    def spoil_all(pack):
        until_saved(run, 0)
        pack.write_bytes(bytes(pack.stat().st_size if change == "overwritten" else 0))

    scenario = owners("echo 3 >/proc/sys/vm/drop_caches; md5sum own /tmp/ballast", naps=100, kind="vm", user="root")
    with simclock.held_at(0.5):
        # A VM that is moved takes its blocks along. On one core of one host, no move has anything to gain.
        one_place = {"cores": 1, "set": "guests.a.host=1"}
        run = simclock.start(scenario, hosts=3, placement="spread", checkpoint_every="1h", **one_place)
        spoil_live_file(run, spoil_all)
    check_recovers(run, simclock.run(scenario))


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_guest_that_fills_its_hosts_disk_is_named_before_it_is_full(simclock, kind):
    hog = {"kind": kind, "start": "1s", "run": "dd if=/dev/urandom of=big bs=1M oflag=dsync"}
    scenario = {"duration": FOR_EVER, "guests": {"calm": {"run": "sh -c 'seq 9999 >small; sleep 1000h'"}, "hog": hog}}
    script = 'mkdir disk && mount -t tmpfs -o size=200m none disk && "$@"; "$1" verify disk/out; echo $?'
    wrapper = ["unshare", "--user", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
    words = ["run", simclock.scenario_file(scenario), "--out", "disk/out", "--cores", "1", "--checkpoint-every", "1h"]
    said = simclock.spawn(words, wrapper, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).communicate()[0]
    assert "guest hog is filling its host's disk" in said and "disk.size" in said
    assert "No space left" not in said and said.splitlines()[-1] == "0"


def test_a_guests_host_process_that_is_killed_is_named_and_recovered_from(simclock):
    scenario = {"duration": "3s", "guests": {"a": {"run": ["sh", "-c", "sleep 2; echo sound"]}}}
    with simclock.held_at(1):
        run = simclock.start(scenario, cores=1, checkpoint_every="1h")
        wait_for(lambda: any(line["virtual_ns"] >= 0.9e9 for line in run.progress), "the gate")
        (agent,) = children_of(run.process.pid)
        (worker,) = children_of(agent)
        for child in children_of(worker):
            os.kill(child, signal.SIGKILL)
    (recovery,) = run.wait().summary["recoveries"]
    assert "killed from outside" in recovery["cause"] and "internal error" not in run.said + recovery["cause"]
    assert run.stdout("a") == "sound\n"
