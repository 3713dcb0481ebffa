"""A guest's `disks`: folders and raw devices, each with its own queue, journal and faults."""

import csv
import json
import subprocess

import pytest
from pytest import approx

from support.disk_figures import MB, scenario_of
from support.python_guests import BOTH_KINDS

RAW = {"device": "/dev/sdb", "size": "256MiB"}
DISKS = {"wal": {"at": "/wal", "size": "256MiB"}, "raw": RAW}
TOOLS = """
import errno, fcntl, stat, struct
def outcome(action, *arguments):
    try:
        return action(*arguments)
    except OSError as error:
        return errno.errorcode[error.errno]
def block(fill, size=4096):
    memory = mmap.mmap(-1, size)
    memory.write(fill * size)
    return memory
def save(path, data=b"x"):
    fd = os.open(path, os.O_RDWR | os.O_CREAT)
    os.write(fd, data)
    os.fsync(fd)
    return fd
def is_first_boot():
    return not os.path.exists("booted") and bool(save("booted"))
BLKDISCARD, BLKZEROOUT = 0x1277, 0x127f
"""
KILL = {"at": "2s", "kill": "a", "for": "1s"}


def with_disks(script, kind="process", events=(), disks=DISKS, **settings):
    return {**scenario_of(TOOLS + script, kind=kind, disks=disks, **settings), "events": list(events)}


def reported(run):
    return json.loads(run.stdout("a"))


def change(at, disk, **settings):
    return {"at": at, "guest": "a", "set": {"disks": {disk: settings}}}


RAW_CALLS = """
fd, size = os.open("/dev/sdb", os.O_RDWR | os.O_DIRECT | os.O_EXCL | os.O_TRUNC), 256 * MB
cached, status = os.open("/dev/sdb", os.O_RDWR | os.O_APPEND), os.fstat(fd)
folder = f"/sys/dev/block/{os.major(status.st_rdev)}:{os.minor(status.st_rdev)}"
def ask(request):
    return struct.unpack("q", fcntl.ioctl(fd, request, bytes(8)))[0]
def wipe(request, offset, length):
    return outcome(lambda: fcntl.ioctl(fd, request, struct.pack("QQ", offset, length)) and None)
def allocate(mode, offset, length):
    libc = ctypes.CDLL(None, use_errno=True)
    return libc.fallocate(fd, mode, ctypes.c_long(offset), ctypes.c_long(length)) and errno.errorcode[ctypes.get_errno()]
report(
    stat.S_ISBLK(status.st_mode), status.st_size, status.st_blocks, status.st_dev == os.stat("/dev").st_dev,
    ask(0x80081272), *(ask(request) for request in (0x1260, 0x1268, 0x127b, 0x1278, 0x1279, 0x125e, 0x127e)),
    os.path.basename(os.path.realpath(folder)), os.path.isdir("/sys/class/block/sdb"), "sdb" in os.listdir("/dev"),
    *(open(f"{folder}/{name}").read() for name in ("size", "queue/rotational", "queue/logical_block_size")),
    " sdb " in open("/proc/diskstats").read(), " 262144 sdb" in open("/proc/partitions").read(),
    outcome(os.open, "/dev/sdb", os.O_RDONLY | os.O_EXCL),
    fcntl.flock(fd, fcntl.LOCK_EX), outcome(fcntl.flock, cached, fcntl.LOCK_EX | fcntl.LOCK_NB),
    *(outcome(os.lseek, fd, *where) for where in [(0, os.SEEK_END), (1, os.SEEK_END), (-1, 0), (0, os.SEEK_DATA)]),
    *(outcome(os.pwrite, fd, block(b"a", 8192), at) for at in (0, 8192, 100, size - 4096, size)),
    *(outcome(os.preadv, fd, [block(b"b", 8192)], at) for at in (0, 100, size - 512, size)),
    outcome(os.pwrite, cached, b"cached", 20000), outcome(os.ftruncate, fd, 0), outcome(os.fdatasync, fd),
    wipe(BLKDISCARD, 512, 512), wipe(BLKZEROOUT, 4096, 4096), wipe(BLKDISCARD, 1, 512), wipe(BLKDISCARD, size, 512),
    allocate(3, 8192, 512), allocate(0, 0, 4096), allocate(16, size - 512, 1024), allocate(17, size - 512, 1024),
    [os.pread(cached, 1, at).hex() for at in (0, 512, 1024, 4096, 8192, 8704, 20000, size - 1024, size - 1)],
)
"""


