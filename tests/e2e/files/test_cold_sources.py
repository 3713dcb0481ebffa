"""Calls that take their bytes from mapped pages which the disk has yet to read. A VM shows what Linux does."""

import errno
import json
import signal
import textwrap

import pytest

from support.disk_figures import scenario_of
from support.open_bugs import on_the_way

pytestmark = pytest.mark.usefixtures("vm_kernel")
both_kinds = pytest.mark.parametrize("kind", ["vm", "process"])

PRELUDE = """
import select, signal, socket
DATA = random.Random(1).randbytes(MB)
fd = new("data")
os.write(fd, DATA), os.pwrite(fd, b"folder\\0", 2 * MB)
view = memoryview(mmap.mmap(new("data"), 0))
def tcp_pair():
    listener = socket.create_server(("127.0.0.1", 0))
    return socket.create_connection(listener.getsockname()), listener.accept()[0]
def in_child(action):
    if (child := os.fork()) == 0:
        action()
        os._exit(0)
    return child
def at(seconds):
    time.sleep(100 + seconds - time.monotonic())
def now():
    return time.monotonic() - 100
"""


def slow_scenario_of(script, kind, **disk):
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"latency": "1s", **disk}}}]
    return {**scenario_of(PRELUDE + textwrap.dedent(script), kind=kind), "events": events}


@on_the_way()
def figures_of(simclock, script, kind, **disk):
    return json.loads(simclock.run(slow_scenario_of(script, kind, **disk)).stdout("a"))


ENDS = {
    "pipe": "reversed(os.pipe())",
    "unix": "(end.detach() for end in socket.socketpair())",
    "datagrams": "(end.detach() for end in socket.socketpair(type=socket.SOCK_DGRAM))",
    "tcp": "(end.detach() for end in tcp_pair())",
    "terminal": "os.openpty()[::-1]",
}


@both_kinds
@pytest.mark.parametrize("ends", ENDS)
def test_bytes_arrive_once_they_have_been_read(simclock, ends, kind):
    script = f"""
        writer, reader = {ENDS[ends]}
        os.set_blocking(writer, False)
        at(2)
        in_child(lambda: os.writev(writer, [view[:9], view[4096:4100]]))
        assert len(os.read(reader, 99)) >= 9
        report(now())
    """
    assert figures_of(simclock, script, kind) == pytest.approx([3], abs=0.05)


@both_kinds
@pytest.mark.parametrize("call", ["writer.send(view[:MB])", "writer.sendmsg([view[:9], view[9:MB]])"])
@pytest.mark.parametrize("pair", ["socket.socketpair()", "tcp_pair()"])
def test_a_stream_flows_as_the_disk_reads_it(simclock, pair, call, kind):
    script = f"""
        writer, reader = {pair}
        at(2)
        in_child(lambda: os._exit({call} != MB))
        first, began = reader.recv(1), now()
        assert first + reader.recv(MB - 1, socket.MSG_WAITALL) == DATA and os.wait()[1] == 0
        report(began, now())
    """
    began, ended = figures_of(simclock, script, kind)
    assert began == pytest.approx(3, abs=0.05) and 5 < ended < 12


# A short count would tell a program with edge triggering to wait for room.
@both_kinds
def test_a_nonblocking_send_stops_short_only_for_lack_of_room(simclock, kind):
    script = """
        writer, reader = socket.socketpair()
        writer.setblocking(False)
        signal.signal(signal.SIGALRM, lambda *_: None), signal.setitimer(signal.ITIMER_REAL, 0.3, 0.3)
        at(2)
        count = writer.send(view[:MB])
        signal.setitimer(signal.ITIMER_REAL, 0)
        report(reader.recv(MB) == DATA[:count], 150_000 < count < 300_000, select.select([], [writer], [], 0)[1] != [])
    """
    assert figures_of(simclock, script, kind) == [True, True, True]


@both_kinds
@pytest.mark.parametrize("size", ["4096", "MB"])
def test_a_write_to_a_file_is_not_overtaken(simclock, size, kind):
    script = f"""
        log = os.open("/dev/shm/log", os.O_RDWR | os.O_CREAT)
        at(2)
        in_child(lambda: os.write(os.open("/dev/shm/log", os.O_WRONLY | os.O_APPEND), view[:{size}]))
        at(2.5)
        assert os.fstat(log).st_size == 0
        os.write(os.open("/dev/shm/log", os.O_WRONLY | os.O_APPEND), b"small")
        report(os.read(log, 2 * MB) == DATA[:{size}] + b"small")
    """
    assert figures_of(simclock, script, kind) == [True]


