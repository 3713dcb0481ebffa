"""`cpu: measured` charges neither for the simulator's own traps, nor twice for a page."""

import pytest

from support.open_bugs import open_bug
from support.small_programs import compile_c

START = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>
"""
# It prints the nanoseconds of WORK twice. First the least of many short batches, which a busy host hardly moves. Then
# what it adds to some computing: the median over pairs of batches, which follow each other too closely for load to part.
BATCHES = """
enum { kBatches = 2001, kRounds = 10 };
static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}
static __attribute__((noinline)) void compute(void) {
  for (long step = 0, product = 3; step < 2000; ++step) asm volatile("imul %0, %0" : "+r"(product));
}
static long time_batch(int works, int computes) {
  const long began = now();
  for (int round = 0; round < kRounds; ++round) {
    if (works) WORK;
    if (computes) compute();
  }
  return (now() - began) / kRounds;
}
static int compare(const void* one, const void* other) { return *(long*)one - *(long*)other; }
int main(void) {
  static long alone[kBatches], added[kBatches];
  for (int batch = 0; batch < kBatches; ++batch) alone[batch] = time_batch(1, 0);
  for (int batch = 0; batch < kBatches; ++batch) added[batch] = time_batch(1, 1) - time_batch(0, 1);
  qsort(alone, kBatches, sizeof(long), compare);
  qsort(added, kBatches, sizeof(long), compare);
  printf("%ld %ld", alone[0], added[kBatches / 2]);
}
"""
TOUCHES = """
int main(void) {
  enum { kSize = 10000 * 4096 };
  char* volatile bytes = mmap(0, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (BY_CALL) return read(open("/dev/zero", O_RDONLY), bytes, kSize) != kSize;
  for (long at = 0; at < kSize; at += 4096) bytes[at] = 1;
}
"""


def costs_of(simclock, work):
    guest = {"run": compile_c(simclock, START + BATCHES, f"-DWORK={work}"), "cpu": "measured"}
    return map(int, simclock.run({"duration": "60s", "guests": {"a": guest}}).stdout("a").split())


@pytest.mark.parametrize("work, price", [("getppid()", 156), ("__rdtsc()", 25)])
def test_a_trap_costs_little_more_than_its_price(simclock, work, price):
    alone, added = costs_of(simclock, work)
    # The host's trap takes a microsecond or more. To leave it out once too often would take that from the computing.
    assert price <= alone < price + 400
    assert added > price - 400


@open_bug("leaving a thread varies by more than a read takes")
def test_a_clock_read_costs_about_its_price(simclock):
    for _ in range(20):
        _, added = costs_of(simclock, "now()")
        assert added == pytest.approx(25, abs=15)


def test_a_first_touch_is_charged_by_its_price_only_if_no_burst_held_it(simclock):
    (simclock.folder / "dear.yaml").write_text("page_touched: 1ms")

    def seconds_with(by_call):
        program = compile_c(simclock, START + TOUCHES, f"-DBY_CALL={by_call}")
        guest = {"run": program, "cpu": {"model": "measured", "profile": "dear.yaml"}}
        return simclock.run({"duration": "60s", "guests": {"a": guest}}).summary["virtual_seconds"]

    assert seconds_with(by_call=0) < 2 and 9 < seconds_with(by_call=1) < 12


@pytest.mark.parametrize("instruction", ["int $4", "int3", "int $5", "hlt", "ud2", "movb $0, 0"])
def test_timing_a_trap_does_not_lose_its_signal(simclock, instruction):
    source = f"""#include <signal.h>
        static void on_signal(int number) {{ printf("%d", number); fflush(stdout); _exit(0); }}
        int main(void) {{
          for (int number = SIGILL; number <= SIGSEGV; ++number) signal(number, on_signal);
          asm volatile("{instruction}");
        }}"""
    guests = {cpu: {"run": compile_c(simclock, START + source), "cpu": cpu} for cpu in ("measured", "free")}
    run = simclock.run({"duration": "60s", "guests": guests})
    assert run.stdout("measured") == run.stdout("free") != ""
