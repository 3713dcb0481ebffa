"""A transfer that begins on the same nanosecond in both kinds of guest loses the same segments, and takes the same time."""

import pytest

from support.harness import BUILD
from support.open_bugs import on_the_way, open_bug
from support.small_programs import c_source, compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")


def ours_and_linuxs(simclock, nanoseconds, kilobytes, gigabits, is_reader_late, *starts):
    sender = [compile_c(simclock, c_source("network/punctual_sender.c")), *map(str, starts)]
    reader = [str(BUILD / "benchmarks/flow"), "sink"]
    if is_reader_late:
        reader = [compile_c(simclock, c_source("network/late_reader.c"))]
    link = {"latency": f"{nanoseconds}ns", "queue": f"{kilobytes}KB", "bandwidth": f"{gigabits}Gbps"}
    network = {"routers": ["near", "far"], "links": [{"between": ["near", "far"], **link}]}

    def scenario(kind):
        common = {"kind": kind, "cpu": "free", "access": {"latency": "2us"}}
        guests = {
            "sink": common | {"at": "far", "run": reader, "expect": "running"},
            "sender": common | {"at": "near", "run": sender},
        }
        return {"duration": "1min", "trace": "off", "network": network, "guests": guests}

    runs = [simclock.start(scenario(kind), cores=1) for kind in ("process", "vm")]
    return [list(map(int, run.wait().stdout("sender").split())) for run in runs]


PATHS = {
    "a tick falls in the handshake": (197_156, 25, 1, True, 620_785),
    "a round ends in a long read": (56_847, 25, 5, True, 652_084),
    "short records wait behind a hole": (90_116, 15, 5, True, 661_691),
    "a lone segment ends a write": (36_719, 10, 5, False, 366_670),
}


@pytest.mark.parametrize("path", PATHS)
def test_a_transfer_takes_linuxs_time_when(simclock, path):
    ours, linuxs = ours_and_linuxs(simclock, *PATHS[path])
    assert ours == pytest.approx(linuxs, rel=0.002)


def test_a_start_that_is_later_by_the_timer_slack_moves_both_kinds_alike(simclock):
    ours, linuxs = ours_and_linuxs(simclock, 91_300, 20, 5, True, 563_200, 613_200)
    assert ours == pytest.approx(linuxs, rel=0.002) and linuxs[0] > 1.2 * linuxs[1]


@open_bug("Linux's cube root is a little too large for some windows, and CUBIC then holds such a window for 31 ms")
def test_a_transfer_on_which_the_rounding_of_a_cube_root_decides(simclock):
    with on_the_way():
        ours, linuxs = ours_and_linuxs(simclock, 27_790, 15, 5, True, 12_730)
    assert ours == pytest.approx(linuxs, rel=0.1)
