"""`trace --format usage`, against arithmetic and the guests' own /proc."""

import re

import pytest

from checker.tapes import HEAD, Cursor, COLUMNS, USAGE_COLUMNS, whole_segments
from support.releases import RELEASED
from support.small_programs import c_source, compile_c

INTERVAL = 100_000_000
MIB = 1 << 20


def guests_in_modes(simclock, **guests):
    """Slow cores, so that a busy second is little work."""
    program = compile_c(simclock, c_source("results/known_usage.c"))
    return {
        name: {"run": f"{program} {mode}", "expect": "running", "cpu": {"speed": 0.1}, **keys}
        for name, (mode, keys) in guests.items()
    }


def figures(rows, *keys):
    return [tuple(row[key] for key in keys) for row in rows]


def total(rows, key):
    return sum(row[key] for row in rows)


def test_cores_queues_and_disks_give_what_arithmetic_does(simclock):
    guests = guests_in_modes(
        simclock,
        one=("threads", {}),
        two=("threads", {"cpu": {"speed": 0.1, "cores": 2}}),
        spinner=("spin", {}),
        free=("spin", {"cpu": "free"}),
        saver=("disk", {"disk": {"fsync": "1s", "spread": 0}}),
    )
    run = simclock.run({"duration": "2050ms", "guests": guests})
    rows = {name: run.trace(name, "usage") for name in guests}
    assert (
        list(rows["one"][0])[:7] == "time_ns guest cpu_ns run_queue_ns disk_busy_ns disk_wait_ns memory_bytes".split()
    )

    assert figures(rows["one"][1:3], "cpu_ns", "run_queue_ns") == [(INTERVAL, 2 * INTERVAL)] * 2
    assert figures(rows["two"][1:3], "cpu_ns", "run_queue_ns") == [(2 * INTERVAL, INTERVAL)] * 2
    assert [row["time_ns"] // INTERVAL for row in rows["one"]] == [0, 1, 2, 3, 4], "an idle guest has no rows"
    for name in "spinner", "free":
        assert [row["cpu_ns"] for row in rows[name][1:]] == [INTERVAL] * 19 + [INTERVAL // 2]
    assert rows["free"][0]["memory_bytes"] == ""

    saver = rows["saver"]
    waiting = figures(saver[1:10], "cpu_ns", "disk_busy_ns", "disk_wait_ns", "disk_queue_ns")
    assert waiting == [(0, INTERVAL, INTERVAL, INTERVAL)] * 9
    assert total(saver, "disk_wait_ns") == pytest.approx(1e9 + 4 * MIB, abs=1e6)
    assert (total(saver, "disk_written_bytes"), total(saver, "disk_flushes")) == (4 * MIB, 1)


def test_a_wait_has_its_rows_though_nothing_else_happens_and_a_kill_ends_it(simclock):
    guests = guests_in_modes(simclock, saver=("disk", {"disk": {"fsync": "5s", "spread": 0}, "expect": "any"}))
    run = simclock.run({"duration": "1000h", "guests": guests, "events": [{"at": "1030ms", "kill": "saver"}]})
    rows = run.trace(format="usage")
    assert figures(rows[1:], "disk_wait_ns", "disk_busy_ns") == [(INTERVAL, INTERVAL)] * 9 + [(30_000_000,) * 2]
    assert rows[-1]["memory_bytes"] == 0 < rows[-2]["memory_bytes"]


@pytest.mark.parametrize("kind", ["process", "vm"])
def test_the_sums_are_those_of_the_guests_own_proc(simclock, vm_kernel, kind):
    guests = guests_in_modes(simclock, box=("mixed", {"kind": kind, "cpu": "default"}))
    run = simclock.run({"duration": "1500ms", "guests": guests})
    rows, proc = run.trace(format="usage"), run.stdout("box")
    user, nice, system, _, _, irq, softirq = map(int, proc.split()[1:8])
    assert total(rows, "cpu_ns") / 1e7 == pytest.approx(user + nice + system + irq + softirq, abs=3)
    assert total(rows, "user_ns") / 1e7 == pytest.approx(user, abs=3)
    assert figures(rows[1:3], "cpu_ns") == [(INTERVAL,)] * 2
    assert rows[1]["run_queue_ns"] == pytest.approx(2 * INTERVAL, rel=0.05)
    held = sum(int(re.search(rf"^{line}:\s*(\d+)", proc, re.MULTILINE)[1]) << 10 for line in ["AnonPages", "Shmem"])
    assert rows[-1]["memory_bytes"] == pytest.approx(held, abs=MIB // 8) and held > 20 * MIB
    assert total(rows, "disk_written_bytes") == pytest.approx(4 * MIB, rel=0.02)
    if kind == "process":
        assert total(rows, "disk_busy_ns") // 1_000_000 == int(re.search(r" vda (.*)", proc)[1].split()[9])


def test_the_rows_are_the_same_under_every_plan_and_through_a_crash(simclock, vm_kernel):
    guests = guests_in_modes(
        simclock,
        mixed=("mixed", {"cpu": {"speed": 0.1, "cores": 2}, "start": "600ms"}),
        spinner=("spin", {}),
        saver=("disk", {"disk": {"fsync": "1500ms"}}),
        box=("disk", {"kind": "vm", "cpu": "default", "disk": {"fsync": "600ms"}}),
    )
    guests["pinger"] = {"count": 2, "run": "ping -q -i 0.02 mixed", "expect": "running"}
    events = [{"at": "450ms", "pause": "spinner", "for": "230ms"}, {"at": "1350ms", "kill": "box", "for": "200ms"}]
    scenario = {"duration": "2s", "guests": guests, "events": events}
    plain = simclock.run(scenario, cores=1)
    crashed = simclock.check_crash_changes_nothing(scenario, plain)
    rows = plain.trace(format="usage")
    assert crashed.trace(format="usage") == rows and len({row["guest"] for row in rows}) == 6
    assert all(isinstance(value, int) for row in rows for key, value in row.items() if key != "guest")


def test_a_light_guests_row_takes_few_bytes(simclock):
    guests = {"g": {"count": 100, "run": "ping -q -i 0.05 g{{(index + 1) % count}}", "expect": "running"}}
    run = simclock.run({"duration": "3s", "guests": guests}, cores=1)
    stored = 0
    for tape in run.dir.glob("records/*.tape"):
        for _, _, segment in whole_segments(tape.read_bytes()):
            sizes = Cursor(segment, HEAD.size)
            stored += sum([sizes.number() for _ in range(2 * (len(COLUMNS) + USAGE_COLUMNS))][1::2][len(COLUMNS) :])
    assert len(run.trace(format="usage")) == 3000 and 0 < stored < 10 * 3000


def test_an_earlier_releases_run_says_that_it_has_none(simclock):
    said = simclock("trace", RELEASED / "format-1-agents-5/full", format="usage", status=2).stderr
    assert "did not record usage" in said
