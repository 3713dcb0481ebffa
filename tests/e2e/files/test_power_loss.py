"""What a `kill` leaves of a guest's files: all that a sync confirmed, and nothing else."""

import json
import shutil
import textwrap

import pytest

from support.harness import PROGRAMS, bytes_in, live_glob, live_packs, wait_for

PRELUDE = """
import ctypes, glob, os, random, time, zlib
MB = 1 << 20
def synced(name, data=b""):
    fd = os.open(name, os.O_RDWR | os.O_CREAT)
    os.write(fd, data)
    os.fsync(fd)
    return fd
def used():
    disk = os.statvfs(".")
    return (disk.f_blocks - disk.f_bfree) * disk.f_frsize / MB
"""


def after_a_kill(simclock, before, after, events=(), **settings):
    """What the second script prints, if the power goes at 4 s, once the first has ended."""
    scripts = [textwrap.dedent(before) + "\nprint('ready', flush=True)\ntime.sleep(99)", textwrap.dedent(after)]
    script = f"{PRELUDE}\nexec({scripts!r}[os.path.exists('/tmp/booted') or not synced('/tmp/booted')])"
    guest = {"run": ["python3", "-c", script], "cpu": "free", **settings}
    events = [*events, {"at": "4s", "kill": "a", "for": "1s"}]
    ready, *lines = simclock.run({"duration": "20s", "guests": {"a": guest}, "events": events}).stdout("a").splitlines()
    assert ready == "ready"
    return lines


def what_is_saved(log):
    """Gives each file's pages, the label, and how many syncs a change overlapped."""
    confirmed = {words[1] for words in log if words[0] == "synced"}
    present = {"written": [], "mapped": [0] * 24}
    saved = {name: list(pages) for name, pages in present.items()}
    label = saved_label = overlapped = 0
    sizes, open_syncs = [], set()
    # As on ext4, only a sync of new pages or of a file with a new size commits the journal.
    new_pages, changed, uncommitted = set(), set(), set()
    ended_label = ended_sizes = 0

    def resize(pages, size):
        pages[:] = (pages + [0] * size)[:size]

    for kind, version, *rest in log:
        overlapped += kind == "write" and bool(open_syncs - {version})
        if kind == "write":
            name, page = rest
            resize(present[name], max(len(present[name]), page + 1))
            if present[name][page] == 0:
                new_pages.add((name, page))
            present[name][page] = version
        elif kind == "truncate" and rest[1] != len(present["written"]):
            resize(present["written"], rest[1])
            sizes.append(rest[1])
            changed.add("written")
            new_pages -= {("written", page) for page in range(rest[1], 24)}
        elif kind == "label":
            label = version
        elif kind == "synced":
            open_syncs.remove(version)
        elif kind == "sync":
            names, first, end = rest
            placed = new_pages & {(name, page) for name in names for page in range(first, end)}
            new_pages -= placed
            changed |= {name for name, _ in placed}
            if len(names) > 1 or names[0] in changed:
                ended_label, ended_sizes = label, len(sizes)
                uncommitted |= changed
                changed.clear()
            if version not in confirmed:
                continue
            open_syncs.add(version)
            if len(names) > 1 or names[0] in uncommitted:
                saved_label = ended_label
                for _ in range(ended_sizes):
                    resize(saved["written"], sizes.pop(0))
                ended_sizes = 0
                uncommitted.clear()
            for name in names:
                last = min(end, len(present[name]))
                resize(saved[name], max(len(saved[name]), last))
                saved[name][first:last] = present[name][first:last]
    return saved, saved_label, overlapped


def test_syncs_that_overlap_changes_save_what_they_began_with(simclock):
    shutil.copy(PROGRAMS / "overlapping_syncs.py", simclock.folder)
    disk = {"fsync": "15ms", "bandwidth": "5MBps"}
    guests = {"g": {"count": 24, "run": "./overlapping_syncs.py {{index}}", "cpu": "free", "disk": disk}}
    run = simclock.run({"duration": "5s", "guests": guests, "events": [{"at": "1s", "kill": "g", "for": "1s"}]})
    for index in range(24):
        *log, (_, pages, label, pages_used) = map(json.loads, run.stdout(f"g{index}").splitlines())
        saved, saved_label, overlapped = what_is_saved(log)
        assert overlapped > 50
        assert (pages, label) == (saved, saved_label), index
        of_files, of_folder = sum(version != 0 for versions in saved.values() for version in versions), 1
        assert pages_used == of_files + of_folder, index


