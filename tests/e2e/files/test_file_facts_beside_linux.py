"""What a process guest is told about its files, where Linux says otherwise."""

import os

import pytest

from support.images import busybox_image, file, folder, hard_link
from support.open_bugs import beside_linux, check_natively, open_bug, output_of
from support.python_guests import BOTH_KINDS, answer_to, python

pytestmark = pytest.mark.usefixtures("vm_kernel")


@BOTH_KINDS
def test_a_call_gets_no_bytes_from_a_mapped_page_that_the_disk_fails_to_read(simclock, kind):
    script = """
mapped = mmap.mmap(uncached_file(), 4096, prot=mmap.PROT_READ)
time.sleep(2)
try:
    print(os.write(os.pipe()[1], mapped))
except OSError as error:
    print(errno.errorcode[error.errno])
"""
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"errors": "100%"}}}]
    assert answer_to(simclock, kind, script, events=events) == "EFAULT"


CALLS_ON_A_BAD_PAGE = {
    "libc.write(os.open('copy', os.O_WRONLY | os.O_CREAT), address, 8192)": "4096",
    "libc.pread(zeros, address, 8192, None)": "4096",
    "libc.pread(zeros, second, 100, None)": "EFAULT",
    "libc.send(pair[0].fileno(), second, 100, 0)": "EFAULT",
    "libc.access(second, 0)": "EFAULT",
    "libc.madvise(second, 4096, POPULATE_READ)": "EFAULT",
    "libc.madvise(second, 4096, POPULATE_WRITE)": "EFAULT",
    "libc.mlock(address, 4096)": "0",
}


@pytest.mark.parametrize(
    "kind, call, answer",
    [(kind, *case) for kind in ("vm", "process") for case in CALLS_ON_A_BAD_PAGE.items()]
    + [("process", "libc.mlock(second, 4096)", "ENOMEM")],  # A VM's Linux never returns from it.
)
@pytest.mark.parametrize("sharing", ["MAP_SHARED", "MAP_PRIVATE"])
def test_a_call_stops_at_the_mapped_page_that_the_disk_fails_to_read(simclock, kind, call, answer, sharing):
    script = f"""
import socket
libc, pair, zeros = ctypes.CDLL(None, use_errno=True), socket.socketpair(), os.memfd_create("zeros")
os.ftruncate(zeros, 8192)
mapped = mmap.mmap(uncached_file(2), 8192, mmap.{sharing})
mapped.madvise(mmap.MADV_RANDOM)
mapped[0] = 1
address = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapped)))
second = ctypes.c_void_p(address.value + 4096)
time.sleep(2)
result = {call}
print(result if result >= 0 else errno.errorcode[ctypes.get_errno()], flush=True)
os._exit(0)
"""
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"errors": "100%"}}}]
    assert answer_to(simclock, kind, script, events=events) == answer


@BOTH_KINDS
@pytest.mark.parametrize("file", ["-1", "uncached_file()"], ids=["untouched memory", "uncached file"])
def test_mincore_knows_a_page_that_is_not_resident(simclock, kind, file):
    script = f"""
mapped, resident = mmap.mmap({file}, 4096), ctypes.c_ubyte()
assert libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(mapped)), 4096, ctypes.byref(resident)) == 0
print(resident.value & 1)
"""
    assert answer_to(simclock, kind, script) == "0"


@BOTH_KINDS
def test_mincore_follows_the_cache(simclock, kind):
    script = """
file = uncached_file(4)
mapped, resident = mmap.mmap(file, 0), (ctypes.c_ubyte * 4)()
mapped.madvise(mmap.MADV_RANDOM)
os.posix_fadvise(file, 0, 0, os.POSIX_FADV_RANDOM)
address = ctypes.addressof(ctypes.c_char.from_buffer(mapped))
for use in (
    lambda: mapped[4096],
    lambda: os.pread(file, 1, 8192),
    lambda: libc.mlock(ctypes.c_void_p(address), 1),
    lambda: mapped.madvise(POPULATE_READ),
):
    use()
    assert libc.mincore(ctypes.c_void_p(address), 4 * 4096, resident) == 0
    print(*resident, sep="", end=" ")
"""
    assert answer_to(simclock, kind, script) == "0100 0110 1110 1111"


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_the_hosts_hard_links_in_one_folder_are_one_file(simclock, shared, kind):
    (shared / "backup").mkdir()
    (shared / "other").write_text("sound\n")
    for name in "link", "third":
        os.link(shared / "data", shared / name)
    os.link(shared / "other", shared / "twin")
    script = f"""
os.chdir("{shared}")
print(os.path.samefile("data", "link"), os.path.samefile("data", "twin"), os.stat("link").st_nlink)
print(len({{entry.inode() for entry in os.scandir()}}), all(entry.inode() == entry.stat().st_ino for entry in os.scandir()))
os.unlink("data"), print("new", file=open("link", "a"), flush=True)
print(open("third").read(), open("twin").read(), os.stat("third").st_nlink)
"""
    guest = {"kind": kind, "cpu": "free", "user": "root", "run": python(script)}
    said = output_of(simclock, guest)
    # A backup elsewhere, which only some hosts may have, changes nothing.
    os.link(shared / "data", shared / "backup/data")
    assert output_of(simclock, guest) == said
    os.unlink(shared / "backup/data")
    check_natively(python(script), said)


