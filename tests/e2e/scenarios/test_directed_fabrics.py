"""A fabric's directed graph gives each direction its own time, or is refused."""

from support.shadow_graphs import gml


def ping_across(simclock, latencies_ns):
    (simclock.folder / "g.gml").write_text(gml(latencies_ns, {}, directed=1))
    guests = {"a": {"at": "g.0", "run": "ping -c 1 b"}, "b": {"at": "g.1", "run": "sleep 1"}}
    return {"duration": "2s", "network": {"fabrics": {"g": {"file": "g.gml"}}}, "guests": guests}


def test_an_edge_and_its_reverse_have_their_own_latencies(simclock):
    run = simclock.run(ping_across(simclock, {(1, 0): 50_000_000, (0, 1): 10_000_000}))
    assert [(each["arrival_ns"] - each["sent_ns"]) // 1_000_000 for each in run.trace()] == [10, 50]


def test_a_one_way_edge_is_no_short_cut_back(simclock):
    ring = {(0, 1): 1_000_000, (1, 2): 50_000_000, (2, 0): 50_000_000}
    assert "is one way" in simclock.run(ping_across(simclock, ring), status=2).said
