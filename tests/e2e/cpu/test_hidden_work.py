"""Work whose price is hard for the CPU models to find."""

import re
import statistics

import pytest

from support.open_bugs import on_the_way, open_bug
from support.small_programs import c_source
from support.timed_work import times_of

RING = """
static volatile unsigned long* ring;
static unsigned long place;
static void make_ring(void) {
  ring = (void*)map(MAP_PRIVATE | MAP_POPULATE);
  for (unsigned long word = 0; word < kSize / 8; ++word) ring[word] = (word * 6364136223846793005 + 1) % (kSize / 8);
}
__attribute__((noinline)) static void walk(long steps) {
  unsigned long at = place;
  while (steps-- > 0) at = ring[at];
  place = at;
}
"""


def test_every_short_spell_of_misses_between_calls_takes_time(simclock):
    source = c_source("cpu/every_short_spell_misses_between.c")
    assert min(times_of(simclock, source)) > 100 * 500 * 60e-9


@open_bug("a VM's samples miss them, for a reason that is not known")
def test_every_short_spell_of_misses_takes_time_in_a_vm(simclock, vm_kernel):
    source = c_source("cpu/every_short_spell_misses_between.c")
    # With some seeds, the samples find them all by chance.
    for seed in range(8):
        assert min(times_of(simclock, source, {"seed": seed}, kind="vm", cpu="modelled")) > 100 * 500 * 60e-9


@pytest.mark.parametrize("other_steps, misses", [(500, 100), (50_000, 500), (100_000, 5000), (3_000_000, 40_000)])
def test_spells_of_misses_between_calls_cost_what_they_do_in_one_run(simclock, other_steps, misses):
    source = (
        f"enum {{ kOtherSteps = {other_steps}, kMisses = {misses}, kRequests = {400_000 // misses} }};"
        + RING
        + """
    static void compute(void) { for (volatile int step = 0; step < kOtherSteps; ++step) {} }
    int main(void) {
      make_ring();
      TIME(for (int request = 0; request < kRequests; ++request) { getppid(); compute(); });
      TIME(for (int request = 0; request < kRequests; ++request) { getppid(); compute(); walk(kMisses); });
      TIME(walk(kRequests * kMisses));
    }"""
    )
    computing, both, walking = times_of(simclock, source)
    assert 1 / 1.5 < (both - computing) / walking < 1.5


@pytest.mark.parametrize("misses", [3, 5])
def test_misses_in_a_short_loop_with_a_call_take_time(simclock, misses):
    source = (
        f"enum {{ kMisses = {misses} }};"
        + RING
        + """int main(void) {
      make_ring();
      for (int batch = 0; batch < 4; ++batch) TIME(for (int round = 0; round < 400000; ++round) { getppid(); walk(kMisses); });
      TIME(for (int round = 0; round < 400000; ++round) getppid());
      TIME(walk(400000 * kMisses));
    }"""
    )
    *_, both, calling, walking = times_of(simclock, source)
    assert 1 / 1.5 < (both - calling) / walking < 1.5


def test_a_short_loop_with_a_call_is_charged_for_its_misses_from_the_start(simclock):
    source = (
        RING
        + """int main(void) {
      make_ring();
      for (int batch = 0; batch < 10; ++batch) {
        for (volatile int step = 0; step < 30000000; ++step) {}
        for (int round = 0; round < 2000; ++round) getppid();
        TIME(for (int round = 0; round < 10000; ++round) { getppid(); walk(5); });
      }
    }"""
    )
    assert min(times_of(simclock, source)) > 10000 * 5 * 90e-9


def test_a_walk_after_large_copies_takes_time(simclock):
    source = (
        RING
        + """int main(void) {
      make_ring();
      char* volatile bytes = map(MAP_PRIVATE | MAP_POPULATE);
      for (int copy = 0; copy < 6; ++copy) memcpy(bytes, bytes + kSize / 2, kSize / 2);
      for (int batch = 0; batch < 5; ++batch) TIME(walk(300000));
    }"""
    )
    assert min(times_of(simclock, source)) > 300000 * 60e-9


def test_a_loop_that_once_missed_is_cheap_on_other_data(simclock):
    source = (
        RING
        + """int main(void) {
      make_ring();
      walk(300000);
      for (volatile int step = 0; step < 30000000; ++step) {}
      ring[place] = place;
      TIME(for (int request = 0; request < 20000; ++request) { getppid(); walk(500); });
    }"""
    )
    assert max(times_of(simclock, source)) < 20000 * 500 * 3e-9


