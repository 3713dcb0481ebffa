"""A receive buffer grows as Linux's does, through the losses of a shallow queue."""

import pytest

from support.harness import BUILD
from support.small_programs import c_source, compile_c


@pytest.mark.parametrize("read_size", [131072, 500], ids=["quick reader", "reader that lags"])
def test_the_buffer_is_tuned_for_the_same_rate(simclock, vm_kernel, read_size):
    reader = [compile_c(simclock, c_source("network/buffer_watcher.c")), str(read_size)]
    sender = [str(BUILD / "benchmarks/flow"), "send", "sink", "3000000", "1", "0"]
    link = {"between": ["near", "far"], "bandwidth": "5Gbps", "queue": "20KB", "latency": "111.3us"}

    def tuned_for(kind):
        common = {"kind": kind, "cpu": "free", "access": {"latency": "2us"}}
        guests = {
            "sink": {**common, "at": "far", "run": reader},
            "sender": {**common, "at": "near", "run": sender, "start": "100ms", "expect": "any"},
        }
        network = {"routers": ["near", "far"], "links": [link]}
        return int(simclock.run({"duration": "10s", "network": network, "guests": guests}).stdout("sink"))

    # The round that is measured may end a few segments apart.
    assert tuned_for("process") == pytest.approx(tuned_for("vm"), abs=3 * 1448)
