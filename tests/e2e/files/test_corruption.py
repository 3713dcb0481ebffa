"""A `corrupt` event flips just the bits that it lists, takes no time, and is missed unless a program reads one."""

import pytest

from support.python_guests import BOTH_KINDS, python

pytestmark = pytest.mark.usefixtures("vm_kernel")

# Each use has a file or a raw disk of its own, with one flipped bit in its only page of data.
USES = """
import sys
AT, PAGE = 8 * 4096, 4096
aligned, sink = mmap.mmap(-1, PAGE), os.open("sink", os.O_WRONLY | os.O_CREAT)
def read(file): os.pread(file.fd, PAGE, AT)
def write(file): os.pwrite(file.fd, bytes(PAGE), AT)
def view(file): return mmap.mmap(file.fd, 2 * AT)
def populated(file): return mmap.mmap(file.fd, 2 * AT, mmap.MAP_SHARED | mmap.MAP_POPULATE)
def direct(file): return os.open(file.path, os.O_RDWR | os.O_DIRECT)
uses = {
    "read": read,
    "direct": lambda file: os.preadv(direct(file), [aligned], AT),
    "sent": lambda file: os.sendfile(sink, file.fd, AT, PAGE),
    "mapped": lambda file: view(file)[AT],
    "mapped-before": lambda file: file.early[AT],
    "written-from-a-mapping": lambda file: os.write(sink, memoryview(file.early)[AT : AT + PAGE]),
    "populated-and-used": lambda file: populated(file)[AT],
    "populated": populated,
    "untouched": lambda file: None,
    "read-beside": lambda file: (os.pread(file.fd, AT, 0), os.pread(file.fd, AT, AT + PAGE)),
    "mapped-beside": lambda file: (view(file)[AT - 1], view(file)[AT + PAGE]),
    "overwritten": lambda file: (write(file), read(file)),
    "overwritten-directly": lambda file: (os.pwritev(direct(file), [aligned], AT), read(file)),
    "punched": lambda file: (libc.fallocate(file.fd, 3, ctypes.c_long(AT), ctypes.c_long(PAGE)), read(file)),
    "truncated": lambda file: (os.ftruncate(file.fd, 0), os.ftruncate(file.fd, 2 * AT), read(file)),
}
class File:
    def __init__(self, use, path):
        self.use, self.path, self.fd = uses[use], path, os.open(path, os.O_RDWR | os.O_CREAT)
        if not path.startswith("/dev"):
            os.ftruncate(self.fd, 2 * AT)
        os.pwrite(self.fd, b"x" * PAGE, AT)
        os.fsync(self.fd)
        self.early = view(self)
        self.early[AT]
files = [File(*word.split("=")) for word in sys.argv[1:]]
time.sleep(3)
for file in files:
    file.use(file)
"""
MEETINGS = ["read", "direct", "sent", "mapped", "mapped-before", "written-from-a-mapping", "populated-and-used"]
MISSES = ["untouched", "read-beside", "mapped-beside", "overwritten", "overwritten-directly", "punched", "populated"]


def run_of(simclock, kind, command, events, **keys):
    guest = {"kind": kind, "cpu": "free", "run": command, **keys}
    return simclock.run({"duration": "30s", "guests": {"a": guest}, "events": events})


def unread_at(at):
    return f"the `corrupt` event at {at:g} s did nothing: no program of a read any of the flipped bits"


@BOTH_KINDS
@pytest.mark.parametrize("is_raw", [False, True], ids=["files", "raw"])
def test_damage_is_missed_unless_a_program_reads_it(simclock, kind, is_raw):
    misses = MISSES if is_raw else [*MISSES, "truncated"]
    paths = {use: f"/dev/sd{chr(ord('b') + place)}" if is_raw else use for place, use in enumerate(MEETINGS + misses)}
    disks = {use: {"device": path, "size": "16MiB"} for use, path in paths.items() if is_raw}
    times = {use: 1 + place / 16 for place, use in enumerate(paths)}
    events = [{"at": f"{times[use]}s", "corrupt": "a", "files": path} for use, path in paths.items()]
    command = python(USES) + [f"{use}={path}" for use, path in paths.items()]
    run = run_of(simclock, kind, command, events, disks=disks)
    assert len(run.summary["corrupted"]) == len(paths)
    assert (run.warnings, run.summary["missed_events"]) == ([unread_at(times[use]) for use in misses], len(misses))


@BOTH_KINDS
@pytest.mark.parametrize("at", ["1s", "2.5s"], ids=["running", "off"])
def test_damage_is_met_in_a_later_boot(simclock, kind, at):
    script = "if [ -e one ]; then mv one moved; cat moved >/dev/null; else echo 1 | tee one two; sync; sleep 9; fi"
    events = [{"at": at, "corrupt": "a", "files": name} for name in ("one", "two")]
    run = run_of(simclock, kind, ["sh", "-c", script], [*events, {"at": "2s", "kill": "a", "for": "1s"}])
    assert run.warnings == [unread_at(float(at[:-1]))]


