"""A check's command runs only on files that hold every change that its reporters have made."""

import pytest

from support.printing import shell
from support.projects import add_image, both_kinds, project, service
from support.verdicts import checked, finding, findings

pytestmark = pytest.mark.usefixtures("vm_kernel")
LACKS = "inconclusive: sh on c had changed files"
CHECK = {"command": "true"}


def event(seconds, **keys):
    return {"at": f"{round(seconds * 1000)}ms"} | keys


def chore(seconds, script):
    return event(seconds, exec="c", command=["sh", "-c", script], expect="any")


def errors(seconds, length):
    return event(seconds, guest="c", set={"disk": {"errors": "100%"}}, **{"for": f"{length}s"})


def corruption(name):
    return event(2, corrupt="c", files=name)


KILL, REBOOT = event(6, kill="c"), event(1, kill="c", **{"for": "1s"})
SYNCED = "echo fine >history; sync; "
APPENDS = "echo fine >>history; %s sleep 2; sync"
# The client's script, its events, and whether its files lose a change.
FATES = {
    "is cut by a reboot": (APPENDS % "", [REBOOT], True),
    "is synced before a reboot": (APPENDS % "sync history .;", [REBOOT], False),
    "outlasts a crash": (APPENDS % "", [event(1, crash="c", **{"for": "1s"})], False),
    "is on a disk that is emptied": (APPENDS % "sync;", [event(1, kill="c"), event(2, start="c", disk="empty")], True),
    "fails to be synced": (
        SYNCED + "echo stale >>history",
        [errors(1, 1), chore(1.5, "sync -d history"), chore(3, "sync history; sync"), KILL],
        True,
    ),
    "is synced before the disk fails": (SYNCED + "true", [errors(1, 1), chore(1.5, "echo >log; sync"), KILL], False),
    "is replaced by what is lost": (
        SYNCED + "echo bad 1<>history",
        [chore(1, "echo >new; mv new history"), event(2, kill="c")],
        True,
    ),
    "is cut by what is lost": (
        SYNCED + "echo bad >>history",
        [chore(1, "truncate -s 2 history"), event(2, kill="c")],
        True,
    ),
    "is replaced for good": (
        SYNCED + "echo bad 1<>history",
        [chore(1, "echo >new; mv new history; sync"), KILL],
        False,
    ),
    "is followed by another's lost line": (SYNCED + "true", [chore(1, "echo more >>history"), KILL], False),
    "is corrupted": (SYNCED + "true", [corruption("history")], True),
    "lies beside a corrupted file": (SYNCED + "true", [chore(1, "echo data >store; sync"), corruption("store")], False),
}


@both_kinds
@pytest.mark.parametrize("fate", FATES)
def test_a_change_that_no_program_has_replaced_must_be_in_the_results(simclock, kind, fate):
    script, events, is_lost = FATES[fate]
    client = shell(script + "; echo over", kind=kind, done="^over$", disk={"failed_sync": "clean"})
    assert finding(simclock, checked({"c": client}, *events, check=CHECK)).startswith(LACKS if is_lost else "passed")


# What a client does after a `done` line, and whether that is part of its report.
SEQUELS = {
    "logs": ("echo bye >log; sleep 99", False),
    "has another round": ("echo stale >>history; echo over; sleep 99", True),
    "writes at its stop": ("trap 'echo stale >>history; exit 0' TERM; sleep 99 & wait", True),
}


@both_kinds
@pytest.mark.parametrize("sequel", SEQUELS)
def test_a_report_ends_with_the_exit_or_else_the_last_done_line(simclock, kind, sequel):
    script, counts = SEQUELS[sequel]
    client = shell(f"{SYNCED}echo over; {script}", kind=kind, done="^over$", stop="4s" if "stop" in sequel else "8s")
    assert finding(simclock, checked({"c": client}, KILL, check=CHECK)).startswith(LACKS if counts else "passed")


@both_kinds
def test_disk_errors_take_a_change_with_no_kill(simclock, kind):
    """A VM's journal aborts, and a process guest's failed page leaves the cache."""
    client = shell(SYNCED + "echo stale >>history", kind=kind, disk={"failed_sync": "clean"})
    evict = chore(3, "dd if=history iflag=nocache count=0; cat history")
    scenario = checked({"c": client}, errors(1, 1), chore(1.5, "touch log; sync"), evict, check=CHECK)
    assert finding(simclock, scenario, out=simclock.folder / "out").startswith(LACKS)
    assert b"stale" not in (simclock.folder / "out/guests/c/files/history").read_bytes()


@both_kinds
@pytest.mark.parametrize("fault", ["kill", "crash"])
@pytest.mark.parametrize("folder", ["/scratch", "/"])
def test_a_history_in_memory_does_not_outlast_its_container(simclock, kind, fault, folder):
    add_image(simclock, "box")
    client = service("echo fine >>/scratch/history; sleep 2; echo over", tmpfs=["/scratch"], working_dir=folder)
    whole = project({"c": client | {"x-simclock": {"done": "over"}}}, kind)
    settings = checked({}, event(1, **{fault: "c", "for": "1s"}), check=CHECK)
    whole["x-simclock"] = settings | {"guests": whole["x-simclock"]["guests"]}
    assert finding(simclock, whole, images="images").startswith(LACKS if folder == "/scratch" else "passed")