def test_attributes_and_times_go_back_with_the_data(simclock):
    before = """
        fd = synced("object", b"old")
        os.setxattr(fd, "user.version", b"1")
        os.setxattr(fd, "user.owner", b"a")
        synced("stamps", str([os.stat(name).st_mtime_ns for name in ("object", "/var/tmp")]).encode())
        time.sleep(1)
        os.pwrite(fd, b"new", 0)
        os.setxattr(fd, "user.version", b"2")
        os.setxattr(fd, "user.new", b"")
        os.removexattr(fd, "user.owner")
        os.mkdir("/var/tmp/folder")
    """
    after = """
        print(open("object").read(), {key: os.getxattr("object", key) for key in os.listxattr("object")})
        print(open("stamps").read() == str([os.stat(name).st_mtime_ns for name in ("object", "/var/tmp")]))
    """
    assert after_a_kill(simclock, before, after) == ["old {'user.owner': b'a', 'user.version': b'1'}", "True"]


def test_room_is_as_it_was_synced(simclock):
    before = """
        def fallocate(fd, mode, offset, length):
            assert ctypes.CDLL(None).fallocate(fd, mode, ctypes.c_long(offset), ctypes.c_long(length)) == 0
        log, sparse, zeros = synced("log"), synced("sparse"), synced("zeros", bytes(4 * MB))
        os.write(log, b"x" * MB)
        fallocate(log, 1, 0, 10 * MB)
        fallocate(zeros, 3, 0, MB)
        os.ftruncate(sparse, 64 * MB)
        synced("other")
        os.write(log, b"y" * 20 * MB)
        os.write(sparse, b"z" * 20 * MB)
        fallocate(sparse, 0, 0, 40 * MB)
        os.ftruncate(zeros, 0)
    """
    after = """
        for name in ("log", "sparse", "zeros"):
            size, before = os.stat(name).st_size // MB, used()
            os.unlink(name)
            print(name, size, before - used())
    """
    assert after_a_kill(simclock, before, after) == ["log 0 10.0", "sparse 64 0.0", "zeros 4 3.0"]


@pytest.mark.parametrize(
    "disk, outage, left",
    [({}, "3500ms", "old"), ({}, "1500ms", "new"), ({"bandwidth": "1MBps"}, "1ms", "old")],
    ids=["dead", "back in time", "too slow"],
)
def test_writeback_needs_the_disk(simclock, disk, outage, left):
    before = """
        fd = synced("file", b"old")
        time.sleep(1.2)
        os.pwrite(fd, b"new".ljust(4 * MB), 0)
    """
    events = [{"at": "1100ms", "guest": "a", "set": {"disk": {"errors": "100%"}}, "for": outage}]
    assert after_a_kill(simclock, before, "print(open('file').read(3))", events, disk={"writeback": "1s", **disk}) == [
        left
    ]


@pytest.mark.parametrize(
    "churn",
    ["fresh > new$i; rm new$i", "fresh >> old$i; rm old$i", "fresh > same", "fresh > new; mv new same"],
)
def test_the_host_keeps_no_bytes_that_a_kill_could_not_bring_back(simclock, churn):
    script = f"""
        fresh() {{ head -c 1M /dev/urandom; }}; fresh > seed; touch $(seq -f old%g 40); sync
        for i in $(seq 40); do {churn}; done; echo done; sleep 99
    """
    guest = {"run": ["sh", "-ec", script], "cpu": "free", "expect": "any"}
    with simclock.held_at(20):
        scenario = {"duration": "100s", "guests": {"a": guest}, "events": [{"at": "90s", "kill": "a"}]}
        run = simclock.start(scenario, checkpoint_every="100ms")
        wait_for(lambda: any(line["checkpoint_ns"] > 10**10 for line in run.progress), "the guest to be done")
        # A checkpoint has put all its blocks on the disk, where a pack of 4 MiB may be mostly dead.
        wait_for(lambda: 1 << 20 <= bytes_in(live_packs(run.dir)) < 9 << 20, "the dead blocks to go")
    assert run.wait().stdout("a") == "done\n"


