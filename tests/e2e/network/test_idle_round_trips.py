"""An idle round trip against arithmetic, under every CPU model and for both kinds of guest."""

import pytest

from support.eventful import shell

US = 1000
MODELS = [("process", "free"), ("process", "modelled"), ("process", "measured"), ("vm", "free"), ("vm", "modelled")]


@pytest.mark.parametrize("window", [0, 100 * US])
@pytest.mark.parametrize("receive_delay", [0, 1800, 1000 * US])
def test_a_ping_takes_the_topologys_time(simclock, window, receive_delay):
    """From the request's leaving to the answer's delivery, so no program computes in it."""
    guests = {}
    for kind, cpu in MODELS:
        guests[f"{kind}-{cpu}"] = shell("sleep 2", kind, cpu=cpu)
        guests[f"asks-{kind}-{cpu}"] = shell(f"sleep 1; ping -c 3 -i 0.2 {kind}-{cpu}", kind, cpu=cpu)
    network = {"receive_delay": f"{receive_delay}ns"}
    trace = simclock.run({"duration": "3s", "window": f"{window}ns", "network": network, "guests": guests}).trace()
    topology = 4 * (10 * US + 98) + receive_delay  # 122 bytes take 98 ns on each link.
    for name in (f"asks-{kind}-{cpu}" for kind, cpu in MODELS):
        requests, answers = ([row for row in trace if row[end] == name] for end in ("src", "dst"))
        extras = [answer["delivered_ns"] - request["sent_ns"] - topology for request, answer in zip(requests, answers)]
        assert len(extras) == 3 and 0 <= min(extras) and max(extras) <= 10 * US + 2 * window, (name, extras)