@BOTH_KINDS
def test_a_direct_transfer_that_fails_neither_reads_nor_replaces_damage(simclock, kind):
    script = """
page, names = mmap.mmap(-1, 4096), ["read", "/dev/sdb", "written", "/dev/sdc"]
files = [os.open(name, os.O_RDWR | os.O_CREAT | os.O_DIRECT) for name in names]
page.write(b"x" * 4096)
for file in files:
    os.write(file, page), os.fsync(file)
time.sleep(3)
for file, transfer in zip(files, [os.preadv] * 2 + [os.pwritev] * 2):
    try:
        transfer(file, [page], 0)
    except OSError:
        print("failed")
time.sleep(2)
for file in files[2:]:
    os.preadv(file, [page], 0)
"""
    disks = {name: {"device": f"/dev/sd{name}", "size": "16MiB"} for name in "bc"}
    paths = {1: "read", 1.25: "/dev/sdb", 1.5: "written", 1.75: "/dev/sdc"}
    events = [{"at": f"{at}s", "corrupt": "a", "files": path} for at, path in paths.items()]
    errors = {"disk": {"errors": "100%"}, "disks": {name: {"errors": "100%"} for name in disks}}
    events.append({"at": "2.5s", "guest": "a", "set": errors, "for": "2s"})
    run = run_of(simclock, kind, python(script), events, disks=disks)
    assert (run.stdout("a").split(), run.warnings) == (["failed"] * 4, [unread_at(1), unread_at(1.25)])


def flips_of(run):
    return sorted((flip["offset"], flip["bit"]) for flip in run.summary["corrupted"])


@BOTH_KINDS
def test_a_file_with_several_names_has_each_bit_flipped_once(simclock, kind):
    script = "head -c 4 /dev/zero >log; ln log hard; ln -s log soft; sleep 2; od -An -tx1 log"
    events = [{"at": "1s", "corrupt": "a", "files": "*", "bits": 100}]
    run = run_of(simclock, kind, ["sh", "-c", script], events)
    assert (len(flips_of(run)), run.stdout("a").split()) == (32, ["ff"] * 4)


@BOTH_KINDS
def test_flips_in_a_reserved_file_strike_only_what_was_written_and_outlast_a_kill(simclock, kind):
    script = """
if os.path.exists("log"):
    found = open("log", "rb").read()
    print([(at, bit) for at, byte in enumerate(found) if byte for bit in range(8) if byte >> bit & 1])
else:
    log = os.open("log", os.O_RDWR | os.O_CREAT)
    os.posix_fallocate(log, 0, 1 << 18)
    os.pwrite(log, bytes(8192), 4096)
    os.fsync(log)
    os.pread(log, 1 << 18, 0)
    os.pwrite(log, bytes(4096), 1 << 17)
    time.sleep(2)
    os.fsync(log)
    time.sleep(9)
"""
    events = [{"at": "1s", "corrupt": "a", "files": "log", "bits": 60}, {"at": "3s", "kill": "a", "for": "1s"}]
    run = run_of(simclock, kind, python(script), events)
    assert {offset // 4096 for offset, _ in flips_of(run)} == {1, 2, 32}
    assert run.stdout("a").strip() == str(flips_of(run))


@BOTH_KINDS
@pytest.mark.parametrize("is_syncing", [False, True], ids=["idle", "syncing"])
def test_corrupting_a_large_mounted_file_stops_no_program(simclock, kind, is_syncing):
    (simclock.folder / "db").mkdir()
    (simclock.folder / "db/table").write_bytes(b"row " * (8 << 20))
    script = f"""
began = time.monotonic()
if {is_syncing} and os.fork() == 0:
    time.sleep(0.5)
    uncached_file()
    os._exit(0)
last, longest = began, 0
while last < began + 9:
    time.sleep(0.01)
    last, longest = time.monotonic(), max(longest, time.monotonic() - last)
print(longest, open("/db/table", "rb").read().count(b"row "))
"""
    events = [{"at": "1s", "corrupt": "a", "files": "/db/table"}]
    # A writer of so much would be throttled in so little memory.
    keys = {"mounts": {"/db": "db"}, "disk": {"like": "cloud", "fsync": "2s"}, "memory": "128MiB"}
    run = run_of(simclock, kind, python(script), events, **keys)
    longest, rows = run.stdout("a").split()
    assert float(longest) < 0.013 and int(rows) == (8 << 20) - 1
    assert is_syncing or run.summary["corrupted"][0]["at_ns"] < 1.001e9
