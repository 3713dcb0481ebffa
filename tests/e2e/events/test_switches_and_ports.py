"""Switches that fail, and partitions for some ports."""

import pytest
import yaml

from support.eventful import KINDS, SECOND, happened, python, shell

MS = SECOND // 1000
# n0 and n1 are at leaf 0, n2 is at leaf 1 and n3 at leaf 2. Each uses several ports, so that both spines are used.
LEAF_OF = {"n0": 0, "n1": 0, "n2": 1, "n3": 2}
TALK = """
    peers = [socket.gethostbyname(f"n{number}") for number in range(4) if f"n{number}" != socket.gethostname()]
    out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    ears = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for port in range(6)]
    for port, ear in enumerate(ears):
        ear.bind(("", 7000 + port))
    until(0.4)
    print("talking")
    for tick in range(100):
        until(0.505 + tick / 100)
        for peer in peers:
            for port in range(6):
                out.sendto(b"x", (peer, 7000 + port))
"""


def racks(events, kind="process", **network):
    talkers = python(TALK, kind, count=4, cpu="free", at=[f"dc.leaf{leaf}" for leaf in LEAF_OF.values()])
    return {
        "duration": "5s",
        "network": {"fabrics": {"dc": {"leaf_spine": {"leaves": 3, "spines": 2}}}, **network},
        "guests": {"n": talkers},
        "events": events,
    }


def down(router, at="700ms", length="200ms"):
    return {"at": at, "router": router, "set": {"down": True}, "for": length}


def checked_trace(run):
    run.verify()
    assert all(hop["matches_trace"] for hop in run.trace(format="hops"))
    assert run.summary["missed_events"] == 0
    return run.trace()


@pytest.mark.parametrize("kind", KINDS)
def test_a_failed_leaf_cuts_its_guests_off_even_from_each_other(simclock, kind):
    run = simclock.run(racks([down("dc.leaf0")], kind))
    trace = [packet for packet in checked_trace(run) if packet["protocol"] == "udp"]
    assert len(trace) == 100 * 4 * 3 * 6
    for packet in trace:
        is_at_leaf = 0 in (LEAF_OF[packet["src"]], LEAF_OF[packet["dst"]])
        # The others learn of its return only after `reconverge`.
        until = 900 if LEAF_OF[packet["src"]] == LEAF_OF[packet["dst"]] else 950
        assert (packet["fate"] != "delivered") == (is_at_leaf and 700 * MS <= packet["sent_ns"] < until * MS), packet
    assert happened(run, "router") == [(0.7, "n0", "n1")] and happened(run, "unset") == [(0.9, "n0", "n1")]
    assert not happened(run, "set")
    simclock("report", run.dir)
    assert "down=true on the router dc.leaf0" in (run.dir / "report.html").read_text()


def test_the_only_switch_can_fail(simclock):
    guests = {"a": shell("ping -c 3 -i 0.2 -W 1 b"), "b": shell("sleep 1")}
    run = simclock.run({"duration": "5s", "guests": guests, "events": [down("switch", "100ms")]})
    assert [packet["fate"] for packet in checked_trace(run) if packet["src"] == "a"].count("link_down") == 1
    assert happened(run, "router") == [(0.1, "a", "b")]