def test_a_raw_device_answers_as_linuxs_does(simclock, vm_kernel):
    disks = {"raw": {**RAW, "like": "hdd"}}
    process, vm = (reported(simclock.run(with_disks(RAW_CALLS, kind, disks=disks))) for kind in ("process", "vm"))
    assert process == vm
    assert process[:5] == [True, 0, 0, True, 256 * MB]
    assert process[-1] == ["61", "00", "61", "00", "00", "61", "63", "61", "00"]


@BOTH_KINDS
def test_a_raw_device_takes_rings_and_cached_writes(simclock, kind):
    job = "--filename=/dev/sdb --rw=randwrite --size=1M --verify=crc32c --invalidate=0 --thread --stonewall"
    engines = "--name=a --ioengine=psync --name=b --ioengine=io_uring --direct=1 --iodepth=8"
    guest = {"kind": kind, "cpu": "free", "run": f"fio --output-format=json {job} {engines}", "disks": DISKS}
    jobs = reported(simclock.run({"duration": "60s", "guests": {"a": guest}}))["jobs"]
    assert [(job["error"], job["read"]["io_bytes"]) for job in jobs] == [(0, MB)] * 2


@BOTH_KINDS
def test_a_raw_device_can_be_mapped(simclock, kind):
    script = """
fd = os.open("/dev/sdb", os.O_RDWR | os.O_DIRECT)
view = mmap.mmap(fd, 8192)
if is_first_boot():
    view[:] = b"x" * 8192
    view.flush(), view.madvise(mmap.MADV_REMOVE, 0, 4096), os.fsync(fd), time.sleep(9)
report(timed(os.preadv, fd, [block(b"?")], 0) > 80e-6, view[0], view[4096])
"""
    assert reported(simclock.run(with_disks(script, kind, [KILL]))) == [True, 0, ord("x")]


@BOTH_KINDS
def test_a_disks_folder_is_a_file_system_of_its_own(simclock, kind):
    script = """
save("own")
size = os.statvfs("/wal")
def fill():
    fd = os.open("/wal/large", os.O_RDWR | os.O_CREAT)
    os.posix_fallocate(fd, 0, 300 * MB)
report(os.path.ismount("/wal"), os.listdir("/wal"), outcome(os.rename, "own", "/wal/own"), outcome(fill),
       200 * MB < size.f_blocks * size.f_frsize <= 256 * MB, bool(save("more")), "/dev/vdb /wal ext4" in open("/proc/mounts").read())
"""
    assert reported(simclock.run(with_disks(script, kind))) == [True, [], "EXDEV", "ENOSPC", True, True, True]


@BOTH_KINDS
def test_a_sync_saves_only_what_is_on_its_disk(simclock, kind):
    script = """
raw = os.open("/dev/sdb", os.O_RDWR)
if is_first_boot():
    save("/wal/synced")
    os.pwrite(raw, b"synced", 0), os.fdatasync(raw)
    os.mkdir("/wal/unsynced"), os.pwrite(raw, b"unsynced", 8192)
    save("later")
    time.sleep(9)
report(os.listdir("/wal"), os.pread(raw, 6, 0).decode(), os.pread(raw, 1, 8192).hex(), os.path.exists("later"))
"""
    assert reported(simclock.run(with_disks(script, kind, [KILL]))) == [["synced"], "synced", "00", True]


@BOTH_KINDS
def test_sync_reaches_every_folders_disk(simclock, kind):
    script = """
if is_first_boot():
    for path in ("own", "/wal/f"):
        os.write(os.open(path, os.O_WRONLY | os.O_CREAT), b"kept")
    os.sync(), time.sleep(9)
report(open("own").read(), open("/wal/f").read())
"""
    assert reported(simclock.run(with_disks(script, kind, [KILL]))) == ["kept", "kept"]