@both_kinds
@pytest.mark.parametrize("size", ["4096", "MB"])
@pytest.mark.parametrize("sent", ["SIGSTOP", "SIGKILL"])
def test_a_writer_that_is_stopped_or_killed_holds_up_no_other(simclock, sent, size, kind):
    script = f"""
        open_log = lambda: os.open("/dev/shm/log", os.O_RDWR | os.O_CREAT | os.O_APPEND)
        at(2)
        first = in_child(lambda: os.write(open_log(), view[:{size}]))
        at(2.2)
        second = in_child(lambda: os.write(open_log(), b"small"))
        at(2.5)
        os.kill(first, signal.{sent})
        os.waitpid(second, 0)
        os.kill(first, signal.SIGCONT), os.waitpid(first, 0)
        before, small, after = os.read(open_log(), 2 * MB).partition(b"small")
        report(small != b"" and DATA.startswith(before + after), len(before + after) == {size})
    """
    is_sound, is_whole = figures_of(simclock, script, kind)
    assert is_sound and (is_whole or sent == "SIGKILL")


@both_kinds
def test_a_device_that_ignores_the_bytes_does_not_wait(simclock, kind):
    script = """
        null = os.open("/dev/null", os.O_WRONLY)
        at(2)
        report(timed(os.write, null, view[:MB]) < 0.01)
    """
    assert figures_of(simclock, script, kind) == [True]


def test_a_restore_in_the_middle_changes_nothing(simclock):
    script = """
        writer, reader = tcp_pair()
        log = new("log")
        at(2)
        in_child(lambda: writer.sendall(view[:MB]))
        for start in range(0, MB, MB // 4):
            in_child(lambda: os.write(log, view[start : start + MB // 4]))
        for _ in range(300):
            time.sleep(0.05)
            report(os.fstat(log).st_size, select.select([reader], [], [], 0)[0] and len(reader.recv(9999)))
    """
    scenario = slow_scenario_of(script, "process")
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario), after=2.5)


@both_kinds
def test_a_write_larger_than_the_cache_waits_for_its_last_page(simclock, kind):
    script = """
        view, copy = mmap.mmap(new("data", 48), 0), new("copy")
        time.sleep(2)
        if os.fork() == 0:
            os._exit(os.write(copy, view) != 48 * MB)
        began = time.monotonic()
        while os.fstat(copy).st_size < 48 * MB:
            time.sleep(0.1)
        report(time.monotonic() - began > 4.8, os.wait()[1])
    """
    events = [{"at": "1s", "guest": "a", "set": {"disk": {"bandwidth": "10MBps"}}}]
    with on_the_way():
        run = simclock.run({**scenario_of(script, kind=kind, memory="64MiB"), "events": events})
    assert json.loads(run.stdout("a")) == [True, 0]


@both_kinds
def test_a_call_waits_for_the_disk_to_read_its_path(simclock, kind):
    script = """
        os.chdir("/dev/shm")
        path = ctypes.byref(ctypes.c_char.from_buffer(view, 2 * MB))
        at(2)
        in_child(lambda: ctypes.CDLL(None).mkdir(path, 0o700))
        at(2.5)
        report(os.path.exists("folder"))
    """
    assert figures_of(simclock, script, kind) == [False]


LIBC = """
        libc = ctypes.CDLL(None, use_errno=True)
        text_at = lambda offset: ctypes.byref(ctypes.c_char.from_buffer(view, offset))
        os.chdir("/dev/shm")
"""


# The FIFO makes the call wait a second time, now for a writer.
@both_kinds
@pytest.mark.parametrize("sent", ["SIGWINCH", "SIGUSR1", "SIGSTOP"])
def test_a_signal_does_not_end_the_wait_for_a_path(simclock, sent, kind):
    script = f"""{LIBC}
        os.mkfifo("folder"), signal.signal(signal.SIGUSR1, lambda *_: None), signal.siginterrupt(signal.SIGUSR1, False)
        at(2)
        child = in_child(lambda: os._exit(libc.open(text_at(2 * MB), os.O_RDONLY) < 0))
        at(2.3), os.kill(child, signal.{sent}), at(2.4), os.kill(child, signal.SIGCONT)
        os.open("folder", os.O_WRONLY)
        report(now(), os.wait()[1])
    """
    assert figures_of(simclock, script, kind) == pytest.approx([3, 0], abs=0.05)


