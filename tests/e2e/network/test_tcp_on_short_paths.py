"""Our TCP against a VM guest's, where round trips are shorter than a tick or packets are reordered."""

import statistics

import pytest

from support.harness import BUILD
from support.open_bugs import on_the_way, open_bug
from support.small_programs import c_source, compile_c

FLOW = str(BUILD / "benchmarks/flow")
DEEP = {"bandwidth": "1Gbps", "queue": "4MB"}


def our_times_and_linuxs(
    simclock,
    round_trip_us,
    link,
    megabytes,
    transfers=15,
    reorder=0,
    reader=(FLOW, "sink"),
    role="send",
):
    def scenario(kind):
        # With free computing, no price decides which packets are lost.
        access = {"latency": "2us"}
        common = {"kind": kind, "cpu": "free", "access": access}
        sink = {"at": "far", "run": list(reader), "expect": "running", "access": access | {"reorder": reorder}}
        command = [FLOW, role, "sink", str(megabytes * 10**6), str(transfers), "0"]
        sender = {"at": "near", "run": [{"command": command, "start": "100ms"}]}
        path = {"between": ["near", "far"], "bandwidth": "10Gbps", "latency": f"{round_trip_us // 2 - 4}us", **link}
        network = {"routers": ["near", "far"], "links": [path]}
        guests = {"sink": common | sink, "sender": common | sender}
        return {"duration": "1h", "trace": "off", "network": network, "guests": guests}

    runs = [simclock.start(scenario(kind), cores=1) for kind in ("process", "vm")]
    return [list(map(float, run.wait().stdout("sender").split())) for run in runs]


def time_over_linuxs(*arguments, typical=statistics.median, **keys):
    """Usually the median, as a rare timeout lasts as long as many transfers."""
    ours, linuxs = map(typical, our_times_and_linuxs(*arguments, **keys))
    return ours / linuxs


@pytest.mark.parametrize("round_trip_us, loss, megabytes", [(20, "0.3%", 5), (60, "0.1%", 8), (200, "0.3%", 5)])
def test_transfers_with_loss(simclock, vm_kernel, round_trip_us, loss, megabytes):
    assert time_over_linuxs(simclock, round_trip_us, {"loss": loss}, megabytes) == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("round_trip_us, megabytes", [(200, 2), (10_000, 1)])
def test_transfers_with_reordering(simclock, vm_kernel, round_trip_us, megabytes):
    assert time_over_linuxs(simclock, round_trip_us, DEEP, megabytes, reorder="10%") == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("kilobytes", [20, 25, 30, 40, 50, 70])
def test_a_short_transfer_through_any_one_shallow_queue(simclock, vm_kernel, kilobytes):
    link = {"bandwidth": "5Gbps", "queue": f"{kilobytes}KB"}
    assert time_over_linuxs(simclock, 200, link, 3, transfers=3) == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize("kilobytes", [25, 40])
def test_a_short_transfer_through_a_shallow_queue_on_a_longer_path(simclock, vm_kernel, kilobytes):
    link = {"bandwidth": "1Gbps", "queue": f"{kilobytes}KB"}
    assert time_over_linuxs(simclock, 500, link, 4, transfers=3) == pytest.approx(1, abs=0.1)


LATE_READER = c_source("network/late_reader.c")


def test_a_shallow_queue_before_a_reader_that_wakes_late(simclock, vm_kernel):
    """Half a microsecond decides which segment is lost, and Linux's own transfers lie 50% apart. So each has other jitter."""
    reader = [compile_c(simclock, LATE_READER)]
    link = {"bandwidth": "5Gbps", "queue": "20KB", "jitter": "2us"}
    times = our_times_and_linuxs(simclock, 200, link, 3, transfers=301, reader=reader)
    # A timeout is left to chance in either kind, and lasts as long as fifteen transfers. So those are counted apart.
    ours, linuxs = ([time for time in kind if time < 0.2] for kind in times)
    assert statistics.mean(ours) == pytest.approx(statistics.mean(linuxs), rel=0.06)
    # Each has about six, and chance parts two such counts by more than nine less than once in a hundred times.
    assert abs(len(ours) - len(linuxs)) <= 9


def test_single_paths_with_no_jitter_before_a_reader_that_wakes_late(simclock, vm_kernel):
    reader = [compile_c(simclock, LATE_READER)]
    link = {"bandwidth": "5Gbps", "queue": "20KB"}
    ratios = [time_over_linuxs(simclock, trip, link, 3, transfers=3, reader=reader) for trip in (180, 200)]
    assert ratios == pytest.approx([1, 1], abs=0.1)


@pytest.mark.parametrize("latency", ["91.12us", "91.3us", "101.3us"])
def test_a_single_path_on_which_half_a_microsecond_decides(simclock, vm_kernel, latency):
    link = {"bandwidth": "5Gbps", "queue": "20KB", "latency": latency}
    ratio = time_over_linuxs(simclock, 190, link, 3, transfers=3, reader=[compile_c(simclock, LATE_READER)])
    assert ratio == pytest.approx(1, abs=0.1)


@open_bug("a process guest's sleep has no timer slack, so its transfer begins 50 µs sooner in a tick")
def test_a_single_path_from_a_sender_with_the_usual_timer_slack(simclock, vm_kernel):
    with on_the_way():
        link = {"bandwidth": "5Gbps", "queue": "20KB", "latency": "91.3us"}
        reader = [compile_c(simclock, LATE_READER)]
        ratio = time_over_linuxs(simclock, 190, link, 3, transfers=3, reader=reader, role="send-with-slack")
    assert ratio == pytest.approx(1, abs=0.1)


@open_bug("a VM's sender pays for a call when it reads its clock, so its transfer begins half a microsecond later")
def test_a_transfer_whose_window_meets_the_edge_of_its_buffer(simclock, vm_kernel):
    with on_the_way():
        link = {"bandwidth": "5Gbps", "queue": "20KB", "latency": "101us"}
        reader = [compile_c(simclock, LATE_READER)]
        ratio = time_over_linuxs(simclock, 210, link, 3, transfers=3, reader=reader, typical=min)
    assert ratio == pytest.approx(1, abs=0.1)
