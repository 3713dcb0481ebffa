"""Known ways in which guests differ from Linux. Each script passes in a VM, which shows that it asks the right thing."""

from pathlib import Path

import pytest

from small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")

PRELUDE = """
import array, ctypes, errno, os, select, shutil, signal, socket, subprocess, time
libc = ctypes.CDLL(None, use_errno=True)

def error_of(call):
    try:
        call()
    except OSError as error:
        return error.errno

def stopped_in(wait):
    if (child := os.fork()) == 0:
        os._exit(ctypes.get_errno() if wait() == -1 else 0)
    time.sleep(0.1)
    os.kill(child, signal.SIGSTOP)
    os.waitpid(child, os.WUNTRACED)
    return child

def error_after_a_stop(wait):
    os.kill(stopped_in(wait), signal.SIGCONT)
    time.sleep(0.1)
    return os.waitstatus_to_exitcode(os.waitpid(-1, os.WNOHANG)[1])
"""

SCRIPTS = {
    "a_running_program_cannot_be_written": """
shutil.copy("/bin/sleep", "nap")
subprocess.Popen(["./nap", "1"])
time.sleep(0.1)
print(error_of(lambda: os.open("nap", os.O_WRONLY)) == errno.ETXTBSY)
""",
    "a_stop_interrupts_epoll_wait": """
poller = select.epoll()
print(error_after_a_stop(lambda: libc.epoll_wait(poller.fileno(), bytes(12), 1, -1)) == errno.EINTR)
""",
    "a_stop_interrupts_semop": """
semaphores = libc.semget(0, 1, 0o600)
print(error_after_a_stop(lambda: libc.semop(semaphores, array.array("h", [0, -1, 0]).tobytes(), 1)) == errno.EINTR)
""",
    "a_stopped_opener_is_no_reader_of_a_fifo": """
os.mkfifo("/tmp/fifo")
child = stopped_in(lambda: libc.open(b"/tmp/fifo", os.O_RDONLY))
print(error_of(lambda: os.open("/tmp/fifo", os.O_WRONLY | os.O_NONBLOCK)) == errno.ENXIO)
os.kill(child, signal.SIGKILL)
""",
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
