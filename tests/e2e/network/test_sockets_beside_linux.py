"""Corners of sockets and pipes. SCRIPTS also run in a VM, which shows that they ask the right thing."""

import pytest

pytestmark = pytest.mark.usefixtures("vm_kernel")

PRELUDE = """
import errno, fcntl, os, select, socket, time

def error_of(call):
    try:
        call()
    except OSError as error:
        return error.errno
"""

STALLED = """
listener = socket.create_server(("127.0.0.1", 8080))
connect = lambda: (socket.create_connection(("127.0.0.1", 8080)), listener.accept()[0])
stalled = [connect() for _ in range(200)]
for writer, _ in stalled:
    writer.setblocking(False)
    while select.select([], [writer], [], 0.001)[1] and not error_of(lambda: writer.send(bytes(1 << 16))):
        pass

def seconds_with(mark, piece):
    writer, reader = connect()
    reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, mark)
    began = time.monotonic()
    if os.fork() == 0:
        writer.sendall(bytes(1 << 19))
        os._exit(0)
    writer.close()
    assert sum(map(len, iter(lambda: reader.recv(piece), b""))) == 1 << 19
    return time.monotonic() - began
"""

SCRIPTS = {
    "an_ended_connection_with_unread_bytes_is_bound_only_once": """
listener = socket.create_server(("127.0.0.1", 8080))
client, server = socket.create_connection(("127.0.0.1", 8080)), listener.accept()[0]
server.send(b"data")
server.close()
time.sleep(0.1)
client.shutdown(socket.SHUT_WR)
time.sleep(0.1)
errors = [error_of(lambda: client.bind(("127.0.0.1", port))) for port in (8080, 8081, 8082)]
errors += [error_of(lambda: socket.socket().bind(("127.0.0.1", 8081))), error_of(client.listen)]
assert errors == [errno.EADDRINUSE, None, errno.EINVAL, errno.EADDRINUSE, errno.EINVAL], errors
assert client.getsockname()[1] == 8081 and client.recv(9) == b"data" and client.recv(9) == b""
client.close()
print(error_of(lambda: socket.socket().bind(("127.0.0.1", 8081))) is None)
""",
    "the_peer_of_a_collected_socket_gets_its_data": """
peer, lost = socket.socketpair(type=socket.SOCK_SEQPACKET)
lost.send(b"data")
socket.send_fds(peer, [b"itself"], [lost.fileno()])
lost.close()
socket.socket(socket.AF_UNIX).close()
time.sleep(0.5)
print(peer.recv(9) == b"data" and peer.recv(9) == b"")
""",
    "only_the_peers_of_a_ring_are_spared_a_reset": """
pairs = [socket.socketpair(type=kind) for kind in (socket.SOCK_STREAM, socket.SOCK_SEQPACKET) * 2]
# The first two hold each other, and a third that holds the last, which also holds itself.
for holder, held in [(0, 1), (1, 0), (1, 2), (2, 3), (3, 3)]:
    socket.send_fds(pairs[holder][0], [b"unread"], [pairs[held][1].fileno()])
for _, lost in pairs:
    lost.close()
for _ in range(5):
    socket.socket(socket.AF_UNIX).close()
    time.sleep(0.1)
print([error_of(lambda: peer.recv(9, socket.MSG_DONTWAIT)) for peer, _ in pairs] == [None, None, errno.ECONNRESET, None])
""",
    "a_bind_that_fails_leaves_the_unread_bytes": """
listener = socket.create_server(("127.0.0.1", 8080))
client, server = socket.create_connection(("127.0.0.1", 8080)), listener.accept()[0]
server.shutdown(socket.SHUT_WR)
client.send(b"data")
client.close()
time.sleep(0.1)
print(error_of(lambda: server.bind(("127.0.0.1", 8080))) is not None and server.recv(9) == b"data")
""",
    "a_users_pipes_may_not_all_be_large": """
if os.getuid() == 0:
    os.setuid(1000)
pipes = [os.pipe() for _ in range(450)]
grow = lambda pipe: error_of(lambda: fcntl.fcntl(pipe[0], fcntl.F_SETPIPE_SZ, 1 << 20))
pages_of_a_new_one = lambda: fcntl.fcntl(os.pipe()[0], fcntl.F_GETPIPE_SZ) // 4096
assert list(map(grow, pipes[:40])) == [None] * 38 + [errno.EPERM] * 2
assert [pages_of_a_new_one() for _ in range(6)] == [16, 16, 16, 16, 2, 2]
os.close(pipes[0][0])
os.close(pipes[0][1])
print(pages_of_a_new_one() == 16)
""",
    "filling_sockets_runs_out_of_memory": """
if os.fork() == 0:
    held = [socket.socketpair() for _ in range(400)]
    for writer, reader in held:
        for end in writer, reader:
            end.send(bytes(1 << 18), socket.MSG_DONTWAIT)
    os._exit(0)
print(os.waitstatus_to_exitcode(os.wait()[1]) == -9)
""",
    "a_low_water_mark_costs_no_time_without_memory": STALLED
    + """
print(seconds_with(1 << 16, 1 << 17) < 3 * seconds_with(1, 1 << 17) + 0.5)
""",
}