UNFLUSHED = """
raw = os.open("/dev/sdb", os.O_RDWR | os.O_DIRECT)
if is_first_boot():
    os.pwrite(raw, block(b"o", 2 * MB), 0)
    fcntl.ioctl(raw, BLKDISCARD, struct.pack("QQ", MB, MB))
    os.fdatasync(raw)
    os.pwrite(raw, block(b"n", MB), 0), time.sleep(9)
seen = block(b"?", 2 * MB)
os.preadv(raw, [seen], 0)
sectors = [seen[at : at + 512] for at in range(0, 2 * MB, 512)]
report(*(sectors.count(fill * 512) for fill in (b"o", b"n", b"\\0")))
"""


@BOTH_KINDS
def test_a_raw_device_loses_direct_writes_that_no_flush_has_followed(simclock, kind):
    assert reported(simclock.run(with_disks(UNFLUSHED, kind, [KILL]))) == [2048, 0, 2048]


@BOTH_KINDS
def test_a_raw_device_tears_them(simclock, kind):
    old, new, zeros = reported(simclock.run(with_disks(UNFLUSHED, kind, [KILL], {"raw": {**RAW, "crash": "torn"}})))
    assert (old + new, zeros) == (2048, 2048) and new == approx(1024, abs=120)


@BOTH_KINDS
def test_only_the_folders_disk_that_is_torn_keeps_unsynced_sectors(simclock, kind):
    script = """
paths = ("own", "/torn/f", "/whole/f")
if is_first_boot():
    for fd in [save(path, b"o" * MB) for path in paths]:
        os.pwrite(fd, b"n" * MB, 0)
    time.sleep(9)
report(*(open(path).read().count("n") // 512 for path in paths))
"""
    disks = {"torn": {"at": "/torn", "crash": "torn"}, "whole": {"at": "/whole"}}
    assert reported(simclock.run(with_disks(script, kind, [KILL], disks))) == [0, approx(1024, abs=120), 0]


@BOTH_KINDS
@pytest.mark.parametrize("path", ["/dev/sdb", "/wal/f"])
def test_corrupt_flips_bits_of_what_was_written(simclock, kind, path):
    script = f"""
fd = save("{path}", b"x" * 8192)
time.sleep(2)
report(sum((byte ^ ord("x")).bit_count() for byte in os.pread(fd, 8192, 0)))
"""
    run = simclock.run(with_disks(script, kind, [{"at": "1s", "corrupt": "a", "files": path, "bits": 5}]))
    assert reported(run) == [5] and len(run.summary["corrupted"]) > 0


@BOTH_KINDS
def test_an_event_fails_one_disk_for_a_while(simclock, kind):
    script = """
raw = os.open("/dev/sdb", os.O_RDWR | os.O_DIRECT)
def uses():
    return [outcome(os.pwrite, raw, block(b"x"), 0), outcome(os.preadv, raw, [block(b"x")], 0), bool(save("/wal/f"))]
time.sleep(1.5)
during = uses()
time.sleep(1)
report(during, uses())
"""
    run = simclock.run(with_disks(script, kind, [{**change("1s", "raw", errors="100%"), "for": "1s"}]))
    assert reported(run) == [["EIO", "EIO", True], [4096, 4096, True]]
    assert run.summary["missed_events"] == 0


@BOTH_KINDS
def test_a_slowed_disk_holds_up_only_its_own_requests(simclock, kind):
    script = """
times = {}
def read(name):
    fd = os.open(f"/dev/{name}", os.O_RDONLY | os.O_DIRECT)
    os.preadv(fd, [block(b"x", 200 * 1024)], 0)
    times[name] = time.monotonic() - 100
time.sleep(101 - time.monotonic())
threads = [threading.Thread(target=read, args=[name]) for name in ("sdb", "sdc")]
[thread.start() for thread in threads], [thread.join() for thread in threads]
report(times["sdb"], times["sdc"])
"""
    disks = {name: {"device": f"/dev/sd{name}", "bandwidth": "204.8kBps"} for name in "bc"}
    run = simclock.run(with_disks(script, kind, [change("1.5s", "b", bandwidth="20.48kBps")], disks))
    assert reported(run) == approx([6.5, 2], abs=0.05)
    assert run.summary["missed_events"] == 0


