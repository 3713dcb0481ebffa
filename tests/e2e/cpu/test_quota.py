"""`cpu.quota` throttles as a cgroup's cpu.max does. A VM's Linux is the oracle, and so is arithmetic."""

import statistics

import pytest

from support.eventful import KINDS, of_kind, shell
from support.small_programs import compile_c

# Some threads compute. The first prints each stall of its own, and at the end the CPU time of all.
BURNER = r"""
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
static double ms(int clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}
static void* burn(void* unused) {
  for (volatile long turn = 0;; ++turn) {}
}
int main(int count, char** words) {
  pthread_t thread;
  for (int more = atoi(words[1]); --more > 0;) pthread_create(&thread, 0, burn, 0);
  for (double last = ms(CLOCK_MONOTONIC) - 1e5, now; last < atoi(words[2]); last = now) {
    for (volatile int turn = 0; turn < 20000; ++turn) {}
    if ((now = ms(CLOCK_MONOTONIC) - 1e5) - last > 5) printf("%f %f\n", now, now - last);
  }
  printf("%f %f\n", ms(CLOCK_MONOTONIC) - 1e5, ms(CLOCK_PROCESS_CPUTIME_ID));
}
"""


def burning(simclock, threads, cpu, events=(), kind="process", until=1200):
    guest = {**of_kind(kind), "run": f"{compile_c(simclock, BURNER, '-pthread')} {threads} {until}", "cpu": cpu}
    return {"duration": "9s", "guests": {"box": guest}, "events": list(events)}


def stalls_and_share(run):
    *stalls, (elapsed, used) = (tuple(map(float, line.split())) for line in run.stdout("box").splitlines())
    return stalls, used / elapsed


@pytest.mark.parametrize(
    "threads, cpu, stall",
    [
        (1, {"quota": 0.25}, 75),
        (4, {"cores": 4, "quota": 0.6}, 85),
        (2, {"cores": 4, "quota": 1.5}, 25),
        (1, {"quota": 0.5, "period": "20ms"}, 10),
    ],
)
def test_threads_run_until_the_quota_is_gone_and_then_all_stall(simclock, threads, cpu, stall):
    stalls, share = stalls_and_share(simclock.run(burning(simclock, threads, cpu)))
    period = 20 if "period" in cpu else 100
    assert len(stalls) >= 1200 / period - 1
    for (before, _), (end, length) in zip(stalls[1:], stalls[2:]):
        assert length == pytest.approx(stall, abs=0.3) and end - before == pytest.approx(period, abs=0.2)
    assert share == pytest.approx(cpu["quota"], rel=0.09)


def test_a_guest_within_its_quota_never_stalls(simclock):
    stalls, share = stalls_and_share(simclock.run(burning(simclock, 1, {"cores": 4, "quota": 1.5}, until=400)))
    assert stalls == [] and share == pytest.approx(1, rel=0.01)


def test_events_set_it_and_both_kinds_of_guest_agree(simclock):
    events = [
        {"at": "1s", "guest": "box", "set": {"cpu": {"quota": "max"}}, "for": "300ms"},
        {"at": "1.5s", "guest": "box", "set": {"cpu": {"quota": 0.6}}},
    ]
    shares = []
    for kind in KINDS:
        stalls, share = stalls_and_share(simclock.run(burning(simclock, 1, {"quota": 0.2}, events, kind, 2400)))
        shares.append(share)

        def between(start, end):
            return [length for at, length in stalls if start < at < end]

        # Linux looks only at each tick of 10 ms, and makes up for the excess in the next period.
        assert statistics.mean(between(200, 990)) == pytest.approx(80, abs=3), kind
        assert between(1010, 1300) == [], kind
        assert statistics.mean(between(1700, 2400)) == pytest.approx(40, abs=3), kind
    assert shares[0] == pytest.approx(shares[1], rel=0.08)


@pytest.mark.parametrize("kind", KINDS)
def test_a_loop_that_is_skipped_is_throttled_too_and_the_kernel_still_answers(simclock, kind):
    spin = compile_c(simclock, "int main(void) { for (;;) {} }")
    script = "cd /sys/fs/cgroup; cat cpu.max; /home/guest/spin & sleep 2; cat cpu.stat; kill $!"
    box = shell(script, kind, cpu={"quota": 0.1}, files={"spin": str(spin)})
    run = simclock.run({"duration": "9s", "guests": {"box": box, "pinger": shell("ping -c 50 -i 0.031 box")}})
    limit, *lines = run.stdout("box").splitlines()
    figures = {name: int(value) for name, value in map(str.split, lines)}
    assert limit == "10000 100000"
    assert figures["usage_usec"] == pytest.approx(10_000 * figures["nr_periods"], rel=0.1)
    assert figures["throttled_usec"] == pytest.approx(90_000 * figures["nr_throttled"], rel=0.1)
    assert figures["nr_throttled"] >= 19
    assert float(run.stdout("pinger").split("/")[-2]) < 1, "the longest round trip, in ms"


def test_it_goes_through_a_pause_a_kill_and_a_lost_host(simclock):
    events = [{"at": "230ms", "pause": "box", "for": "250ms"}, {"at": "700ms", "kill": "box", "for": "10ms"}]
    scenario = burning(simclock, 2, {"cores": 2, "quota": 0.3}, events, until=1500)
    plain = simclock.run(scenario)
    assert all(length == pytest.approx(85, abs=0.3) for _, length in stalls_and_share(plain)[0][-5:])
    simclock.check_crash_changes_nothing(scenario, plain)


@pytest.mark.parametrize("kind", KINDS)
def test_its_files_lie_on_a_cgroup_file_system(simclock, kind):
    """Java 21 believes no other."""
    box = shell("stat -f -c %T /sys/fs/cgroup /sys/fs/cgroup/cpu.max /sys/fs", kind, cpu={"quota": 0.5})
    run = simclock.run({"duration": "9s", "guests": {"box": box}})
    assert run.stdout("box").split() == ["cgroup2fs", "cgroup2fs", "sysfs"]


def test_a_jvm_sizes_its_pools_by_it(simclock):
    java = "java -XX:+PrintFlagsFinal -version"
    guests = {name: {"run": java, "cpu": {"cores": 8} | more} for name, more in [("a", {"quota": 2}), ("b", {})]}
    run = simclock.run({"duration": "60s", "guests": guests})
    threads = [
        line.split()[3] for name in guests for line in run.stdout(name).splitlines() if " ParallelGCThreads " in line
    ]
    assert threads == ["2", "8"]
