"""What a process guest is told about its files, where Linux says otherwise."""

import os

import pytest

from open_bugs import beside_linux, check_natively, open_bug, output_of

pytestmark = pytest.mark.usefixtures("vm_kernel")

PRELUDE = """
import ctypes, errno, mmap, os, select, time
libc = ctypes.CDLL(None)
IN_MODIFY, IN_CLOSE_WRITE = 2, 8

def uncached_file():
    file = os.open("data", os.O_RDWR | os.O_CREAT)
    os.write(file, b"x" * 4096)
    os.fsync(file)
    os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    return file

def watch(mask):
    events = libc.inotify_init()
    assert libc.inotify_add_watch(events, b".", mask) > 0
    return events
"""


def python(script):
    return ["/usr/bin/python3", "-c", PRELUDE + script]


def answer_to(simclock, kind, script, **scenario):
    return output_of(simclock, {"kind": kind, "cpu": "free", "run": python(script)}, **scenario)


@beside_linux("a call has its effect before its pages have been read")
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


@beside_linux("mincore calls every page resident")
@pytest.mark.parametrize("file", ["-1", "uncached_file()"], ids=["untouched memory", "uncached file"])
def test_mincore_knows_a_page_that_is_not_resident(simclock, kind, file):
    script = f"""
mapped, resident = mmap.mmap({file}, 4096), ctypes.c_ubyte()
assert libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(mapped)), 4096, ctypes.byref(resident)) == 0
print(resident.value & 1)
"""
    assert answer_to(simclock, kind, script) == "0"


@pytest.mark.parametrize("kind", ["process", "vm"])
@open_bug("a host's file is known by its path")
def test_the_hosts_hard_links_are_one_file(simclock, shared, kind):
    os.link(shared / "data", shared / "link")
    script = f"print(os.path.samefile('{shared}/data', '{shared}/link'), os.stat('{shared}/data').st_nlink)"
    check_natively(python(script), "True 2")
    assert answer_to(simclock, kind, script) == "True 2"


@open_bug("nothing counts a process's reads and writes")
def test_proc_counts_the_bytes_that_a_process_writes(simclock):
    script = """
written = lambda: int(dict(line.split(":") for line in open("/proc/self/io"))["wchar"])
before = written()
uncached_file()
print(written() - before)
"""
    assert answer_to(simclock, "process", script) == "4096"


@beside_linux("inotify gives the name that was last looked up")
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


@beside_linux("a mapping does not hold its file open for inotify")
def test_a_file_that_is_still_mapped_is_not_reported_closed(simclock, kind):
    script = """
file, events = uncached_file(), watch(IN_CLOSE_WRITE)
assert libc.mmap(None, 4096, mmap.PROT_WRITE, mmap.MAP_SHARED, file, None) != -1
os.close(file)
print(len(select.select([events], [], [], 0.1)[0]))
"""
    assert answer_to(simclock, kind, script) == "0"