@both_kinds
def test_a_call_that_is_killed_while_it_waits_for_its_path_does_nothing(simclock, kind):
    script = f"""{LIBC}
        at(2)
        child = in_child(lambda: libc.mkdir(text_at(2 * MB), 0o700))
        at(2.5), os.kill(child, signal.SIGKILL), os.wait(), at(4)
        report(os.path.exists("folder"))
    """
    assert figures_of(simclock, script, kind) == [False]


@both_kinds
def test_a_path_that_the_disk_cannot_read_is_a_bad_address(simclock, kind):
    script = f"""{LIBC}
        at(2)
        report(libc.mkdir(text_at(2 * MB), 0o700), ctypes.get_errno(), now() > 3)
    """
    assert figures_of(simclock, script, kind, errors="100%") == [-1, errno.EFAULT, True]


@both_kinds
def test_a_signal_that_comes_in_a_pause_waits_for_the_call_and_its_path(simclock, kind):
    script = f"""{LIBC}
        reader, writer = os.pipe2(os.O_NONBLOCK)
        signal.set_wakeup_fd(writer), signal.signal(signal.SIGUSR1, lambda *_: None)
        at(2)
        report(libc.mkdir(text_at(2 * MB), 0o700), os.read(reader, 9)[0], round(now()))
    """
    scenario = slow_scenario_of(script, kind)
    scenario["events"] += [
        {"at": "2.2s", "for": "200ms", "pause": "a"},
        {"at": "2.3s", "signal": "a", "with": "SIGUSR1"},
    ]
    assert json.loads(simclock.run(scenario).stdout("a")) == [0, signal.SIGUSR1, 3]


def test_a_restore_while_a_call_waits_for_its_path_changes_nothing(simclock):
    script = f"""{LIBC}
        at(2)
        in_child(lambda: libc.mkdir(text_at(2 * MB), 0o700))
        for _ in range(300):
            time.sleep(0.05)
            report(os.path.exists("folder"))
    """
    scenario = slow_scenario_of(script, "process", latency="9s")
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario), after=2.5)


@both_kinds
@pytest.mark.parametrize(
    "call",
    [
        "libc.sendto(sender, b'x', 1, 0, text_at(3 * MB), 16)",
        "libc.sendmsg(sender, struct.pack('7Q', ctypes.addressof(text_at(3 * MB)._obj), 16, 0, 0, 0, 0, 0), 0)",
    ],
    ids=["sendto", "sendmsg"],
)
def test_a_datagram_waits_for_the_disk_to_read_its_address(simclock, call, kind):
    script = f"""{LIBC}
        import struct
        ends = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(2)]
        sender, _ = ends[0].fileno(), ends[1].bind(("127.0.0.1", 0x2020))
        os.pwrite(fd, bytes([2, 0, 0x20, 0x20, 127, 0, 0, 1] + [0] * 8), 3 * MB), os.fsync(fd)
        os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
        view = mmap.mmap(fd, 0)
        at(2)
        in_child(lambda: {call})
        report(*(at(instant) or len(select.select(ends[1:], [], [], 0)[0]) for instant in (2.5, 3.5)))
    """
    assert figures_of(simclock, script, kind) == [0, 1]


@both_kinds
def test_a_call_waits_for_the_disk_to_read_its_structure(simclock, kind):
    script = f"""{LIBC}
        open("file", "w").close()
        before = os.stat("file").st_mtime
        at(2)
        in_child(lambda: libc.syscall(132, b"file", text_at(0)))  # utime
        at(2.5)
        report(os.stat("file").st_mtime != before)
    """
    assert figures_of(simclock, script, kind) == [False]


AIO = """
        import struct, threading
        context = ctypes.c_long()
        libc.syscall(206, 1, ctypes.byref(context))
        def submit_write(file, source):
            block = ctypes.create_string_buffer(struct.pack("16xH2xiQQ24x", 1, file, ctypes.addressof(source), 1))
            assert libc.syscall(209, context, 1, ctypes.byref(ctypes.pointer(block))) == 1
"""


@both_kinds
@pytest.mark.parametrize(
    "call, effect",
    [
        ("libc.ioctl(file, 0x5421, text_at(0))", "not os.get_blocking(file)"),
        ("submit_write(file, text_at(0)._obj)", "os.fstat(file).st_size > 0"),
        ("make_folder_by_ring(text_at(2 * MB)._obj)", "os.path.exists('folder')"),
    ],
    ids=["ioctl", "aio", "ring"],
)
def test_a_request_waits_for_the_disk_to_read_what_it_points_at(simclock, call, effect, kind):
    script = f"""{LIBC}{AIO}
        def make_folder_by_ring(path):
            words = (ctypes.c_uint * 30)()
            ring = libc.syscall(425, 1, words)
            entry = struct.pack("B3xi8xQI", 37, -100, ctypes.addressof(path), 0o700)
            mmap.mmap(ring, 64, offset=0x10000000)[: len(entry)] = entry
            mmap.mmap(ring, 256)[words[11]] = 1  # Its tail.
            assert libc.syscall(426, ring, 1, 1, 1, None, None) == 1
        file = os.open("file", os.O_RDWR | os.O_CREAT)
        at(2)
        threading.Thread(target=lambda: {call}).start()
        report(*(at(instant) or {effect} for instant in (2.5, 3.5)))
    """
    assert figures_of(simclock, script, kind) == [False, True]


