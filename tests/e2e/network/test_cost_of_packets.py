"""The counts that the speed of packets rests on, and that payloads survive being held in place of copied."""

import json

import pytest

STREAM_BYTES = 24 << 20

STREAM = f"""
import hashlib, os, random, socket, sys, time
stream = random.Random(1).randbytes({STREAM_BYTES >> 4} + 1) * 16
"""
# It dawdles, so that its own buffer grows long too.
RECEIVER = """
connection, received = socket.create_server(("", 7)).accept()[0], bytearray()
while more := connection.recv(300_001):
    received += more
    time.sleep(0.02)
print(received == stream)
"""
SENDER = """
connection = socket.create_connection(("receiver", 7))
connection.sendall(stream[:len(stream) // 2])
if "fork" in sys.argv and os.fork():
    sys.exit(os.wait()[1])
connection.sendall(stream[len(stream) // 2:])
"""


def python(script, *arguments):
    return ["/usr/bin/python3", "-c", script, *arguments]


def one_stream(*arguments):
    return {
        "duration": "60s",
        "guests": {
            "receiver": {"run": python(STREAM + RECEIVER), "access": {"loss": "0.1%"}},
            "sender": {"run": python(STREAM + SENDER, *arguments), "start": "100ms"},
        },
    }


def chores(run, name):
    return {
        guest["name"]: guest["chores"][name] for guest in json.loads((run.dir / "usage.json").read_text())["guests"]
    }


def test_a_stream_is_not_copied_into_its_packets_and_survives_a_crash(simclock):
    plain = simclock.run(one_stream(), cores=1)
    assert plain.stdout("receiver") == "True\n"
    assert chores(plain, "tcp_bytes_copied")["sender"] < STREAM_BYTES / 100
    assert simclock.run(one_stream(), hosts=3, cores=1).digest == plain.digest
    simclock.check_crash_changes_nothing(one_stream(), plain)


def test_a_stream_goes_on_in_a_child_that_is_forked_while_packets_hold_it(simclock):
    run = simclock.run(one_stream("fork"), cores=1)
    assert run.stdout("receiver") == "True\n"


ECHO = """
import socket
connection = socket.create_server(("", 7)).accept()[0]
while request := connection.recv(100):
    connection.send(request)
"""
ASK = """
import socket, time
connection = socket.create_connection(("server", 7))
for _ in range({count}):
    connection.send(b"?")
    connection.recv(100)
    time.sleep(0.001)
"""


@pytest.mark.parametrize("cpu", ["default", "free"])
def test_a_request_and_its_reply_take_few_grants(simclock, cpu):
    def grants(count):
        server = {"run": python(ECHO), "cpu": cpu}
        client = {"run": python(ASK.format(count=count)), "cpu": cpu, "start": "100ms"}
        run = simclock.run({"duration": "60s", "guests": {"server": server, "client": client}}, cores=1)
        return sum(chores(run, "grants").values())

    assert 2 <= (grants(2000) - grants(1000)) / 1000 <= 6
