"""A VM's own timers across a pause."""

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
