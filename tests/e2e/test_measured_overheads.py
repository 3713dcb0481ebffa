"""`cpu: measured` charges neither for the simulator's own traps, nor twice for a page."""

import pytest

from small_programs import compile_c

START = """
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>
"""
# It prints the least of many short batches in nanoseconds, which a busy host hardly moves.
BATCHES = """
static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}
int main(void) {
  long least = 1L << 60;
  for (int batch = 0; batch < 2000; ++batch) {
    const long began = now();
    for (int round = 0; round < 10; ++round) WORK;
    const long took = now() - began;
    least = took < least ? took : least;
  }
  printf("%ld", least / 10);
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


@pytest.mark.parametrize("work, price", [("getppid()", 156), ("__rdtsc()", 25)])
def test_a_trap_costs_little_more_than_its_price(simclock, work, price):
    guest = {"run": compile_c(simclock, START + BATCHES, f"-DWORK={work}"), "cpu": "measured"}
    run = simclock.run({"duration": "60s", "rewrite_calls": False, "guests": {"a": guest}})
    # The host's trap takes a microsecond or more.
    assert int(run.stdout("a")) < price + 400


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
