"""Where Linux hands pages on by reference, and a process guest cannot."""

import pytest

from support.open_bugs import beside_linux, output_of
from support.python_guests import BOTH_KINDS, answer_to
from support.small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")


@beside_linux("a socket's queues hold only copies")
def test_an_overwrite_shows_in_pages_that_sendfile_has_queued_for_a_socket(simclock, kind):
    script = """
import socket
file, (into, out) = uncached_file(), socket.socketpair()
os.sendfile(into.fileno(), file, 0, 3)
os.pwrite(file, b"new", 0)
print(out.recv(3).decode())
"""
    assert answer_to(simclock, kind, script) == "new"


@BOTH_KINDS
def test_a_spliced_page_follows_its_file_until_it_is_cut_off(simclock, kind):
    script = """
file, (middle, into), (out, onward) = uncached_file(), os.pipe(), os.pipe()
os.splice(file, into, 4, 1), os.read(middle, 1), os.splice(middle, onward, 3)
mmap.mmap(file, 0)[2:5] = b"new"
os.ftruncate(file, 0), os.pwrite(file, b"later", 0), os.close(file), os.unlink("data")
print(os.read(out, 3).decode())
"""
    assert answer_to(simclock, kind, script) == "new"


@BOTH_KINDS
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


@BOTH_KINDS
def test_a_child_writes_from_the_private_buffer_that_its_parent_registered(simclock, kind):
    source = """
#include <liburing.h>
#include <stdio.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
int main(void) {
  struct io_uring ring;
  char buffer[9] = "parent";
  int ends[2];
  if (pipe(ends) || io_uring_queue_init(1, &ring, 0) || io_uring_register_buffers(&ring, &(struct iovec){buffer, 6}, 1))
    return 1;
  memset(buffer, 0, fork() == 0 ? sizeof buffer : 0);
  if (buffer[0] == 0) {
    io_uring_prep_write_fixed(io_uring_get_sqe(&ring), ends[1], buffer, 6, 0, 0);
    io_uring_submit_and_wait(&ring, 1);
    io_uring_prep_read_fixed(io_uring_get_sqe(&ring), open("/proc/version", 0), buffer + 1, 5, 0, 0);
    io_uring_submit_and_wait(&ring, 2);
    return write(ends[1], ".", 1) != 1;
  }
  wait(NULL);
  printf("%s ", buffer);
  printf("%.*s", (int)read(ends[0], buffer, sizeof buffer), buffer);
}
"""
    program = compile_c(simclock, source, "-Wl,--no-as-needed", "-luring")
    assert output_of(simclock, {"kind": kind, "run": program}) == "pLinux parent."