def unseen(requests, filler, reason):
    return pytest.param(requests, filler, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))


@pytest.mark.parametrize(
    "requests, filler",
    [
        (200, 80),
        (200, 180),
        unseen(10, 80, "the first spells pass before any check has met and timed one"),
        unseen(200, 400, "only loops of up to 256 instructions are followed between samples"),
    ],
)
def test_short_spells_of_misses_in_a_long_loop_take_time(simclock, requests, filler):
    source = (
        f'enum {{ kRequests = {requests} }};\n#define FILLER ".rept {filler}; nop; .endr"'
        + RING
        + """int main(void) {
      make_ring();
      for (int batch = 0; batch < 20; ++batch) TIME(for (int request = 0; request < kRequests; ++request) {
        getppid();
        for (volatile int step = 0; step < 5000; ++step) {}
        for (int step = 0; step < 200; ++step) { walk(1); asm volatile(FILLER); }
      });
    }"""
    )
    assert min(times_of(simclock, source)) > requests * 200 * 60e-9


@open_bug("few measured bursts end within so short a hold")
def test_a_briefly_held_lock_limits_measured_threads(simclock):
    """No round can be quicker than its holds. A busy host only adds time, so the quickest of many hardly depend on it."""
    with on_the_way():
        source = c_source("cpu/briefly_held_lock_limits_measured.c")
        times = list(times_of(simclock, source, cpu={"model": "measured", "cores": 32}))
    assert min(times[1::2]) > 0.75 * statistics.median(times[::2])


def test_postgresql_scans_within_the_stated_bound_of_its_native_time(simclock):
    native_ms = 2.96  # The least of 2,100 such queries on the built-in profile's machine.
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
    assert native_ms / 1.7 < sum(took[52:]) / 50 < native_ms * 1.7


@pytest.mark.parametrize("nice, seconds", [(0, [0.4 / 3] * 3), (19, [0.0029, 0.1985, 0.1985])])
def test_free_spinners_share_their_cores_by_weight(simclock, nice, seconds):
    source = """
    static volatile int done;
    static void* spin(void* is_first) {
      if (is_first) nice(NICE);
      while (!done) {}
      struct timespec used;
      clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
      printf("%f\\n", used.tv_sec + used.tv_nsec * 1e-9);
    }
    int main(void) {
      pthread_t threads[3];
      for (int each = 0; each < 3; ++each) pthread_create(threads + each, 0, spin, (void*)(long)!each);
      usleep(200000);
      done = 1;
      for (int each = 0; each < 3; ++each) pthread_join(threads[each], 0);
    }"""
    used = times_of(simclock, source.replace("NICE", str(nice)), cpu={"model": "free", "cores": 2})
    assert sorted(used) == pytest.approx(seconds, rel=0.1)


# Nanoseconds for a round, on the built-in profile's machine.
FENCES = {
    "_mm_mfence()": 22,
    "_mm_clflush(line)": 76,
    "_mm_clflush(line); _mm_mfence()": 110,
    "_mm_clflush(line); *cell": 235,
    "_mm_clflush(line); _mm_mfence(); *cell": 334,
    "*cell = 1; _mm_clflush(line); _mm_mfence()": 342,
    "_mm_stream_si32(line, 1); _mm_sfence()": 133,
    'asm volatile("rdrand %%rax" : : : "rax", "cc")': 35,
}


def test_fences_and_flushes_take_about_their_native_times(simclock):
    loops = "".join(f"TIME(for (int round = 0; round < 100000; ++round) {{ {work}; }});" for work in FENCES)
    source = f"#include <emmintrin.h>\nint line[16]; volatile int* cell = line; int main(void) {{ {loops} }}"
    ratios = {work: took * 1e4 / FENCES[work] for work, took in zip(FENCES, times_of(simclock, source), strict=True)}
    assert all(1 / 1.7 < ratio < 1.7 for ratio in ratios.values()), ratios


def test_free_spinners_share_a_core_with_one_that_makes_calls(simclock):
    source = c_source("cpu/free_spinners_share_core_one.c")
    assert list(times_of(simclock, source, cpu={"model": "free", "cores": 2})) == pytest.approx([0.004] * 3, rel=0.1)
