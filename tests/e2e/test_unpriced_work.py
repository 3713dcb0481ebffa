"""Work that the CPU models are known to price wrongly."""

import re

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
"""


def times_of(simclock, source, **keys):
    run = simclock.run({"duration": "30s", "guests": {"a": {"run": compile_c(simclock, START + source, "-w"), **keys}}})
    return map(float, run.stdout("a").split())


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


@pytest.mark.xfail(strict=False, reason="few measured bursts end within so short a hold; real time decides how few")
def test_a_briefly_held_lock_limits_measured_threads(simclock):
    source = """
    static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
    static void* work(void* unused) {
      for (int turn = 0; turn < 2000; ++turn) {
        pthread_mutex_lock(&lock);
        for (volatile int step = 0; step < 1000; ++step) {}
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the bandwidth that a scan needs is not charged")
def test_postgresql_scans_within_the_stated_bound_of_its_native_time(simclock):
    native_ms = 3.845  # From the table in docs/accuracy.md.
    script = """
    PATH=$(echo /usr/lib/postgresql/*/bin):$PATH
    initdb --pgdata data --no-sync >&2
    { echo 'CREATE TABLE numbers AS SELECT generate_series(1, 100000) AS n'; echo 'VACUUM ANALYZE'
      for _ in $(seq 100); do echo 'SELECT sum(n) FROM numbers'; done
    } | postgres --single -D data --fsync=off --log_duration=on postgres 2>&1
    """
    run = simclock.run({"duration": "60s", "guests": {"a": {"run": [{"command": ["bash", "-ec", script]}]}}})
    took = [float(ms) for ms in re.findall(r"duration: ([0-9.]+) ms", run.stdout("a"))]
    assert len(took) == 102
    if (mean := sum(took[52:]) / 50) < native_ms / 1.7:
        pytest.fail(f"{mean} ms")