def run_script(simclock, script, **settings):
    guest = {"run": ["/usr/bin/python3", "-uc", PRELUDE + script], **settings}
    return simclock.run({"duration": "600s", "guests": {"box": guest}})


@pytest.mark.parametrize("kind", ["vm", "process"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_it_is_as_on_linux(simclock, name, kind):
    assert run_script(simclock, SCRIPTS[name], kind=kind, memory="128MiB").stdout("box") == "True\n"


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_socket_whose_connection_has_ended_can_be_bound_before_it_is_read(simclock, kind):
    script = """
listener = socket.create_server(("127.0.0.1", 8080))
client, server = socket.create_connection(("127.0.0.1", 8080)), listener.accept()[0]
server.send(b"data")
server.close()
time.sleep(0.1)
client.shutdown(socket.SHUT_WR)
time.sleep(0.1)
print(error_of(lambda: client.bind(("127.0.0.1", 8081))), client.recv(9))
"""
    assert run_script(simclock, script, kind=kind).stdout("box") == "None b'data'\n"


def test_no_low_water_mark_waits_for_a_delayed_acknowledgement(simclock):
    script = "print(max(seconds_with(mark, piece) for mark in (5000, 300_000) for piece in (3000, 1 << 16)))"
    assert float(run_script(simclock, STALLED + script, memory="128MiB", cpu="free").stdout("box")) < 0.04


def test_sockets_may_hold_most_of_a_large_memory(simclock):
    script = """
import resource
resource.setrlimit(resource.RLIMIT_NOFILE, (40_000, 40_000))
held = [end for _ in range(18_000) for end in socket.socketpair()]
print(sum(end.send(bytes(1 << 18), socket.MSG_DONTWAIT) for end in held) > 6 << 30)
"""
    assert run_script(simclock, script, memory="16GiB", cpu="free", user="root").stdout("box") == "True\n"


def test_what_the_arena_has_no_room_for_comes_back_whole_after_a_crash(simclock):
    script = """
import random, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (40_000, 40_000))
ballast = [end for _ in range(2_500) for end in socket.socketpair()]
assert sum(end.send(bytes(1 << 18), socket.MSG_DONTWAIT) for end in ballast) > 1 << 30
pairs = [socket.socketpair(type=kind) for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM)]
channels = [os.pipe(), *([end.fileno() for end in pair] for pair in pairs)]
for _ in range(20):
    pieces = [random.randbytes(random.choice([1, 7, 300, 4096, 5000])) for _ in range(7)]
    for _, writer in channels:
        assert [os.write(writer, piece) for piece in pieces] == list(map(len, pieces))
    time.sleep(1)
    for reader, _ in channels:
        assert b"".join(os.read(reader, len(piece)) for piece in pieces[:-1]) == b"".join(pieces[:-1])
        assert os.read(reader, 9999) == pieces[-1]
print(True)
"""
    guest = {"run": ["/usr/bin/python3", "-uc", PRELUDE + script], "cpu": "free", "user": "root"}
    scenario = {"duration": "600s", "guests": {"box": guest}}
    assert simclock.check_crash_changes_nothing(scenario, simclock.start(scenario)).stdout("box") == "True\n"