@pytest.mark.parametrize("kind", ["process", "vm"])
@open_bug("only a file's own folder is searched for its other names")
def test_the_hosts_hard_links_are_one_file(simclock, shared, kind):
    (shared / "below").mkdir()
    os.link(shared / "data", shared / "below/link")
    script = f"print(os.path.samefile('{shared}/data', '{shared}/below/link'), os.stat('{shared}/data').st_nlink)"
    check_natively(python(script), "True 2")
    assert answer_to(simclock, kind, script) == "True 2"


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_scenarios_file_keeps_its_permission_bits(simclock, kind):
    modes = {"key": 0o600, "large": 0o640, "twin": 0o444, "dir/tool": 0o510, "dir": 0o750}
    (simclock.folder / "dir").mkdir()
    for name, mode in modes.items():
        if name != "dir":
            (simclock.folder / name).write_bytes(b"x" * (1 << 20 if name in ("large", "twin") else 1))
        (simclock.folder / name).chmod(mode)
    guest = {"kind": kind, "run": ["stat", "-c", "%a", *modes], "files": ["key", "large", "twin", "dir"]}
    run = simclock.run({"duration": "5s", "guests": {"a": guest}}, hosts=2)
    assert run.stdout("a").split() == [f"{mode:o}" for mode in modes.values()]
    assert {name: (run.files("a") / name).stat().st_mode & 0o777 for name in modes} == modes


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_a_hosts_file_keeps_its_permission_bits(simclock, shared, kind):
    (shared / "data").chmod(0o640)
    assert output_of(simclock, {"kind": kind, "run": f"stat -c %a {shared}/data"}) == "640"


def test_proc_counts_the_bytes_that_a_process_writes(simclock):
    script = """
written = lambda: int(dict(line.split(":") for line in open("/proc/self/io"))["wchar"])
before = written()
uncached_file()
print(written() - before)
"""
    assert answer_to(simclock, "process", script) == "4096"


@pytest.mark.parametrize(
    "work, counts",
    [
        ("os.pwrite(file, b'ab', 8192)", {"wchar": 2, "syscw": 1, "write_bytes": 4096}),
        ("os.pread(file, 9, 0)", {"rchar": 9, "syscr": 1, "read_bytes": 8192}),
        ("mmap.mmap(file, 0)[0] = 1", {"read_bytes": 8192, "write_bytes": 4096}),
        (
            "os.pwrite(file, b'a', 8192); os.ftruncate(file, 0)",
            {"wchar": 1, "syscw": 1, "write_bytes": 4096, "cancelled_write_bytes": 4096},
        ),
        (
            "os.sendfile(os.pipe()[1], file, 0, 8192)",
            {"rchar": 8192, "wchar": 8192, "syscr": 1, "syscw": 1, "read_bytes": 8192},
        ),
        ("os.fork() or os._exit(os.write(os.pipe()[1], b'abc')); os.wait()", {"wchar": 3, "syscw": 1}),
    ],
    ids=["write", "read", "store", "truncate", "sendfile", "child"],
)
def test_proc_counts_reads_and_writes(simclock, work, counts):
    script = f"""
file = uncached_file(2)
def look():
    text = os.read(os.open("/proc/self/io", os.O_RDONLY), 999).decode()
    return len(text), dict(line.split(": ") for line in text.splitlines())
size, before = look()
{work}
looking = {{"rchar": size, "syscr": 1}}
added = {{name: int(count) - int(before[name]) - looking.get(name, 0) for name, count in look()[1].items()}}
print({{name: count for name, count in added.items() if count}})
"""
    assert answer_to(simclock, "process", script) == str(counts)


@BOTH_KINDS
def test_inotify_names_the_link_that_was_written_through(simclock, kind):
    script = """
file = uncached_file()
os.link("data", "link")
os.stat("link")
events = watch(IN_MODIFY)
os.write(file, b"x")
print(os.read(events, 32)[16:].rstrip(bytes(1)).decode())
"""
    assert answer_to(simclock, kind, script) == "data"