@both_kinds
@pytest.mark.parametrize(
    "change",
    [
        "os.ftruncate(log, 0)",
        "os.open('log', os.O_WRONLY | os.O_TRUNC)",
        "os.posix_fallocate(log, 0, 1)",
        "os.sendfile(log, other, 0, 1)",
        "os.copy_file_range(other, log, 1, 0)",
        "os.splice(pipe[0], log, 1)",
        "submit_write(log, ctypes.c_char())",
    ],
)
def test_any_change_to_a_file_comes_after_a_write_that_waits_for_its_source(simclock, change, kind):
    script = f"""{LIBC}{AIO}
        (log, other), pipe = (os.open(name, os.O_RDWR | os.O_CREAT) for name in ("log", "other")), os.pipe()
        os.write(other, b"x"), os.write(pipe[1], b"x")
        at(2)
        in_child(lambda: os.write(os.open("log", os.O_WRONLY), view[:4096]))
        at(2.5)
        {change}
        report(round(now(), 1))
    """
    assert figures_of(simclock, script, kind) == [3]


@both_kinds
def test_a_synchronous_write_that_ends_short_has_saved_what_it_confirms(simclock, kind):
    script = """
        import resource
        if os.path.exists("copy"):
            exit(print(open("copy", "rb").read().count(b"x")))
        source, copy = new("source"), os.open("copy", os.O_WRONLY | os.O_CREAT | os.O_DSYNC)
        os.write(source, b"x" * 2 * MB), os.sync(), os.posix_fadvise(source, 0, 0, os.POSIX_FADV_DONTNEED)
        resource.setrlimit(resource.RLIMIT_FSIZE, (MB, MB))
        print(os.write(copy, mmap.mmap(source, 0, prot=mmap.PROT_READ)), flush=True)
        time.sleep(9)
    """
    scenario = {**scenario_of(textwrap.dedent(script), kind=kind), "events": [{"at": "2s", "kill": "a", "for": "1s"}]}
    assert simclock.run(scenario).stdout("a").split() == [str(1 << 20)] * 2


@both_kinds
@pytest.mark.parametrize("flags, source", [("os.O_DSYNC", "DATA"), ("0", "view[:MB]")])
def test_a_stop_comes_after_a_write_that_others_wait_for(simclock, flags, source, kind):
    script = f"""
        import threading
        log = os.open("log", os.O_RDWR | os.O_CREAT | os.O_APPEND | {flags})
        at(2)
        child = in_child(lambda: (threading.Thread(target=os.write, args=(log, {source})).start(), time.sleep(99)))
        at(2.5)
        os.kill(child, signal.SIGSTOP), os.waitpid(child, os.WUNTRACED)
        size = os.fstat(log).st_size
        os.write(log, b"last")
        report(size, os.pread(log, 9, MB).decode("latin1"))
        os.kill(child, signal.SIGKILL)
    """
    assert figures_of(simclock, script, kind) == [1 << 20, "last"]


@both_kinds
def test_no_later_request_of_a_ring_overtakes_one_with_a_cold_vector(simclock, kind):
    script = f"""{LIBC}{AIO}
        words, file = (ctypes.c_uint * 30)(), os.open("file", os.O_RDWR | os.O_CREAT)
        ring, empty_vector = libc.syscall(425, 2, words), ctypes.addressof(text_at(2 * MB)._obj) + 16
        entries = struct.pack("B3xi8xQI36xB3xi", 2, file, empty_vector, 1, 19, file)  # WRITEV and CLOSE.
        mmap.mmap(ring, 128, offset=0x10000000)[: len(entries)] = entries
        queues = mmap.mmap(ring, 1024)
        queues[words[16] + 4], queues[words[11]] = 1, 2
        at(2)
        assert libc.syscall(426, ring, 2, 2, 1, None, None) == 2
        report(*struct.unpack_from("8xi12xi", queues, words[25]), round(now()))
    """
    assert figures_of(simclock, script, kind) == [0, 0, 3]
