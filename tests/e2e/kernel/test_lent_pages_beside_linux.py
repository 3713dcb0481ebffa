"""Where Linux hands pages on by reference, so that later writes show in them."""

import pytest

from support.open_bugs import beside_linux, output_of
from support.python_guests import BOTH_KINDS, answer_to, python
from support.small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")


@BOTH_KINDS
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


def test_drawn_changes_show_in_queued_pages_as_they_do_on_linux(simclock):
    script = """
import itertools, random, socket
listener = socket.create_server(("127.0.0.1", 0))
def tcp_pair():
    return socket.create_connection(listener.getsockname()), listener.accept()[0]
def splice(offset, size):
    count = os.splice(file, between[1], size, offset)
    return count and os.splice(between[0], into, count // 2 + 1) + os.splice(between[0], into, (count - 1) // 2)
def store(offset, data):
    if offset + len(data) <= os.fstat(file).st_size:
        ctypes.memmove(view + offset, data, len(data))
libc.mmap.restype = ctypes.c_long
for seed in range(150):
    chance, between, queued, seen = random.Random(seed), os.pipe(), 0, []
    out, into = os.pipe() if seed % 3 == 0 else (end.detach() for end in (tcp_pair, socket.socketpair)[seed % 3 - 1]())
    file = os.open(f"{seed}", os.O_RDWR | os.O_CREAT)
    os.write(file, b"\\xff" * 20000)
    view = libc.mmap(None, 20000, 3, mmap.MAP_SHARED, file, None) if seed % 2 else None
    for step in range(1, 20):
        kind = chance.choice(["sendfile", "splice", "send", "write", "store", "cut", "punch", "read"])
        offset, size = chance.randrange(12000), chance.randint(1, 7000)
        if kind in ("sendfile", "splice", "send") and queued < 12000:
            queued += (
                os.sendfile(into, file, offset, size) if kind == "sendfile"
                else splice(offset, size) if kind == "splice"
                else os.write(into, bytes([step]) * size)
            )
        elif kind == "write":
            os.pwrite(file, bytes([step]) * size, offset)
        elif kind == "store" and view:
            store(offset, bytes([step]) * size)
        elif kind == "cut":
            os.ftruncate(file, offset + size)
        elif kind == "punch":
            libc.fallocate(file, 3, ctypes.c_long(offset), ctypes.c_long(size))
        wanted, data = queued if step == 19 else min(size, queued) * (kind == "read"), b""
        while len(data) < wanted:
            data += os.read(out, wanted - len(data))
        queued -= wanted
        seen.append((kind, offset, size, [(byte, len(list(run))) for byte, run in itertools.groupby(data)]))
    print(seed, seen)
    for each in (out, into, file, *between):
        os.close(each)
"""
    linux, ours = (answer_to(simclock, kind, script).splitlines() for kind in ("vm", "process"))
    assert len(linux) == 150
    for expected, line in zip(linux, ours, strict=True):
        assert line == expected


@BOTH_KINDS
@pytest.mark.parametrize("is_lost, got", [(False, "old"), (True, "new")])
def test_tcp_sends_a_lent_page_as_it_is_at_each_transmission(simclock, kind, is_lost, got):
    sender = """
import socket
file, peer = uncached_file(), socket.create_server(("", 7000)).accept()[0]
peer.send(b"<"), os.pwrite(file, b"old", 0), time.sleep(1)
os.sendfile(peer.fileno(), file, 0, 3), time.sleep(0.05)
os.pwrite(file, b"new", 0)
"""
    receiver = "import socket; time.sleep(1); print(socket.create_connection(('b', 7000)).makefile().read())"
    guests = {name: {"kind": kind, "cpu": "free", "run": python(text)} for name, text in zip("ab", (receiver, sender))}
    events = [{"at": "1.9s", "partition": [["a"], ["b"]], "for": "0.5s"}] * is_lost
    assert simclock.run({"duration": "9s", "guests": guests, "events": events}).stdout("a") == f"<{got}\n"


@BOTH_KINDS
def test_lent_pages_outlive_their_file_in_a_guest_that_will_be_killed(simclock, kind):
    script = """
file, (out, into) = os.open("file", os.O_RDWR | os.O_CREAT), os.pipe()
os.write(file, b"x" * 20000), os.sendfile(into, file, 0, 20000), os.pwrite(file, b"y", 0)
os.unlink("file"), os.close(file)
print(os.read(out, 20000).count(b"x"))
"""
    assert answer_to(simclock, kind, script, events=[{"at": "5s", "kill": "a"}]) == "19999"


@beside_linux("only streams keep track of lent pages, and only files lend them")
@pytest.mark.parametrize(
    "lend",
    [
        "out, into = os.pipe(); libc.vmsplice(into, (ctypes.c_long * 2)(address, 3), 1, 0)",
        "out = udp.fileno(); udp.bind(('127.0.0.1', 7000)), udp.connect(udp.getsockname()), os.sendfile(out, file, 0, 3)",
    ],
    ids=["vmsplice", "udp"],
)
def test_an_overwrite_shows_in_these_lent_pages_too(simclock, kind, lend):
    script = f"""
import socket
file, udp = uncached_file(), socket.socket(type=socket.SOCK_DGRAM)
view = mmap.mmap(file, 0)
address = ctypes.addressof(ctypes.c_char.from_buffer(view))
{lend}
view[:3] = b"new"
print(os.read(out, 3).decode())
"""
    assert answer_to(simclock, kind, script) == "new"
