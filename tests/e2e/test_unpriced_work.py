"""Work that the CPU models are known to price wrongly."""

import pytest

from small_programs import compile_c

START = """
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
enum { kSize = 128 << 20 };
static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}
#define TIME(work) ({ double began = now(); work; getppid(); printf("%f\\n", now() - began); fflush(stdout); })
static char* map(int flags) { return mmap(0, kSize, PROT_READ | PROT_WRITE, flags | MAP_ANONYMOUS, -1, 0); }
static void touch(volatile char* memory) { for (long at = 0; at < kSize; at += 4096) ++memory[at]; }
"""

# What prepares it, the work, and the least share that it should take of the time for first writes to private memory.
PAGE_WORK = {
    "writes after a fork": ("if (fork() == 0) sleep(1), _exit(0)", "touch(own)", 1 / 3),
    "first writes to shared memory": ("", "touch(map(MAP_SHARED))", 1 / 3),
}


def times_of(simclock, source, **keys):
    run = simclock.run({"duration": "30s", "guests": {"a": {"run": compile_c(simclock, START + source, "-w"), **keys}}})
    return map(float, run.stdout("a").split())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the model does not see these faults")
@pytest.mark.parametrize("name", PAGE_WORK)
def test_work_on_many_pages_takes_time(simclock, name):
    before, work, share = PAGE_WORK[name]
    source = f"int main(void) {{ char* own = map(MAP_PRIVATE); TIME(touch(own)); {before}; TIME({work}); }}"
    first_writes, took = times_of(simclock, source)
    assert took > share * first_writes


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="few samples fall in so short a part of each request")
def test_every_short_spell_of_misses_between_calls_takes_time(simclock):
    source = """int main(void) {
      volatile unsigned long* ring = (void*)map(MAP_PRIVATE | MAP_POPULATE);
      unsigned long at = 0;
      for (unsigned long word = 0; word < kSize / 8; ++word) ring[word] = (word * 6364136223846793005 + 1) % (kSize / 8);
      for (int batch = 0; batch < 20; ++batch) TIME(for (int request = 0; request < 100; ++request) {
        getppid();
        for (volatile int step = 0; step < 5000; ++step) {}
        for (int step = 0; step < 500; ++step) at = ring[at];
      });
    }"""
    assert min(times_of(simclock, source)) > 100 * 500 * 60e-9


@pytest.mark.xfail(
    strict=False, reason="a measured burst is not cut short for other cores; real time decides how badly"
)
def test_a_lock_limits_measured_threads(simclock):
    source = """
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static void* work(void* unused) {
      for (int turn = 0; turn < 1000; ++turn) {
        pthread_mutex_lock(&lock);
        for (volatile int step = 0; step < 50000; ++step) {}
        pthread_mutex_unlock(&lock);
        getppid();
      }
    }
    int main(void) {
      pthread_t threads[4];
      TIME(for (int each = 0; each < 4; ++each) work(0));
      TIME(for (int each = 0; each < 4; ++each) pthread_create(threads + each, 0, work, 0);
           for (int each = 0; each < 4; ++each) pthread_join(threads[each], 0));
    }"""
    held, took = times_of(simclock, source, cpu={"model": "measured", "cores": 4})
    assert took > 0.75 * held
