"""Known ways in which guests differ from Linux. Each script passes in a VM, which shows that it asks the right thing."""

from pathlib import Path

import pytest

from small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")

PRELUDE = """
import os, select, socket, time

def error_of(call):
    try:
        call()
    except OSError as error:
        return error.errno
"""

SCRIPTS = {
    "the_peer_of_a_collected_socket_gets_its_data": """
peer, lost = socket.socketpair(type=socket.SOCK_SEQPACKET)
lost.send(b"data")
socket.send_fds(peer, [b"itself"], [lost.fileno()])
lost.close()
socket.socket(socket.AF_UNIX).close()
time.sleep(0.5)
print(error_of(lambda: peer.recv(9)) is None)
""",
    "a_low_water_mark_costs_no_time_without_memory": """
listener = socket.create_server(("127.0.0.1", 8080))
connect = lambda: (socket.create_connection(("127.0.0.1", 8080)), listener.accept()[0])
stalled = [connect() for _ in range(200)]
for writer, _ in stalled:
    writer.setblocking(False)
    while select.select([], [writer], [], 0.001)[1] and not error_of(lambda: writer.send(bytes(1 << 16))):
        pass

def seconds_with(mark):
    writer, reader = connect()
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, mark)
    began = time.monotonic()
    if os.fork() == 0:
        writer.sendall(bytes(1 << 19))
        os._exit(0)
    writer.close()
    assert len(reader.makefile("rb").read()) == 1 << 19
    return time.monotonic() - began

print(seconds_with(1 << 16) < 3 * seconds_with(1) + 0.5)
""",
}

DIFFERS = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the guest kernel differs from Linux here")


@pytest.mark.parametrize("kind", ["vm", pytest.param("process", marks=DIFFERS)])
@pytest.mark.parametrize("name", SCRIPTS)
def test_it_is_as_on_linux(simclock, name, kind):
    guest = {"kind": kind, "memory": "128MiB", "run": ["/usr/bin/python3", "-uc", PRELUDE + SCRIPTS[name]]}
    assert simclock.run({"duration": "600s", "guests": {"box": guest}}).stdout("box") == "True\n"


WALKER = """
#include <stdlib.h>
int main(void) {
  volatile char* memory = malloc(PAGES * 8192L);
  for (long page = 0; page < PAGES; ++page) memory[page * 8192] = 1;
  for (int turn = 0; turn < 30000000; ++turn) memory[random() % PAGES * 8192];
}
"""
OUTLASTS = pytest.mark.xfail(
    int(Path("/proc/sys/vm/max_map_count").read_text()) < 70_000,
    strict=True,
    reason="past the host's limit on mappings, most of a VM's reads are faults",
)


@pytest.mark.parametrize("pages", [20_000, pytest.param(80_000, marks=OUTLASTS)])
def test_a_vm_that_reads_scattered_pages_at_random_is_not_called_stuck(simclock, pages):
    guest = {"kind": "vm", "memory": "1GiB", "run": compile_c(simclock, WALKER, f"-DPAGES={pages}")}
    simclock.run({"duration": "60s", "guests": {"box": guest}}, stuck_timeout="15s")
