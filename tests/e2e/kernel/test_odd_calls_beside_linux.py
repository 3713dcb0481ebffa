"""A call gets Linux's answer, or the run's warnings name what is missing."""

from support.python_guests import BOTH_KINDS, answer_to, python
from support.small_programs import c_source, compile_c


def test_odd_calls_get_linuxs_answers(simclock, vm_kernel):
    program = compile_c(simclock, c_source("files/odd_calls.c"), "-w", "-Wl,--no-as-needed", "-luring")
    guests = {kind: {"kind": kind, "run": program, "user": "root"} for kind in ("vm", "process")}
    run = simclock.run({"duration": "9s", "guests": guests})
    assert run.stdout("process").splitlines() == run.stdout("vm").splitlines()


MISSING = {
    "setting the clock": "libc.clock_settime(0, bytes(16))",
    "setdomainname": "libc.setdomainname(b'lab', 3)",
    "futex_waitv": "libc.syscall(449)",
    "SCHED_DEADLINE": "libc.syscall(314, 0, (ctypes.c_int * 12)(48, 6), 0)",
    "RESOLVE_": "libc.syscall(437, -100, b'.', (ctypes.c_long * 3)(0, 0, 8), 24)",
    "packet sockets": "libc.socket(17, 3, 0)",
    "/proc/sys/kernel/pid_max": "libc.open(b'/proc/sys/kernel/pid_max', os.O_WRONLY)",
    "collapsing": "libc.fallocate(uncached_file(2), 8, None, 4096)",
    "chattr": "libc.ioctl(uncached_file(), 0x40086602, bytes(8))",
    "TCGETA": "libc.ioctl(os.openpty()[1], 0x5405, bytes(32))",
    "SQE128": "libc.syscall(425, 1, (ctypes.c_int * 30)(0, 0, 1024))",
}


def test_what_is_missing_is_refused_by_name(simclock):
    script = "\n".join(f"assert {call} == -1" for call in MISSING.values())
    run = simclock.run({"duration": "9s", "guests": {"a": {"run": python(script), "user": "root"}}})
    assert [name for name in MISSING if name not in str(run.summary["warnings"])] == []


@BOTH_KINDS
def test_a_socket_stays_open_while_it_is_polled(simclock, kind):
    script = """
import socket, threading
polled, peer = socket.socketpair()
threading.Thread(target=select.select, args=[[polled], [], [], 2]).start()
time.sleep(1), polled.close()
closed_at = time.monotonic()
print(peer.recv(1), round(time.monotonic() - closed_at))
"""
    assert answer_to(simclock, kind, script) == "b'' 1"