@BOTH_KINDS
def test_each_disk_has_rows_of_usage_that_add_up_to_the_guests(simclock, kind):
    script = """
if is_first_boot():
    save("/dev/sdb", b"x" * MB), time.sleep(9)
save("/dev/sdb", b"y" * 2 * MB), save("/wal/f", b"x" * MB), time.sleep(1)
"""
    run = simclock.run(with_disks(script, kind, [KILL]))
    rows = run.trace(format="disks")
    written = {name: sum(row["disk_written_bytes"] for row in rows if row["disk"] == name) for name in ("/", *DISKS)}
    assert written["raw"] == 3 * MB and MB <= written["wal"] < 1.2 * MB and 0 < written["/"] < MB
    assert sum(written.values()) == sum(row["disk_written_bytes"] for row in run.trace(format="usage"))
    run.verify()


@BOTH_KINDS
def test_results_have_a_disk_in_the_working_folder_and_one_that_is_a_volume(simclock, kind):
    disks = {"near": {"at": "/home/guest/near"}, "far": {"at": "/far"}}
    script = 'save("near/f", b"near"), save("/far/f", b"far")'
    run = simclock.run(with_disks(script, kind, disks=disks, mounts={"/far": {"volume": "far"}}))
    left = {str(path.relative_to(run.dir)): path.read_text() for path in run.dir.rglob("f")}
    assert left == {"guests/a/files/near/f": "near", "guests/a/files/simclock-volume.far/f": "far"}


@BOTH_KINDS
@pytest.mark.parametrize("workdir, left", [("/work", {"sub/disk/d/f", "own"}), ("/work/sub/disk", {"d/f"})])
def test_results_of_an_image_have_its_disks(simclock, kind, workdir, left):
    root = simclock.folder / "root"
    root.mkdir()
    source = """
        #include <fcntl.h>
        #include <sys/stat.h>
        int main(void) {
          return mkdir("/work/sub/disk/d", 0755) < 0 || creat("/work/sub/disk/d/f", 0644) < 0 || creat("/work/own", 0644) < 0;
        }
    """
    subprocess.run(["gcc", "-static", "-xc", "-", "-o", root / "make"], input=source, text=True, check=True)
    guest = {
        "kind": kind,
        "image": "root",
        "workdir": workdir,
        "run": "/make",
        "disks": {"d": {"at": "/work/sub/disk"}},
    }
    files = simclock.run({"duration": "9s", "guests": {"a": guest}}).files("a")
    assert {str(path.relative_to(files)) for path in files.rglob("*") if path.is_file()} == left


@BOTH_KINDS
def test_io_pgetevents_waits_with_its_own_mask_of_signals(simclock, kind):
    script = """
import signal
libc, context, event = ctypes.CDLL(None, use_errno=True), ctypes.c_ulong(), ctypes.create_string_buffer(32)
def call(*arguments):
    result = libc.syscall(*(ctypes.c_long(each) if isinstance(each, int) else each for each in arguments))
    return result if result >= 0 else errno.errorcode[ctypes.get_errno()]
def wait(blocked):
    mask = ctypes.c_ulong(blocked)
    return call(333, context, 1, 1, event, struct.pack("qq", 1, 0), struct.pack("QQ", ctypes.addressof(mask), 8))
call(206, 1, ctypes.byref(context))
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.1)
interrupted = wait(0)
page = block(b"x")
address = ctypes.addressof(ctypes.c_char.from_buffer(page))
request = ctypes.create_string_buffer(struct.pack("20xIQQ24x", os.open("/dev/sdb", os.O_RDONLY | os.O_DIRECT), address, 4096))
call(209, context, 1, struct.pack("Q", ctypes.addressof(request)))
signal.setitimer(signal.ITIMER_REAL, 0.1)
report(interrupted, wait(1 << signal.SIGALRM - 1), struct.unpack("16xq8x", event.raw)[0], wait(0))
"""
    run = simclock.run(with_disks(script, kind, disks={"raw": {**RAW, "latency": "500ms"}}))
    assert reported(run) == ["EINTR", 1, 4096, 0]


