"""A VM's own timers and its threads' turns across a pause."""

import pytest

from support.small_programs import c_source, compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")


def test_an_alarm_that_came_due_in_a_pause_is_handled_before_the_next_call(simclock):
    source = c_source("vms/alarm_came_due_pause_handled.c")
    guest = {"kind": "vm", "cpu": "modelled", "run": compile_c(simclock, source, "-w")}
    guests = {f"box{number}": guest for number in range(4)}
    events = [{"at": f"{3000 + 2 * number}us", "pause": name, "for": "50ms"} for number, name in enumerate(guests)]
    run = simclock.run({"duration": "1s", "guests": guests, "events": events})
    late = [line for line in simclock("logs", run.dir).stdout.splitlines() if float(line.split()[0]) > 0.05]
    # One of them may have been inside its call.
    assert len(late) <= 1


CLOCKS = '#include "vm_alarms.h"\n'


def test_a_pause_is_no_threads_turn_and_no_cpu_time(simclock):
    source = c_source("vms/pause_no_threads_turn_no.c")
    guests = {"box": {"kind": "vm", "run": compile_c(simclock, CLOCKS + source)}}
    run = simclock.run({"duration": "2s", "guests": guests, "events": [{"at": "20ms", "pause": "box", "for": "500ms"}]})
    first, second = ([float(word) for word in line.split()] for line in run.stdout("box").splitlines())
    for longest_wait, cpu_time in first, second:
        assert longest_wait < 0.005 and cpu_time == pytest.approx(0.04, abs=0.005)


def test_work_between_two_ticks_counts_as_cpu_time(simclock):
    source = c_source("vms/work_between_two_ticks_counts.c")
    run = simclock.run(
        {"duration": "1s", "guests": {"box": {"kind": "vm", "run": compile_c(simclock, CLOCKS + source)}}}
    )
    assert float(run.stdout("box")) == pytest.approx(1, rel=0.05)


REAL_TIME = c_source("vms/real_time.c")


@pytest.mark.parametrize("ending", ["end", "pause", "stop"])
def test_a_busy_real_time_thread_goes_no_further_than_it_may(simclock, ending):
    process = {"command": compile_c(simclock, REAL_TIME), **({"stop": "20ms"} if ending == "stop" else {})}
    scenario = {
        "duration": "20ms" if ending == "end" else "50ms",
        "end_early": False,
        "guests": {"box": {"kind": "vm", "user": "root", "expect": "any", "run": [process]}},
        "events": [{"at": "20ms", "pause": "box"}] if ending == "pause" else [],
    }
    last = float((simclock.run(scenario).dir / "guests/box/files/times").read_text().split()[-1])
    assert 0.019 < last <= (0.0202 if ending == "stop" else 0.02)
