"""What a guest's kernel does under floods, with stalled peers, at a crash and at a kill."""

import json
import subprocess

import pytest

from support.small_programs import INCLUDES, c_source

PRELUDE = '#include "guest_kernel_limits.h"\n'


@pytest.fixture
def build(simclock):
    def compile_program(source):
        command = [
            "gcc",
            "-D_GNU_SOURCE",
            *INCLUDES,
            "-w",
            "-O1",
            "-pthread",
            "-xc",
            "-",
            "-o",
            simclock.folder / "program",
        ]
        subprocess.run(command, input=(PRELUDE + source).encode(), check=True)

    return compile_program


FLOODED = c_source("kernel/flooded.c")


def test_threads_keep_a_share_of_their_core_in_a_flood_of_any_rate(simclock, build):
    build(FLOODED)
    shares = []
    for megabits in range(400, 701, 20):
        sender = {
            "cpu": "free",
            "access": {"bandwidth": f"{megabits}Mbps"},
            "run": [{"command": "./program send", "start": "50ms"}],
        }
        run = simclock.run({"duration": "1s", "guests": {"sink": {"run": "./program"}, "sender": sender}}, cores=1)
        shares.append(float(run.stdout("sink")))
    assert 0.15 < min(shares) < 0.4, shares


STALLED = c_source("kernel/stalled.c")


def test_all_tcp_buffers_together_keep_to_a_part_of_the_guests_memory(simclock, build):
    build(STALLED)
    run = simclock.run({"duration": "600s", "guests": {"server": {"memory": "256MiB", "run": "./program"}}})
    # Half as much again as the limit of 24 MiB, and what the receivers' windows take.
    assert 24 <= int(run.stdout("server")) <= 36 + 200 * 128 // 1024


HELD_BACK = """
import os, select, socket, time
listener = socket.create_server(("127.0.0.1", 8080))
connect = lambda: (socket.create_connection(("127.0.0.1", 8080)), listener.accept()[0])
stalled = [connect() for _ in range(200)]
for writer, _ in stalled:
    while select.select([], [writer], [], 0.001)[1]:
        writer.send(bytes(1 << 16), socket.MSG_DONTWAIT)
for cork, flags, piece in [(1, 0, 1 << 20), (0, socket.MSG_MORE, 1 << 20), (1, 0, 4096)]:
    writer, reader = connect()
    writer.setsockopt(socket.SOL_TCP, socket.TCP_CORK, cork)
    began = time.monotonic()
    if os.fork() == 0:
        for _ in range((1 << 20) // piece):
            writer.sendall(bytes(piece), flags)
        os._exit(0)
    writer.close()
    assert len(reader.makefile("rb").read()) == 1 << 20
    print(time.monotonic() - began)
"""


def test_a_corked_sender_that_lacks_memory_does_not_wait_for_its_cork(simclock):
    guest = {"memory": "128MiB", "cpu": "free", "run": ["/usr/bin/python3", "-uc", HELD_BACK]}
    seconds = simclock.run({"duration": "600s", "guests": {"server": guest}}).stdout("server").split()
    assert len(seconds) == 3 and max(map(float, seconds)) < 0.2  # One wait for a cork.


def test_a_users_pipes_may_not_all_be_large(simclock):
    script = "import fcntl, os; [fcntl.fcntl(os.pipe()[0], fcntl.F_SETPIPE_SZ, 1 << 20) for _ in range(100)]"
    run = simclock.run(
        {"duration": "1s", "guests": {"user": {"run": ["/usr/bin/python3", "-c", script], "expect": "any"}}}
    )
    assert "PermissionError" in run.stderr("user")


def test_a_core_file_costs_only_the_shared_memory_that_was_used(simclock, build):
    build(c_source("kernel/core_file_costs_only_shared.c"))
    run = simclock.run({"duration": "1s", "guests": {"server": {"run": "./program", "expect": "SIGABRT"}}})
    assert (
        max(host["peak_memory_bytes"] for host in json.loads((run.dir / "usage.json").read_text())["hosts"]) < 1 << 29
    )
    (core,) = run.files("server").glob("simclock-crash.*/core")
    commands = ["-ex", "info files"]
    listing = subprocess.run(["gdb", "-batch", "-c", core, *commands], capture_output=True, text=True).stdout
    spans = [
        (int(words[0], 16), int(words[2], 16)) for words in map(str.split, listing.splitlines()) if words[1:2] == ["-"]
    ]
    (pool,) = [start for start, end in spans if end - start == 2 << 30]
    shown = subprocess.run(
        ["gdb", "-batch", "-c", core, "-ex", f"x/s {pool + (1 << 30)}"], capture_output=True, text=True
    )
    assert '"pqrstuvw"' in shown.stdout


def test_descriptors_in_flight_end_with_a_kill(simclock, build):
    build(c_source("kernel/descriptors_flight_end_kill.c"))
    guest = {"run": "./program", "expect": "running"}
    run = simclock.run(
        {"duration": "3s", "guests": {"server": guest}, "events": [{"at": "1s", "kill": "server", "for": "1s"}]}
    )
    assert run.stdout("server") == "0 0\n0 0\n"
