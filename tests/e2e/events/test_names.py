"""Aliases, fixed and new addresses, and faults of the name server, as the C library sees them."""

import json

import pytest
from pytest import approx

from support.eventful import KINDS, happened, python

pytestmark = pytest.mark.parametrize("kind", KINDS)


def test_guests_have_the_names_and_addresses_that_they_are_given(simclock, kind):
    server = """
        print(socket.gethostname(), open("/etc/hostname").read().strip(), socket.gethostbyname(socket.gethostname()))
        listener = socket.create_server(("{{ip}}", 7))
        listener.accept()[0].sendall(b"{{name}}")
    """
    client = """
        until(1)
        for name in ("db", "PG1", "node0.example", "elsewhere"):
            print(sorted(socket.gethostbyname_ex(name)[2]))
        for name in ("pg0", "pg1"):
            peer = socket.create_connection((name, 7))
            print(peer.recv(9), peer.getsockname()[0])
    """
    db = python(server, kind, count=2, aliases=["pg{{index}}", "db"], hostname="node{{index}}.example")
    db |= {"address": "10.0.0.1", "members": {"db1": {"address": "172.20.0.{{index + 4}}"}}}
    guests = {"client": python(client, kind, names={"elsewhere": ["1.2.3.4", "1.2.3.5"]}), "db": db}
    run = simclock.run({"duration": "9s", "guests": guests})
    assert run.stdout("db1") == "node1.example node1.example 172.20.0.5\n"
    assert run.stdout("client").splitlines() == [
        "['10.0.0.1', '172.20.0.5']",
        "['172.20.0.5']",
        "['10.0.0.1']",
        "['1.2.3.4', '1.2.3.5']",
        "b'db0' 10.0.0.2",
        "b'db1' 10.0.0.2",
    ]
    run.verify()


def test_names_resolve_slowly_or_not_at_all(simclock, kind):
    script = """
        for at in (1, 3, 5, 20):
            until(at)
            try:
                answer = socket.gethostbyname("b")
            except socket.gaierror as error:
                answer = error.errno
            print(json.dumps([answer, time.monotonic() - 100 - at]))
    """
    guests = {"a": python(script, kind, dns={"latency": "20ms"}), "b": python("pass")}
    settings = {"0.5s": {"latency": "700ms"}, "2.5s": {"errors": "100%"}, "4.5s": {"loss": "100%"}}
    events = [{"at": at, "guest": "a", "set": {"dns": dns}, "for": "1.9s"} for at, dns in settings.items()]
    events[-1]["for"] = "15s"
    scenario = {"duration": "1min", "guests": guests, "events": events}
    run = simclock.run(scenario)
    # glibc asks twice, and waits 5 s for each answer.
    again = -3
    expected = [("10.0.0.2", 0.7), (again, 0.04), (again, 10), ("10.0.0.2", 0.02)]
    answers = [json.loads(line) for line in run.stdout("a").splitlines()]
    assert answers == [[answer, approx(took, abs=0.012)] for answer, took in expected]
    simclock.check_crash_changes_nothing(scenario, run, after=1.1)


def test_a_guest_comes_back_with_a_new_address(simclock, kind):
    server = """
        print("up at", socket.gethostbyname("db"), socket.gethostbyname(socket.gethostname()))
        listener = socket.create_server(("", 7))
        while True:
            peer = listener.accept()[0]
            peer.sendall(peer.getsockname()[0].encode())
    """
    client = """
        for at in (0.5, 3, 6):
            until(at)
            for host in ("db", "10.0.0.1"):
                try:
                    print(socket.create_connection((host, 7), 0.3).recv(99).decode())
                except TimeoutError:
                    print("silence")
    """
    events = [{"when": {"printed": "up", "by": "db"}, "delay": "1s", "kill": "db", "for": "1s", "address": "new"}]
    events += [{"at": "4s", "kill": "db"}, {"at": "5s", "start": "db", "address": "192.168.7.7"}]
    guests = {"db": python(server, kind, expect="running"), "client": python(client, kind)}
    scenario = {"duration": "9s", "guests": guests, "events": events}
    run = simclock.run(scenario)
    assert run.stdout("client").split() == ["10.0.0.1", "10.0.0.1", "10.0.0.3", "silence", "192.168.7.7", "silence"]
    assert run.stdout("db").splitlines() == [f"up at {ip} {ip}" for ip in ("10.0.0.1", "10.0.0.3", "192.168.7.7")]
    assert happened(run, "move") == happened(run, "start")
    run.verify()
    simclock("trace", run.dir, format="hops")
    simclock.check_crash_changes_nothing(scenario, run, after=2.5)


@pytest.mark.parametrize("options", ["", "edns0", "use-vc"])
def test_a_name_gives_all_the_guests_that_share_it(simclock, kind, options):
    script = """
        own = socket.create_server(("", 53)), socket.socket(type=socket.SOCK_DGRAM)
        own[1].bind(("", 53))
        began = time.monotonic()
        print(len({each[4][0] for each in socket.getaddrinfo("peers", 7, socket.AF_INET)}))
        print(round(time.monotonic() - began))
    """
    client = python(script, kind, dns={"latency": "1s"}, env={"RES_OPTIONS": options})
    peers = {"count": 600, "aliases": ["peers"], "run": "true", "start": "1h", "expect": "any"}
    run = simclock.run({"duration": "20s", "guests": {"client": client, "peer": peers}}, cores=3)
    # glibc asks four times, as its buffer grows, and asks again over TCP for an answer that is cut short.
    assert run.stdout("client").split() == ["600", "4" if options == "use-vc" else "8"]


def test_a_client_that_closes_amid_a_query_gets_its_earlier_answers(simclock, kind):
    script = r"""
        server = [line.split()[1] for line in open("/etc/resolv.conf") if line.startswith("nameserver")][0]
        query = b"\0\7\1\0\0\1\0\0\0\0\0\0\6client\0\0\1\0\1"
        stream = socket.create_connection((server, 53))
        stream.sendall(len(query).to_bytes(2, "big") + query + b"\0\x20half"), stream.shutdown(socket.SHUT_WR)
        time.sleep(2)
        print(stream.recv(999)[2:4].hex(), stream.recv(999))
    """
    run = simclock.run({"duration": "9s", "guests": {"client": python(script, kind, dns={"latency": "1s"})}})
    assert run.stdout("client") == "0007 b''\n"