FAULTS = [
    {"latency": "9ms"},
    {"iops": 10},
    {"bandwidth": "1MBps"},
    {"like": "hdd"},
    {"fsync": "9ms"},
    {"errors": "1%"},
    {"stalls": {"every": "1s", "for": "1ms"}},
]


@BOTH_KINDS
def test_a_fault_that_meets_no_request_is_reported(simclock, kind):
    script = """
raw = os.open("/dev/sdb", os.O_RDWR | os.O_DIRECT)
for step in range(100):
    outcome(os.pwrite, raw, block(b"x"), 0), outcome(os.fsync, raw), time.sleep(0.1)
"""
    events = [
        {**change(f"{second}s", disk, **fault), "for": "500ms"}
        for second, fault in enumerate(FAULTS, 1)
        for disk in ("idle", "raw")
    ]
    mending = change("9s", "idle", latency="1us")
    run = simclock.run(with_disks(script, kind, [*events, mending], {"raw": RAW, "idle": {"device": "/dev/sdc"}}))
    assert run.summary["missed_events"] == len(FAULTS) == len(run.warnings)
    assert all("did nothing: the fault met no request to the disk 'idle' of a" in each for each in run.warnings)
    run.verify()


@BOTH_KINDS
def test_a_slow_flush_is_not_met_by_reads(simclock, kind):
    script = """
raw = os.open("/dev/sdb", os.O_RDONLY | os.O_DIRECT)
time.sleep(2), os.preadv(raw, [block(b"x")], 0)
"""
    run = simclock.run(with_disks(script, kind, [change("1s", "raw", fsync="1s")]))
    assert run.summary["missed_events"] == 1


@BOTH_KINDS
def test_errors_are_met_by_a_direct_write_that_fails(simclock, kind):
    script = """
raw = os.open("/dev/sdb", os.O_WRONLY | os.O_DIRECT)
time.sleep(2), report(outcome(os.write, raw, block(b"x")))
"""
    run = simclock.run(with_disks(script, kind, [change("1s", "raw", errors="100%")]))
    assert (reported(run), run.warnings) == (["EIO"], [])


@pytest.mark.parametrize("megabytes, missed", [(1, 1), (3, 0)])
def test_a_smaller_disk_that_never_fills_is_reported(simclock, megabytes, missed):
    script = f'time.sleep(2), outcome(save, "/wal/f", bytes({megabytes} * MB))'
    run = simclock.run(with_disks(script, events=[change("1s", "wal", size="2MiB")]))
    assert run.summary["missed_events"] == missed == sum("ran out of room" in each for each in run.warnings)


@BOTH_KINDS
def test_the_last_close_of_a_raw_device_waits_for_its_pages_and_drops_them(simclock, kind):
    script = """
first, last = (os.open("/dev/sdb", os.O_RDWR) for _ in range(2))
os.write(first, b"x" * 4 * MB)
closes = [timed(os.close, fd) for fd in (first, last)]
again = os.open("/dev/sdb", os.O_RDWR)
report(*closes, timed(os.read, again, 4 * MB))
os.pwrite(again, b"x" * MB, 0), time.sleep(999)
"""
    disks = {"raw": {**RAW, "size": "4MiB", "bandwidth": "4MiBps"}}
    run = simclock.run({**with_disks(script, kind, disks=disks, expect="running"), "duration": "4s"})
    assert reported(run) == approx([0, 1, 1], abs=0.15)


@BOTH_KINDS
def test_a_process_that_ends_with_a_raw_device_open_waits_for_its_pages(simclock, kind):
    script = """
def live(end):
    if os.fork() == 0:
        os.write(os.open("/dev/sdb", os.O_RDWR), b"x" * 4 * MB), end()
    os.wait()
report(timed(live, lambda: os._exit(0)), timed(live, lambda: os.kill(os.getpid(), 9)))
"""
    run = simclock.run(with_disks(script, kind, disks={"raw": {**RAW, "bandwidth": "4MiBps"}}))
    assert reported(run) == approx([1, 1], abs=0.05)


