"""What only a VM can send. A process guest must be told of it just what another VM is."""

import pytest

from support.socket_scripts import python

pytestmark = pytest.mark.usefixtures("vm_kernel")


def told_to_both_kinds(simclock, receiver, sender, access=None):
    def told(kind):
        guests = {"a": python(receiver, kind=kind), "b": python("time.sleep(1)\n" + sender, kind="vm")}
        guests["b"].update({"access": access} if access else {})
        return simclock.run({"duration": "600s", "guests": guests}).stdout("a").splitlines()

    return told("vm"), told("process")


# Both ends draw the same steps, and take turns by the clock.
STEPS = """
import fcntl, random, signal
draw = random.Random(SEED)
sends = [[(draw.randrange(1, 4), draw.random() < 0.5) for _ in range(draw.randrange(3))] for _ in range(150)]
def wait_for(turn):
    time.sleep(102 + turn / 10 - time.monotonic())
"""
SEND_STEPS = """
own, count = create_connection(("a", 8080)), 0
own.setsockopt(SOL_TCP, TCP_NODELAY, 1)
for turn, pieces in enumerate(sends):
    wait_for(turn)
    for size, is_urgent in pieces:
        own.send(bytes((count + index) % 256 for index in range(size)), MSG_OOB if is_urgent else 0)
        count += size
        time.sleep(0.01)
own.close()
"""
TAKE_STEPS = """
own, signals = listen().accept()[0], []
signal.signal(signal.SIGURG, lambda *_: signals.append(1))
fcntl.fcntl(own, fcntl.F_SETOWN, os.getpid())
watch = select.poll()
watch.register(own, select.POLLIN | select.POLLPRI)
FIONREAD, SIOCATMARK = 0x541B, 0x8905
for turn in range(len(sends) + 9):
    wait_for(turn + 0.5)
    for _ in range(draw.randrange(4)):
        if draw.random() < 0.1:
            own.setsockopt(SOL_SOCKET, SO_OOBINLINE, draw.random() < 0.3)
        print(len(signals), watch.poll(0), *(fcntl.ioctl(own, ask, bytes(4))[0] for ask in (FIONREAD, SIOCATMARK)))
        size, flags = draw.choice([1, 2, 9, 99]), draw.choice([0, 0, 0, MSG_PEEK, MSG_OOB, MSG_OOB | MSG_PEEK])
        try:
            print(size, flags, own.recvmsg(size, 0, flags | MSG_DONTWAIT)[:3])
        except OSError as error:
            print(size, flags, error)
"""


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_random_reads_among_urgent_bytes(simclock, seed):
    steps = STEPS.replace("SEED", str(seed))
    linux, own = told_to_both_kinds(simclock, steps + TAKE_STEPS, steps + SEND_STEPS)
    assert len(linux) > 300
    assert own == linux


@pytest.mark.parametrize(
    "reading, answer",
    [
        ("print(own.recv(9, MSG_WAITALL), own.recv(9, MSG_WAITALL))", "b'ab' b'de'"),
        ("print(own.recv(9, MSG_WAITALL | MSG_PEEK))", "b'ab'"),
        ("select.select([], [], [own]); print(own.recv(9, MSG_OOB | MSG_WAITALL))", "b'c'"),
        (
            "import fcntl, signal; fcntl.fcntl(own, fcntl.F_SETOWN, os.getpid())\n"
            "signal.signal(signal.SIGURG, lambda *_: print(own.recv(1, MSG_OOB), end=' '))\n"
            "print(own.recv(9), own.recv(9))",
            "b'c' b'ab' b'de'",
        ),
    ],
)
def test_a_reader_that_waits(simclock, reading, answer):
    sender = """
own = create_connection(("a", 8080))
for piece in (b"ab", 0), (b"c", MSG_OOB), (b"de", 0):
    time.sleep(0.1)
    own.send(*piece)
"""
    receiver = f"own = listen().accept()[0]\n{reading}\ntime.sleep(1)"
    assert told_to_both_kinds(simclock, receiver, sender) == ([answer], [answer])


def test_an_urgent_byte_in_a_long_stream_with_losses(simclock):
    sender = """
own = create_connection(("a", 8080))
own.sendall(b"a" * 500_000), own.send(b"!", MSG_OOB), own.sendall(b"b" * 500_000)
own.shutdown(SHUT_WR), own.recv(1)
"""
    receiver = 'print(listen().accept()[0].makefile("rb").read() == b"a" * 500_000 + b"b" * 500_000)'
    assert told_to_both_kinds(simclock, receiver, sender, {"loss": "3%"}) == (["True"], ["True"])


# The second link marks the fragments that wait for it, which rewrites their headers.
@pytest.mark.parametrize("access", [None, {"ecn": "0B"}])
def test_recorded_routes_and_times(simclock, access):
    sender = """
route = lambda slots: bytes([7, 3 + 4 * slots, 4]) + bytes(4 * slots)
times = lambda form, slots: bytes([68, 4 + len(slots), 5, form]) + slots
for options in (
    b"",
    b"\\1\\1\\1\\1",
    route(1),
    b"\\1" + route(4),
    times(0, bytes(4)),
    times(0, bytes(12)) + route(2),
    times(1, bytes(24)),
    times(3, inet_aton(OWN) + bytes(4)),
    times(3, inet_aton("10.9.9.9") + bytes(4)),
):
    for size in 1, 4000:
        new((SOL_IP, IP_OPTIONS, options), (SOL_IP, IP_TOS, 2)).sendto(bytes(size), ("a", 8080))
    time.sleep(0.1)
"""
    receiver = """
own = new((SOL_IP, IP_RECVOPTS, 1), (SOL_IP, IP_RETOPTS, 1), (SOL_IP, IP_RECVFRAGSIZE, 1), at=("", 8080))
for _ in range(18):
    data, controls = own.recvmsg(9999, 999)[:2]
    print(len(data), [(kind, value.hex()) for _, kind, value in controls])
"""
    linux, own = told_to_both_kinds(simclock, receiver, sender, access)
    assert all("(6, '0" in line or "(6, '4" in line for line in linux[2:]) and len(linux) == 18
    assert own == linux


@pytest.mark.parametrize(
    "call, said, unsaid",
    [("s.send(b'x', socket.MSG_OOB)", "urgent data", "Fast Open"), ("s.setsockopt(6, 30, 1)", "Fast Open", "urgent")],
)
def test_the_warning_says_which_is_missing(simclock, call, said, unsaid):
    script = f"import socket, contextlib\nwith socket.socket() as s, contextlib.suppress(OSError): {call}"
    run = simclock.run({"duration": "9s", "guests": {"box": {"run": ["/usr/bin/python3", "-c", script]}}})
    assert said in str(run.warnings) and unsaid not in str(run.warnings)
