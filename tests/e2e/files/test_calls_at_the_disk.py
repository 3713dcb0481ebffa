"""Calls that the disk fails in part, or that it still has when something else happens. A VM is the referee."""

import pytest

from support.python_guests import BOTH_KINDS, answer_to


def errors(share):
    return [{"at": "2s", "guest": "a", "set": {"disk": {"errors": share}}, "for": "2s"}]


@BOTH_KINDS
def test_a_read_gives_the_cached_pages_before_one_that_fails(simclock, kind):
    script = """
file, (_, pipe) = uncached_file(2), os.pipe()
os.pwrite(file, bytes(4096), 0)
time.sleep(2.5)
print(os.preadv(file, [bytearray(8000)], 96, os.RWF_NOWAIT))
print(len(os.pread(file, 8000, 96)), os.sendfile(pipe, file, 96, 8000), os.splice(file, pipe, 8000, 96))
print(libc.pread(file, ctypes.create_string_buffer(9), 9, 4096))
"""
    assert answer_to(simclock, kind, script, events=errors("100%")).split() == ["4000"] * 4 + ["-1"]


@BOTH_KINDS
def test_threads_that_share_a_position_leave_no_room_for_failed_writes(simclock, kind):
    script = """
import threading
os.close(uncached_file(200))
file, results = os.open("data", os.O_WRONLY | os.O_DSYNC), []
def write(name):
    for _ in range(50):
        results.append((name, libc.write(file, bytes(4096), 4096)))
time.sleep(2.5)
threads = [threading.Thread(target=write, args=name) for name in "abcd"]
[thread.start() for thread in threads], [thread.join() for thread in threads]
written = sum(count for _, count in results if count > 0)
print(os.lseek(file, 0, os.SEEK_CUR) - written, written < 200 * 4096, len({name for name, _ in results[:50]}) > 1)
"""
    assert answer_to(simclock, kind, script, events=errors("5%")) == "0 True True"


@BOTH_KINDS
@pytest.mark.parametrize("end", ["os._exit(0)", "os.execl('/bin/true', 'true')"])
def test_an_asynchronous_sync_outlives_its_process(simclock, kind, end):
    script = f"""
import struct
if os.path.exists("data"):
    exit(print(open("data").read(3)))
file, context = uncached_file(), ctypes.c_long()
os.pwrite(file, b"new", 0)
if os.fork() == 0:
    request = ctypes.c_char_p(struct.pack("16xH2xI40x", 2, file))
    assert libc.syscall(206, 1, ctypes.byref(context)) == 0 and libc.syscall(209, context, 1, ctypes.byref(request)) == 1
    {end}
time.sleep(99)
"""
    assert answer_to(simclock, kind, script, events=[{"at": "2s", "kill": "a", "for": "1s"}]) == "new"


@BOTH_KINDS
def test_a_seek_does_not_move_a_read_that_waits(simclock, kind):
    script = """
import threading
file = uncached_file()
os.lseek(file, 0, os.SEEK_SET), time.sleep(2.5)
threading.Timer(0.1, os.lseek, [file, 4000, os.SEEK_SET]).start()
print(len(os.read(file, 4096)))
"""
    events = [{"at": "2s", "guest": "a", "set": {"disk": {"latency": "1s"}}}]
    assert answer_to(simclock, kind, script, events=events) == "4096"
