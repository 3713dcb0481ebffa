"""A VM's own timers and its threads' turns across a pause."""

import pytest

from small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")


def test_an_alarm_that_came_due_in_a_pause_is_handled_before_the_next_call(simclock):
    source = """
#include <signal.h>
#include <unistd.h>
static void leave(int number) { _exit(0); }
int main(void) {
  signal(SIGALRM, leave);
  ualarm(20000, 0);
  for (;; write(1, "acted\\n", 6)) for (volatile int turn = 0; turn < 20000; ++turn) continue;
}
"""
    guest = {"kind": "vm", "cpu": "modelled", "run": compile_c(simclock, source, "-w")}
    guests = {f"box{number}": guest for number in range(4)}
    events = [{"at": f"{3000 + 2 * number}us", "pause": name, "for": "50ms"} for number, name in enumerate(guests)]
    run = simclock.run({"duration": "1s", "guests": guests, "events": events})
    late = [line for line in simclock("logs", run.dir).stdout.splitlines() if float(line.split()[0]) > 0.05]
    # One of them may have been inside its call.
    assert len(late) <= 1


CLOCKS = """
#include <stdio.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static double read_clock(int clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}
"""


def test_a_pause_is_no_threads_turn_and_no_cpu_time(simclock):
    source = """
int main(void) {
  const double began = read_clock(CLOCK_MONOTONIC);
  fork();
  double last = 0.53, longest = 0;
  for (double now = 0; now < 0.58;) {
    for (volatile int turn = 0; turn < 300000; ++turn) continue;
    now = read_clock(CLOCK_MONOTONIC) - began;
    if (now - last > longest) longest = now - last;
    if (now > last) last = now;
  }
  printf("%f %f\\n", longest, read_clock(CLOCK_PROCESS_CPUTIME_ID));
  wait(NULL);
}
"""
    guests = {"box": {"kind": "vm", "run": compile_c(simclock, CLOCKS + source)}}
    run = simclock.run({"duration": "2s", "guests": guests, "events": [{"at": "20ms", "pause": "box", "for": "500ms"}]})
    first, second = ([float(word) for word in line.split()] for line in run.stdout("box").splitlines())
    for longest_wait, cpu_time in first, second:
        assert longest_wait < 0.005 and cpu_time == pytest.approx(0.04, abs=0.005)


def test_work_between_two_ticks_counts_as_cpu_time(simclock):
    source = """
int main(void) {
  read_clock(CLOCK_MONOTONIC);  // Its pages come now.
  const double began = read_clock(CLOCK_MONOTONIC), used = read_clock(CLOCK_THREAD_CPUTIME_ID);
  for (volatile int turn = 0; turn < 100000; ++turn) continue;
  printf("%f", (read_clock(CLOCK_THREAD_CPUTIME_ID) - used) / (read_clock(CLOCK_MONOTONIC) - began));
}
"""
    run = simclock.run(
        {"duration": "1s", "guests": {"box": {"kind": "vm", "run": compile_c(simclock, CLOCKS + source)}}}
    )
    assert float(run.stdout("box")) == pytest.approx(1, rel=0.05)


REAL_TIME = """
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <time.h>
int main(void) {
  const int times = open("times", O_WRONLY | O_CREAT, 0644);
  if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){50}) != 0) return 1;
  for (struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now) == 0;) {
    dprintf(times, "%f\\n", now.tv_sec - 100 + now.tv_nsec / 1e9);
    for (volatile int step = 0; step < 20000; ++step) {}
  }
}
"""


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