@pytest.mark.parametrize("seed", range(4))
def test_a_tree_that_is_shuffled_after_a_sync_comes_back_whole(simclock, seed):
    describe = """
        def describe():
            found = [used()]
            for path in sorted(glob.glob("/tmp/tree/**", recursive=True)):
                status = os.stat(path)
                data = zlib.crc32(open(path, "rb").read()) if os.path.isfile(path) else os.chdir(path) or os.getcwd()
                found.append((path, *status[:7], status.st_mtime_ns, status.st_ctime_ns, data))
            return found
    """
    before = f"""
        chance = random.Random({seed})
        def shuffle():
            for _ in range(3000):
                one, other = ("/".join(chance.choices("abcd", k=chance.randint(1, 3))) for _ in range(2))
                try:
                    chance.choice([
                        lambda: os.mkdir(one), lambda: os.rmdir(one), lambda: os.rename(one, other),
                        lambda: os.link(one, other), lambda: os.unlink(one), lambda: os.truncate(one, chance.randrange(9000)),
                        lambda: open(one, chance.choice(["ab", "wb"])).write(chance.randbytes(chance.randrange(9000))),
                    ])()
                except OSError:
                    pass
        os.mkdir("/tmp/tree")
        os.chdir("/tmp/tree")
        shuffle()
        os.sync()
        synced_tree = describe()
        os.chdir("/tmp/tree")
        shuffle()
        assert len(synced_tree) > 5 and describe() != synced_tree
        os.write(2, repr(synced_tree).encode())
    """
    [left] = after_a_kill(simclock, describe + before, describe + "\n        print(describe())")
    assert left == live_glob(simclock.folder, "results*/guests/a/stderr")[0].read_text()


@pytest.mark.parametrize(
    "at_first, event, left",
    [
        ({}, {"at": "2s", "set": {"disk": {"writeback": "3s"}}}, "new"),
        ({}, {"at": "2s", "set": {"disk": {"writeback": "5s"}}}, "old"),
        ({"writeback": "30s"}, {"at": "2s", "set": {"disk": {"writeback": "1s"}}}, "new"),
        ({"writeback": "3s"}, {"at": "2s", "set": {"disk": {"writeback": "30s"}}}, "old"),
        ({}, {"at": "0s", "set": {"disk": {"writeback": "3s"}}, "for": "2s"}, "old"),
    ],
    ids=["begun", "begun too late", "shortened", "lengthened", "ended"],
)
def test_a_change_of_writeback_holds_for_earlier_writes(simclock, at_first, event, left):
    before = "os.pwrite(synced('file', b'old'), b'new', 0)"
    events = [{"guest": "a", **event}]
    assert after_a_kill(simclock, before, "print(open('file').read())", events, disk=at_first) == [left]


def test_dev_and_run_come_back_as_they_were_at_the_start(simclock):
    look = "ls -lAd /dev /run; ls -lAR /dev /run"
    change = (
        "echo kept >/dev/file; mkdir /dev/folder; mkfifo /dev/pts/fifo; rm /dev/zero; echo x >/dev/zero;"
        "chmod 600 /dev/null; chmod 700 /dev/shm /dev/mqueue /run; mv /dev/pts /dev/other; sync"
    )
    script = f"{look}; script -qec tty /dev/null; echo end; {change}; sleep 2"
    guests = {"a": {"run": ["sh", "-ec", script], "user": "root"}}
    run = simclock.run({"duration": "5s", "guests": guests, "events": [{"at": "1s", "kill": "a", "for": "1s"}]})
    first, second, _ = run.stdout("a").split("end\n")
    assert first == second


@pytest.mark.parametrize(
    "at_first, events",
    [({"writeback": "3s"}, []), ({}, [{"at": "3500ms", "guest": "a", "set": {"disk": {"writeback": "3s"}}}])],
    ids=["throughout", "begun late"],
)
@pytest.mark.parametrize(
    "steps, left",
    [
        ("time.sleep(2); change()", "old"),
        ("time.sleep(0.5); change(); time.sleep(2); synced('other')", "new"),
        ("other = synced('other'); os.write(other, b'x'); time.sleep(2); change(); os.fsync(other)", "old"),
        ("os.write(synced('other'), b'x'); time.sleep(2); change()", "new"),
        ("os.mkdir('folder'); time.sleep(2); change()", "new"),
        ("os.mkdir('folder'); time.sleep(1.5); synced('other'); change()", "old"),
        ("os.write(os.open('log', os.O_WRONLY | os.O_CREAT | os.O_DSYNC), b'x'); time.sleep(2); change()", "old"),
        ("change(); time.sleep(2); os.pwrite(os.open('file', os.O_WRONLY | os.O_DSYNC), b'x', 4096)", "new"),
    ],
    ids=[
        "all synced",
        "itself old",
        "older synced",
        "older unsynced",
        "older name",
        "older name synced",
        "O_DSYNC",
        "O_DSYNC beside",
    ],
)
def test_writeback_counts_from_the_oldest_change_that_is_still_unsynced(simclock, at_first, events, steps, left):
    before = f"fd = synced('file', b'old'); change = lambda: os.pwrite(fd, b'new', 0); {steps}"
    assert after_a_kill(simclock, before, "print(open('file').read(3))", events, disk=at_first) == [left]