@BOTH_KINDS
def test_a_file_that_is_still_mapped_is_not_reported_closed(simclock, kind):
    script = """
file, events = uncached_file(), watch(IN_CLOSE_WRITE)
assert libc.mmap(None, 4096, mmap.PROT_WRITE, mmap.MAP_SHARED, file, None) != -1
os.close(file)
print(len(select.select([events], [], [], 0.1)[0]))
"""
    assert answer_to(simclock, kind, script) == "0"


@BOTH_KINDS
@pytest.mark.parametrize("then", ["os.stat('other')", "os.unlink('other'); os.fstat(other)"])
def test_a_program_keeps_the_name_by_which_it_was_started(simclock, kind, then):
    script = f"""
import shutil, subprocess
shutil.copy("/bin/sleep", "program")
os.link("program", "other")
other, child = os.open("other", os.O_RDONLY), subprocess.Popen(["./program", "9"])
time.sleep(1)
{then}
mapped = next(line for line in open(f"/proc/{{child.pid}}/maps") if os.getcwd() in line)
print(os.path.basename(mapped.strip()), os.path.basename(os.readlink(f"/proc/{{child.pid}}/exe")))
child.kill()
"""
    assert answer_to(simclock, kind, script) == "program program"


def test_seeks_in_a_file_of_many_holes_do_not_hold_up_the_run(simclock):
    """It would take an hour if each counted the file's blocks."""
    script = """
file = os.open("/tmp/sparse", os.O_RDWR | os.O_CREAT)
for page in range(20000):
    libc.fallocate(file, 0, ctypes.c_long(page * 8192), ctypes.c_long(4096))
for _ in range(500000):
    os.lseek(file, 0, os.SEEK_END)
print(os.fstat(file).st_blocks)
"""
    assert answer_to(simclock, "process", script) == str(20000 * 8)


@beside_linux("only stores to anonymous memory are counted")
def test_mincore_shows_anonymous_memory_that_has_only_been_read(simclock, kind):
    script = """
view, resident = mmap.mmap(-1, 8192, mmap.MAP_PRIVATE), ctypes.create_string_buffer(2)
assert view[0] == 0 and libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(view)), 8192, resident) == 0
print(*resident.raw)
"""
    assert answer_to(simclock, kind, script) == "1 0"


@BOTH_KINDS
def test_the_hard_links_of_a_volume_stay_one_file(simclock, kind):
    image = busybox_image(simclock, folder("data"), file("data/one", "old"), hard_link("data/other", "data/one"))
    guest = {"kind": kind, "image": image, "mounts": {"/data": {"volume": "data"}}}
    assert output_of(simclock, {**guest, "run": ["sh", "-c", "echo new > /data/one; cat /data/other"]}) == "new"


@BOTH_KINDS
@pytest.mark.parametrize(
    "fact",
    [
        "os.fstat(file).st_dev == os.stat('/data').st_dev",
        "os.fstat(file).st_ino == next(os.scandir('/data')).inode()",
        "os.unlink('/data/table') or os.fstat(file).st_nlink == 0",
    ],
    ids=["device", "inode", "links"],
)
def test_a_mounted_files_numbers_agree_with_its_folder(simclock, kind, fact):
    (simclock.folder / "data").mkdir()
    (simclock.folder / "data/table").write_text("rows")
    run = python(f"file = os.open('/data/table', os.O_RDONLY); print({fact})")
    assert output_of(simclock, {"kind": kind, "cpu": "free", "run": run, "mounts": {"/data": "data"}}) == "True"


@pytest.mark.parametrize("kind", ["process", pytest.param("vm", marks=open_bug("the overlay counts only in a copy"))])
def test_a_large_given_file_stops_counting_a_removed_name(simclock, kind):
    image = busybox_image(simclock, file("one", "rows" * 2000), hard_link("other", "one"))
    guest = {"kind": kind, "image": image, "user": "root", "run": ["sh", "-c", "rm /one; stat -c %h /other"]}
    assert output_of(simclock, guest) == "1"


@BOTH_KINDS
def test_a_mounted_page_that_has_left_the_cache_waits_for_the_disk(simclock, kind):
    (simclock.folder / "table").write_text("rows" * 1024)
    script = """
file, began = os.open("/table", os.O_RDONLY), time.time()
os.pread(file, 1, 0), os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED), os.pread(file, 1, 0)
print(round(time.time() - began))
"""
    keys = {"mounts": {"/table": "table"}, "disk": {"latency": "1s"}}
    assert output_of(simclock, {"kind": kind, "cpu": "free", "run": python(script), **keys}) == "1"