@pytest.mark.parametrize("broken", ["disk", "data"])
def test_a_vms_sound_disk_keeps_a_history_while_another_is_read_by_a_second_boot(simclock, broken):
    history, store = ("/data/history", "store") if broken == "disk" else ("history", "/data/store")
    client = shell(f"sleep 4; echo fine >{history}", kind="vm", disks={"data": {"at": "/data"}})
    client["mounts"] = {"/data": {"volume": "data"}}
    fault = errors(1, 1) | ({} if broken == "disk" else {"set": {"disks": {"data": {"errors": "100%"}}}})
    events = chore(0.5, f"echo 1 >{store}; sync; sleep 1; mv {store} {store}2; sync"), fault
    assert finding(simclock, checked({"c": client}, *events, check=CHECK), out=simclock.folder / "out").startswith(
        "passed"
    )
    assert [each.read_text() for each in (simclock.folder / "out/guests/c/files").rglob("history")] == ["fine\n"]


PRELUDE = "import mmap, os; f = os.open('h', os.O_RDWR | os.O_CREAT); os.write(f, bytes(4096)); os.fsync(f)"
CHANGES = {
    "store": "m = mmap.mmap(f, 4096); m[0] = 1; m.flush(); m[1] = 2",
    "direct": "os.write(os.open('h', os.O_WRONLY | os.O_APPEND | os.O_DIRECT), mmap.mmap(-1, 4096))",
    "copy": "os.copy_file_range(os.open('h', os.O_RDONLY), f, 10)",
    "truncate": "os.ftruncate(f, 5)",
    "chmod": "os.chmod('h', 0o700)",
    "symlink": "os.symlink('stale', 'link')",
    "mkdir": "os.mkdir('stale')",
    "unlink": "os.unlink('h')",
}


@both_kinds
def test_each_kind_of_change_counts_until_it_is_synced(simclock, kind):
    guests = {
        name + ending: {"run": ["/usr/bin/python3", "-BS", "-c", f"{PRELUDE}; {change}; {last}"], "kind": kind}
        for name, change in CHANGES.items()
        for ending, last in (("-lost", ""), ("-synced", "os.sync()"))
    }
    checks = {name: CHECK | {"from": name} for name in guests}
    found = findings(simclock, checked(guests, event(2, kill=list(guests))) | {"checks": checks})
    assert [name for name in guests if found[name].startswith("passed") != name.endswith("synced")] == []


OVERWRITES = {
    "written-back": "os.pwrite(f, b'x' * 65536, 0)",
    "direct": "m = mmap.mmap(-1, 65536); m.write(b'x' * 65536); os.write(os.open('h', os.O_WRONLY | os.O_DIRECT), m)",
}


@both_kinds
def test_a_change_in_the_disks_write_cache_is_not_saved(simclock, kind):
    start = f"{PRELUDE}; os.write(f, bytes(65536)); os.sync()"
    guests = {
        name + ending: {"run": ["/usr/bin/python3", "-BS", "-c", f"{start}; {change}; {last}"]}
        for name, change in OVERWRITES.items()
        for ending, last in (("-lost", ""), ("-synced", "os.sync()"))
    }
    guests["removed-lost"] = guests["direct-lost"]
    guests["beside-synced"] = guests["direct-synced"]
    guests = {name: each | {"kind": kind, "disk": {"crash": "torn"}} for name, each in guests.items()}
    direct = "dd if=/dev/urandom of=store bs=64k count=1 conv=notrunc oflag=direct"
    events = [
        chore(2, "rm h") | {"exec": "removed-lost"},
        chore(2, f"{direct}; sync; {direct}") | {"exec": "beside-synced"},
        *(event(50 if name.startswith("written-back") else 3, kill=name) for name in guests),
    ]
    scenario = checked(guests, *events) | {
        "duration": "51s",
        "checks": {name: CHECK | {"from": name} for name in guests},
    }
    found = findings(simclock, scenario, out=simclock.folder / "out")
    for name in guests:
        is_whole = (simclock.folder / "out/guests" / name / "files/h").read_bytes().startswith(b"x" * 65536)
        assert is_whole == found[name].startswith("passed") == name.endswith("synced"), name


@pytest.mark.parametrize("sync", ["sync history", "touch new; sync ."], ids=["a failed write", "a second boot"])
def test_a_change_that_a_vm_loses_after_the_end_makes_only_its_commands_inconclusive(simclock, sync):
    """The sync's requests are under way at the end, and fail while the VM hands back its files."""
    guests = {name: shell(SYNCED + "sleep 7; echo stale >>history", kind="vm") for name in "cd"}
    fault = event(8, guest="c", set={"disk": {"errors": "100%", "latency": "2s"}})
    scenario = checked(guests, chore(1, f"sleep 7.5; {sync}"), fault)
    scenario["checks"] |= {name: CHECK | {"from": name} for name in guests}
    found = findings(simclock, scenario)
    assert found["c"].startswith("inconclusive: c: its files may lack changes")
    assert found["d"].startswith("passed") and found["safe"].startswith("passed")