@pytest.mark.parametrize(
    "steps, events",
    [
        (
            "os.ftruncate(fd, 4096); os.fsync(fd); os.pwrite(fd, b'x', 8192); time.sleep(2); change();"
            "os.pwrite(os.open('file', os.O_WRONLY | os.O_DSYNC), b'x', 8192)",
            [],
        ),
        ("view = mmap.mmap(fd, 0); time.sleep(2); view[:3] = b'new'", []),
        (
            "time.sleep(0.5); os.write(fd, b'x'); threading.Timer(1.5, change).start(); os.fsync(fd)",
            [{"at": "400ms", "guest": "a", "set": {"disk": {"fsync": "2s"}}, "for": "2s"}],
        ),
        (
            "view = mmap.mmap(fd, 0); view[:1] = b'o'; view.flush(); synced('other'); time.sleep(2); view[:3] = b'new'",
            [],
        ),
        ("os.pwrite(fd, b'o', 0); view = mmap.mmap(fd, 0); view.flush(); synced('other'); time.sleep(2); change()", []),
        ("view = mmap.mmap(os.open('given', os.O_RDWR), 0); time.sleep(2); change()", []),
        (
            "time.sleep(0.5); threading.Timer(1.5, lambda: (os.mkdir('folder'), change())).start(); synced('other')",
            [{"at": "400ms", "guest": "a", "set": {"disk": {"fsync": "2s", "spread": 0}}, "for": "2s"}],
        ),
        ("os.ftruncate(fd, MB); synced('other'); time.sleep(2); change()", []),
        ("os.pwrite(fd, b'x', 8192); os.ftruncate(fd, 4096); synced('other'); time.sleep(2); change()", []),
    ],
    ids=[
        "partly synced",
        "mapped",
        "during a sync",
        "store synced",
        "write synced by msync",
        "given file mapped",
        "name during a sync",
        "size synced",
        "cut off",
    ],
)
def test_writeback_saves_no_change_early(simclock, steps, events):
    start = "import mmap, threading; fd = synced('file', b'old'); change = lambda: os.pwrite(fd, b'new', 0)"
    after = "print(open('file').read(3))"
    (simclock.folder / "given").write_bytes(b"given")
    settings = {"disk": {"writeback": "3s"}, "files": ["given"]}
    assert after_a_kill(simclock, f"{start}; {steps}", after, events, **settings) == ["old"]


@pytest.mark.parametrize(
    "steps",
    [
        "change(); view = mmap.mmap(fd, 0)",
        "view = mmap.mmap(fd, 0); view[:1] = b'o'; sync = threading.Thread(target=view.flush); sync.start();"
        "time.sleep(0.00005); view[:3] = b'new'",
        "os.ftruncate(fd, 0); os.pwrite(fd, b'new', 0); os.pwrite(fd, bytes(4096), 4096); os.fsync(os.open('.', 0));"
        "ctypes.CDLL(None).fallocate(fd, 3, ctypes.c_long(4096), ctypes.c_long(4096)); synced('other')",
    ],
    ids=["mapped later", "store during a sync", "hole"],
)
def test_writeback_saves_these_in_time(simclock, steps):
    start = "import mmap, threading; fd = synced('file', b'old'); change = lambda: os.pwrite(fd, b'new', 0)"
    after = "print(open('file').read(3))"
    assert after_a_kill(simclock, f"{start}; {steps}", after, disk={"writeback": "3s"}) == ["new"]


