"""From a `reseed` on, all chance is drawn anew, and nothing before it changes."""

import pytest
import yaml

from support.eventful import KINDS, SECOND, happened, python

# A line for each source of chance, before 2 s and again after it.
DRAWS = """
    file = os.open("file", os.O_CREAT | os.O_WRONLY)
    def sync_time():
        os.pwrite(file, b"x", 0)
        began = time.monotonic()
        try:
            os.fdatasync(file)
        except OSError:
            return "failed"
        return round((time.monotonic() - began) * 1000)

    def port():
        with socket.socket(type=socket.SOCK_DGRAM) as each:
            each.bind(("", 0))
            return each.getsockname()[1]

    for start in 1, 2.5:
        until(start)
        print("bytes", os.urandom(8).hex())
        print("ports", port(), port())
        print("syncs", *(sync_time() for _ in range(12)))
"""
SENDS = """
    out = socket.socket(type=socket.SOCK_DGRAM)
    out.bind(("", 9))
    for tick in range(200):
        until(1.0025 + tick / 100)
        out.sendto(b"x", ("10.0.7.1", 7000))
"""
SINK = 'sink = socket.socket(type=socket.SOCK_DGRAM); sink.bind(("", 7000)); until(3.5)'


def drawing(kind, seed):
    return {
        "duration": "9s",
        "guests": {"a": python(DRAWS, kind, disk={"fsync": "20ms", "spread": "100%"})},
        "events": [] if seed is None else [{"at": "2s", "reseed": seed}],
    }


@pytest.mark.parametrize("kind", KINDS)
def test_a_guest_draws_anew_from_that_instant(simclock, kind):
    runs = [simclock.run(drawing(kind, seed)) for seed in (None, 7, 8)]
    lines = list(zip(*(run.stdout("a").splitlines() for run in runs)))
    assert [len(set(each)) for each in lines] == [1, 1, 1, 3, 3, 3]
    assert happened(runs[1], "reseed") == [(2, "a")]
    assert runs[1].summary["missed_events"] == 0
    as_drawn = yaml.safe_load(simclock("events", runs[1].dir).stdout)
    assert simclock.run(drawing(kind, None) | as_drawn).digest == runs[1].digest


def sending(link, seed, background=()):
    return {
        "duration": "9s",
        "network": {
            "routers": ["west", "east"],
            "links": [{"between": ["west", "east"], **link}],
            "background": list(background),
        },
        "guests": {
            "a": python(SENDS, at="west", cpu="free"),
            "b": python(SINK, at="east", address="10.0.7.1", cpu="free"),
        },
        "events": [] if seed is None else [{"at": "2s", "reseed": seed}],
    }


@pytest.mark.parametrize(
    "link, background",
    [
        ({"loss": "30%"}, []),
        ({"jitter": "1ms"}, []),
        ({"bandwidth": "100Mbps"}, [{"between": ["west", "east"], "rate": "80Mbps"}]),
    ],
)
def test_a_link_draws_anew_from_that_instant(simclock, link, background):
    def fates(run, is_late):
        rows = [row for row in run.trace() if (row["sent_ns"] >= 2 * SECOND) == is_late]
        assert len(rows) == 100
        return tuple(row["fate"] == "delivered" and row["arrival_ns"] - row["sent_ns"] for row in rows)

    runs = [simclock.run(sending(link, seed, background)) for seed in (None, 7, 8)]
    assert len({fates(run, False) for run in runs}) == 1
    assert len({fates(run, True) for run in runs}) == 3
    runs[1].verify()
    assert runs[1].trace(format="hops")  # It draws the same again, or refuses.
    simclock.run(sending(link, None, background), until="1.5s", save="state")
    branch = simclock.run(sending(link, 7, background), hosts=2, **{"from": "state"})
    assert "goes on from the saved state" in branch.said
    assert branch.digest == runs[1].digest


def test_a_saved_state_takes_a_reseed(simclock):
    simclock.run(drawing("process", 8), until="1.9s", save="state")
    branch = simclock.run(drawing("process", 7), **{"from": "state"})
    assert "goes on from the saved state" in branch.said
    assert branch.digest == simclock.run(drawing("process", 7)).digest


def test_a_reseed_cannot_wait_for_a_when_if_a_link_draws(simclock):
    scenario = sending({"loss": "1%"}, None) | {"events": [{"when": {"started": "a"}, "reseed": 1}]}
    assert "needs an 'at'" in simclock("check", simclock.scenario_file(scenario), status=2).stderr