@BOTH_KINDS
@pytest.mark.parametrize("begins, lasts, takes", [(1, "1.5s", 0.595), (2.05, "1s", 1.09)])
def test_a_flush_under_way_meets_the_start_and_the_end_of_stalls(simclock, kind, begins, lasts, takes):
    script = """
raw = os.open("/dev/sdb", os.O_RDWR)
time.sleep(102 - time.monotonic())
report(timed(os.fsync, raw))
"""
    stalls = {**change(f"{begins}s", "raw", stalls={"every": "10ms", "for": "9.9ms"}), "for": lasts}
    run = simclock.run(with_disks(script, kind, [stalls], {"raw": {**RAW, "fsync": "100ms", "spread": "0%"}}))
    assert reported(run) == approx([takes], abs=0.02)
    assert run.summary["missed_events"] == 0


@BOTH_KINDS
def test_copy_file_range_stays_on_one_disk(simclock, kind):
    script = 'report(*(outcome(os.copy_file_range, save("/wal/f"), save(to), 1, 0, 0) for to in ("own", "/wal/g")))'
    assert reported(simclock.run(with_disks(script, kind))) == ["EXDEV", 1]


@BOTH_KINDS
def test_an_event_does_not_make_a_disk_rotational(simclock, kind):
    script = """
time.sleep(2)
answer = fcntl.ioctl(os.open("/dev/sdb", os.O_RDONLY), 0x127e, bytes(2))
report(answer.hex(), open("/sys/block/sdb/queue/rotational").read())
"""
    assert reported(simclock.run(with_disks(script, kind, [change("1s", "raw", seek="9ms")]))) == ["0000", "0\n"]


def test_one_large_write_does_not_stay_in_a_small_cache(simclock):
    script = 'report(timed(os.pread, save("/wal/f", b"x" * 8 * MB), 8 * MB, 0))'
    [seconds] = reported(
        simclock.run(with_disks(script, disks={"wal": {**DISKS["wal"], "cache": "1MiB", "bandwidth": "8MiBps"}}))
    )
    assert 7 / 8 <= seconds < 1.01


BUSY = """
import hashlib
raw, log = os.open("/dev/sdb", os.O_RDWR | os.O_DIRECT), os.open("/wal/log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
seen = block(b"?", 16 * 4096)
for step in range(120):
    outcome(os.pwrite, raw, block(random.randbytes(1)), random.randrange(16) * 4096)
    outcome(os.write, log, b"x" * 100), outcome(os.preadv, raw, [seen], 0)
    if step % 5 == 0:
        outcome(os.fsync, raw), outcome(os.fsync, log)
    report(time.monotonic(), hashlib.md5(seen).hexdigest(), os.fstat(log).st_size), time.sleep(0.02)
"""


def busy(kind):
    stalls = {"every": "50ms..90ms", "for": "5ms"}
    disks = {"wal": {**DISKS["wal"], "stalls": stalls}, "raw": {**RAW, "like": "hdd", "crash": "torn"}}
    events = [
        {**change("1s", "raw", errors="20%", stalls=stalls), "for": "3s"},
        {"at": "2.2s", "kill": "a", "for": "1s"},
    ]
    return with_disks(BUSY, kind, events, disks)


@BOTH_KINDS
def test_disks_outlast_a_lost_host(simclock, kind):
    scenario = busy(kind)
    scenario["guests"]["b"] = {**scenario["guests"]["a"], "count": 3, "kind": "process"}
    plain = simclock.run(scenario)
    simclock.check_crash_changes_nothing(scenario, plain)


def test_disks_outlast_a_saved_state(simclock):
    plain = simclock.run(busy("process"))
    simclock.run(busy("process"), until="2s", save="state")
    again = simclock.run(busy("process"), **{"from": "state"})
    assert again.digest == plain.digest and again.trace(format="disks")[-20:] == plain.trace(format="disks")[-20:]


def test_runs_of_a_study_that_share_their_past_draw_the_disks_faults_as_they_would_alone(simclock):
    study = simclock.run(busy("process"), vary="fault_seed=1..3", cores=4096)
    digests = [row["digest"] for row in csv.DictReader((study.dir / "runs.csv").open())]
    assert digests == [simclock.run(busy("process"), set=f"fault_seed={seed}").digest for seed in (1, 2, 3)]
    assert len(set(digests)) == 3