def test_routes_go_round_a_failed_spine(simclock):
    run = simclock.run(racks([down("dc.spine0")]))
    lost = [packet for packet in checked_trace(run) if packet["fate"] != "delivered"]
    assert {packet["sent_ns"] // (10 * MS) for packet in lost} == set(range(70, 75))
    assert {packet["dropped_on"] for packet in lost} == {f"dc.leaf{leaf}>dc.spine0" for leaf in range(3)}


def test_a_failed_router_loses_its_queues_as_its_links_would(simclock):
    slow = {"link": {"bandwidth": "1Mbps"}, "background": [{"between": ["dc.leaf0", "dc.leaf2"], "rate": "500kbps"}]}
    span = {"at": "706ms", "for": "200ms"}
    by_links = [{**span, "link": ["dc.leaf0", f"dc.spine{spine}"], "set": {"down": True}} for spine in range(2)]
    by_links.append({**span, "guest": ["n0", "n1"], "set": {"access": {"down": True}}})
    trace = checked_trace(simclock.run(racks([down("dc.leaf0", "706ms")], **slow)))
    assert trace == simclock.run(racks(by_links, **slow)).trace()
    assert any(packet["fate"] == "link_down" and packet["sent_ns"] < 706 * MS for packet in trace)


@pytest.mark.parametrize("moment", ["at", "when"])
def test_a_router_and_its_links_each_keep_their_own_state(simclock, moment):
    def event(start, **keys):
        cued = {"when": {"printed": "talking", "by": "n0"}, "delay": f"{start - 500}ms"}
        return {**({"at": f"{start}ms"} if moment == "at" else cued), **keys}

    events = [
        event(600, link=["dc.leaf1", "dc.spine0"], set={"down": True}),
        event(600, link=["dc.leaf1", "dc.spine1"], set={"down": True}, **{"for": "100ms"}),
        event(650, router="dc.leaf1", set={"down": True}),
        event(720, link=["dc.leaf1", "dc.spine1"], set={"down": False}),
        event(720, guest="n2", set={"access": {"down": False}}),
        event(800, router="dc.leaf1", set={"down": False}),
    ]
    run = simclock.run(racks(events))
    for packet in checked_trace(run):
        is_cut = "n2" in (packet["src"], packet["dst"]) and 601 * MS <= packet["sent_ns"] < 851 * MS
        assert (packet["fate"] != "delivered") == is_cut, packet
    assert not [
        link
        for link in run.trace(format="links")
        if (link["from"], link["to"]) == ("dc.leaf1", "dc.spine0") and link["start_ns"] > 700 * MS and link["bytes"]
    ]


def test_drawn_racks_and_routers_are_written_out_and_do_not_depend_on_the_hosts(simclock):
    when = {"when": {"printed": "talking", "by": {"at": "dc.leaf1"}}, "delay": "0s..300ms"}
    events = [
        {**when, "router": {"any": "dc.leaf*"}, "set": {"down": True}, "for": "20ms..90ms"},
        {**when, "pause": {"at": {"any": "dc"}}, "for": "5ms"},
        {**down("any", "600ms..900ms"), "count": 2},
        {**when, "partition": [{"at": {"any": "dc"}}, "n"], "ports": ["7001-7002", 7004], "for": "300ms"},
    ]
    scenario = racks(events)
    scenario["guests"]["n"]["expect"] = "any"
    scenario["duration"] = "2s"
    run = simclock.run(scenario)
    assert {packet["fate"] for packet in checked_trace(run)} >= {"partition", "link_down"}
    text = simclock("events", run.dir).stdout
    assert "any" not in text and "*" not in text
    again = simclock.run(scenario | yaml.safe_load(text))
    assert again.digest == run.digest != simclock.run(scenario, set="fault_seed=2").digest
    assert simclock("events", again.dir).stdout == text
    simclock.check_crash_changes_nothing(scenario, run, after=0.7)


@pytest.mark.parametrize("one_way", [False, True])
def test_a_partition_drops_just_the_packets_of_its_ports(simclock, one_way):
    event = {"at": "700ms", "for": "200ms", "partition": [{"at": "dc.leaf0"}, "n"], "ports": [7000, "7003-7004"]}
    run = simclock.run(racks([event | {"one_way": one_way}]))
    for packet in checked_trace(run):
        near, far = (LEAF_OF[packet[end]] == 0 for end in ("src", "dst"))
        crosses = near and not far if one_way else near != far
        is_cut = crosses and packet["dst_port"] in (7000, 7003, 7004) and 700 * MS <= packet["sent_ns"] < 900 * MS
        assert packet["fate"] == ("partition" if is_cut else "delivered"), packet
    assert run.summary["events"][0]["text"].endswith("n0, n1 | n2, n3, ports 7000, 7003-7004")


SERVER = """
    import threading
    def echo(port):
        ear = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        ear.bind(("", port))
        while True:
            ear.sendto(*ear.recvfrom(9000))
    listeners = [socket.create_server(("", port)) for port in (6800, 6801)]
    for port in (6800, 6801):
        threading.Thread(target=echo, args=[port]).start()
    peers = [listener.accept()[0] for listener in listeners]
    until(1.1)
    for peer in peers:
        peer.send(b"x")
"""
CLIENT = """
    until(0.5)
    streams = [socket.create_connection(("server", port)) for port in (6800, 6801)]
    grams = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for port in (6800, 6801)]
    until(1.1)
    for port, gram in zip((6800, 6801), grams):
        gram.sendto(b"x" * 5000, ("server", port))
    import select
    for moment in (1.9, 5):
        until(moment)
        print([int(each in select.select(streams + grams, [], [], 0)[0]) for each in streams + grams])
"""


@pytest.mark.parametrize("kind", KINDS)
def test_replies_and_fragments_are_cut_while_other_ports_and_ping_work(simclock, kind):
    guests = {
        "server": python(SERVER, kind, expect="running"),
        "client": python(CLIENT, kind),
        "pinger": shell("sleep 1.1; ping -c 1 -w 1 server"),
    }
    event = {"at": "1s", "for": "1s", "partition": ["server", ["client", "pinger"]], "ports": 6800}
    run = simclock.run({"duration": "9s", "guests": guests, "events": [event]})
    assert run.stdout("client") == "[0, 1, 0, 1]\n[1, 1, 0, 1]\n"
    checked_trace(run)
