"""Where Linux hands pages on by reference, and a process guest cannot."""

import pytest

from support.open_bugs import beside_linux
from support.python_guests import answer_to

pytestmark = pytest.mark.usefixtures("vm_kernel")


@beside_linux("sendfile and splice copy a file's bytes at once")
def test_an_overwrite_shows_in_pages_that_sendfile_has_queued(simclock, kind):
    script = """
file = os.open("file", os.O_RDWR | os.O_CREAT)
out, into = os.pipe()
os.write(file, b"old")
os.sendfile(into, file, 0, 3)
os.pwrite(file, b"new", 0)
print(os.read(out, 3).decode())
"""
    assert answer_to(simclock, kind, script) == "new"


@beside_linux("a request reaches only the memory of its own process")
def test_a_child_writes_from_the_private_buffer_that_its_parent_registered(simclock, kind):
    script = """
from ctypes import CDLL, addressof, c_uint64, c_void_p, create_string_buffer
uring = CDLL("liburing-ffi.so.2")
uring.io_uring_get_sqe.restype = c_void_p
ring, buffer = create_string_buffer(1024), create_string_buffer(b"parent")
out, into = os.pipe()
uring.io_uring_queue_init(1, ring, 0)
uring.io_uring_register_buffers(ring, (c_uint64 * 2)(addressof(buffer), 6), 1)
if os.fork() == 0:
    buffer.value = b"child"
    uring.io_uring_prep_write_fixed(c_void_p(uring.io_uring_get_sqe(ring)), into, buffer, 6, c_uint64(0), 0)
    uring.io_uring_submit_and_wait(ring, 1)
    os._exit(os.write(into, b"."))
os.wait()
print(os.read(out, 9).decode())
"""
    assert answer_to(simclock, kind, script) == "parent."