DRAWN_WORK = """
raw = [os.open("/dev/sdb", os.O_RDWR | flags) for flags in (0, os.O_DIRECT, os.O_DIRECT | os.O_DSYNC)]
report("found", [os.pread(raw[0], 512, at * 512).decode().strip("\\0")[:8] for at in range(64)])
while True:
    first, count, way = random.randrange(56), random.randint(1, 8), random.randrange(5)
    mark = "" if way == 3 else f"{random.getrandbits(32):08x}"
    if way == 4:
        os.fdatasync(random.choice(raw)), report("flushed")
        continue
    report("writing", first, count, mark)
    if way == 3:
        fcntl.ioctl(raw[1], BLKZEROOUT, struct.pack("QQ", first * 512, count * 512))
    else:
        data = mmap.mmap(-1, count * 512)
        data.write(mark.encode() * 64 * count), os.pwrite(raw[way], data, first * 512)
    if way == 2:
        report("saved", first, count)
    time.sleep(0.002)
"""


@BOTH_KINDS
@pytest.mark.parametrize("crash", ["ext4", "torn"])
def test_drawn_writes_to_a_raw_device_survive_once_they_are_confirmed(simclock, kind, crash):
    kills = [{"at": f"{second}.2s..{second}.4s", "kill": "a", "for": "100ms"} for second in range(6)]
    disks = {"raw": {**RAW, "crash": crash, "fsync": "2ms"}}
    run = simclock.run({**with_disks(DRAWN_WORK, kind, kills, disks, expect="any"), "duration": "6s"})
    allowed, boots = [[""] for _ in range(64)], 0
    for what, *rest in map(json.loads, run.stdout("a").splitlines()):
        if what == "found":
            assert [sector for sector, mark in enumerate(rest[0]) if mark not in allowed[sector]] == []
            allowed, boots = [[mark] for mark in rest[0]], boots + 1
            continue
        for sector in range(rest[0], rest[0] + rest[1]) if rest else range(64):
            allowed[sector] = allowed[sector] + [rest[2]] if what == "writing" else allowed[sector][-1:]
    assert boots == 7


@pytest.mark.parametrize(
    "disks, event, message",
    [
        ({"d": {}}, None, "at, device"),
        ({"d": {"at": "/"}}, None, "the guest's own disk"),
        ({"d": {"at": "/a"}, "e": {"at": "/a/"}}, None, "two disks are at /a"),
        ({"d": RAW, "e": RAW}, None, "two disks are /dev/sdb"),
        ({"d": {"device": "/dev/null"}}, None, "has /dev/null already"),
        ({"d": {"device": "sdb"}}, None, "not a name directly in /dev"),
        ({"d": {**RAW, "size": "5TiB"}}, None, "at most 4TiB"),
        ({"d": {**RAW, "like": "sdd"}}, None, "did you mean"),
        ({"d": {**RAW, "stalls": {"every": "1s", "for": "1s"}}}, None, "at most 99%"),
        ({"d": RAW}, change("1s", "e", iops=1), "unknown disk 'e'"),
        ({"d": RAW}, change("1s", "d", size="1GB"), "a raw device"),
        ({"d": RAW}, change("1s", "d", cache="1GB"), "cannot change during a run"),
    ],
)
def test_bad_disks_are_refused(simclock, disks, event, message):
    scenario = with_disks("", disks=disks, events=[event] if event else [])
    assert message in simclock("check", simclock.scenario_file(scenario), status=2).stderr


@pytest.mark.parametrize(
    "disk, message",
    [
        ({"cache": "8MiB"}, "cannot have a `cache`"),
        ({"writeback": "40s"}, "one `writeback`"),
        ({"size": "2TiB"}, "1TiB"),
    ],
)
def test_what_a_vms_disk_cannot_have_is_refused(simclock, disk, message):
    scenario = with_disks("", "vm", disks={"d": {"at": "/d", **disk}})
    assert message in simclock("check", simclock.scenario_file(scenario), status=2).stderr