def what_writeback_leaves(log, delay, until):
    """The version of each page, if writeback's syncs that begin before `until` count; and how many there were."""
    changes, unsynced, syncs, writebacks = [], set(), {}, 0
    saved = {"written": [0] * 3, "mapped": [0] * 3}

    # Of these syncs only fsync commits the journal, as far as the transaction with its file's last change.
    changed_until, ended, committed = {}, 0, 0

    def save(count, commit, names=saved, first=0, end=3):
        nonlocal committed
        committed = max(committed, commit)
        for index, (_, version, name, page) in enumerate(changes[:count]):
            if (name is None and index < commit) or (name in names and first <= page < end):
                unsynced.discard(index)
                if name is not None:
                    saved[name][page] = max(saved[name][page], version)

    for now, kind, *words in [*log, [until, "end"]]:
        if unsynced and changes[min(unsynced)][0] + delay < min(now, until):
            save(len(changes), ended := len(changes))
            writebacks += 1
        if kind == "change":
            unsynced |= {len(changes), len(changes) + 1}
            changes += [(now, *words), (now, words[0], None, None)]  # The second is of the file's times.
            changed_until[words[1]] = len(changes)
        elif kind == "sync":
            version, [name], first, end = words
            needed = changed_until.get(name, 0) if end - first == 3 else 0
            ended = len(changes) if needed > ended else ended
            syncs[version] = (len(changes), ended if needed > committed else 0, [name], first, end)
        elif kind == "synced":
            save(*syncs[words[0]])
    return saved, writebacks


def test_writeback_agrees_with_a_model(simclock):
    shutil.copy(PROGRAMS / "ageing_changes.py", simclock.folder)
    # Steps and flushes take whole milliseconds, so none falls at the same time as the end of the delay.
    disk = {"writeback": "100500us", "fsync": "15ms", "spread": 0, "latency": "1us"}
    guests = {"g": {"count": 12, "run": "./ageing_changes.py {{index}}", "cpu": "free", "disk": disk, "expect": "any"}}
    events = [{"at": f"{second}s", "kill": "g", "for": "100ms"} for second in range(1, 9)]
    run = simclock.run({"duration": "8500ms", "guests": guests, "events": events})
    writebacks = 0
    for index in range(12):
        lines = list(map(json.loads, run.stdout(f"g{index}").splitlines()))
        boots = [at for at, line in enumerate(lines) if line[1] == "boot"]
        assert len(boots) == 9
        for boot, next_boot in zip(boots, boots[1:]):
            killed = int(lines[boot][0]) + 1
            # A sync takes between one flush and two.
            models = [what_writeback_leaves(lines[boot:next_boot], 0.1005, killed - lag) for lag in (0.015, 0.031)]
            assert lines[next_boot][2] in [saved for saved, _ in models], (index, boot)
            writebacks += models[0][1]
    assert writebacks > 200


@pytest.mark.parametrize("cpu", ["free", "modelled"])
def test_random_uses_of_a_mapped_file_repeat_and_hide_no_data_in_holes(simclock, cpu):
    shutil.copy(PROGRAMS / "mapped_shuffle.py", simclock.folder)
    guest = {"count": 2, "run": "./mapped_shuffle.py {{index}}", "cpu": cpu, "disk": {"writeback": "300ms"}}
    events = [
        {"at": "300ms", "guest": "g", "set": {"disk": {"errors": "30%"}}, "for": "500ms"},
        {"at": "1s", "kill": "g", "for": "100ms"},
        {"at": "1500ms", "kill": "g", "for": "100ms"},
        {"at": "2s", "guest": "g", "set": {"disk": {"errors": "30%"}}, "for": "500ms"},
    ]
    scenario = {"duration": "20s", "guests": {"g": guest}, "events": events}
    plain = simclock.start(scenario)
    simclock.check_crash_changes_nothing(scenario, plain, after=0.4)
    assert not any(plain.stderr(f"g{index}") for index in range(2))


def test_names_that_come_and_go_with_no_sync_take_no_lasting_memory(simclock):
    churn = """
        import os, sys, time
        if os.path.exists("kept"): sys.exit(print(*os.listdir()))
        os.mkdir("kept"); os.sync(); os.rename("kept", "0")
        for number in range(int(sys.argv[1])):
            os.rename(str(number), str(number + 1))
            os.mkdir(f"folder{number}"); open(f"folder{number}/file", "w").write("x")
            os.unlink(f"folder{number}/file"); os.rmdir(f"folder{number}")
        time.sleep(99)
    """
    guests = {f"g{n}": {"run": ["python3", "-c", textwrap.dedent(churn), str(n)], "cpu": "free"} for n in (500, 10000)}
    events = [{"at": "9s", "kill": list(guests), "for": "1s"}]
    run = simclock.run({"duration": "20s", "guests": guests, "events": events})
    assert [run.stdout(name) for name in guests] == ["kept\n"] * 2
    few, many = (guest["kernel_bytes"] for guest in json.loads((run.dir / "usage.json").read_text())["guests"])
    assert many < few + (1 << 20)
