"""Copying and filling more than the caches hold goes at the speed of memory."""

import pytest

from support.small_programs import c_source, compile_c

COPIER = c_source("cpu/copier.c")


def ratios_to_small_copies(simclock):
    run = simclock.run({"duration": "60s", "guests": {"a": {"run": compile_c(simclock, COPIER)}}})
    return [float(line) for line in run.stdout("a").split()]


def test_a_byte_of_a_large_copy_costs_several_of_a_small_one(simclock):
    *ratios, _ = ratios_to_small_copies(simclock)
    assert len(ratios) == 3 and all(2.5 < ratio < 8 for ratio in ratios), ratios


def test_a_byte_of_a_copy_past_the_second_cache_costs_more_than_of_a_small_one(simclock):
    assert ratios_to_small_copies(simclock)[-1] > 1.5


PASSES = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static char *to, *from;
static volatile long sink;

static void copy(long size) { memcpy(to, from, size); }
static void compare(long size) { sink = memcmp(to, from, size); }
static void search(long size) { sink = (long)memchr(from, 0, size); }
static void copy_in_parts(long size, long part) {
  for (long at = 0; at < size; at += part) memcpy(to + at, from + at, part + sink * 0);
}
static void copy_in_small_parts(long size) { copy_in_parts(size, 1 << 10); }
static void copy_in_strings(long size) { copy_in_parts(size, 16 << 10); }
static void fill_in_strings(long size) {
  for (long at = 0; at < size; at += 16 << 10) memset(to + at, 1, 16 << 10);
}
static void copy_scattered_pages(long size) {
  for (long page = 0; page < size >> 13; ++page) memcpy(to, from + (page * 7919 << 13) % size, 8200 + sink * 0);
}

int main(int count, char** words) {
  const long size = atol(words[1]) << 20;
  to = memset(malloc(size), 1, size);
  from = memset(malloc(size + 8), 1, size + 8);
  for (volatile long step = 0; step < 300000000; ++step) continue;  // The new pages are paid for meanwhile.
  void (*volatile work)(long) = WORK;
  double seconds = 0;
  for (long done = 0; done < 1 << 30; done += size) {
    usleep(1000);
    for (volatile long step = 0; step < 20000; ++step) continue;
    struct timespec began, ended;
    clock_gettime(CLOCK_MONOTONIC, &began);
    work(size);
    clock_gettime(CLOCK_MONOTONIC, &ended);
    seconds += ended.tv_sec - began.tv_sec + (ended.tv_nsec - began.tv_nsec) * 1e-9;
  }
  printf("%f\n", seconds * 1000);
}
"""


# Milliseconds for a GiB, by the MiB in a pass: the least of eight native runs on the built-in profile's machine.
@pytest.mark.parametrize(
    "work, native",
    [
        ("copy", {1: 24, 2: 25, 4: 24, 8: 25, 128: 71}),
        ("compare", {2: 25, 8: 28, 128: 66}),
        ("search", {4: 13, 128: 37}),
        ("copy_in_small_parts", {4: 24, 128: 80}),
        ("copy_in_strings", {4: 24, 128: 70}),
        ("copy_scattered_pages", {128: 92}),
        ("fill_in_strings", {4: 11, 16: 14, 128: 62}),
    ],
)
def test_a_pass_through_memory_in_each_request_takes_about_its_native_time(simclock, work, native):
    program = compile_c(simclock, PASSES, "-fno-builtin", f"-DWORK={work}")
    run = simclock.run({"duration": "60s", "guests": {f"g{size}": {"run": [program, str(size)]} for size in native}})
    ratios = {size: float(run.stdout(f"g{size}")) / took for size, took in native.items()}
    assert all(1 / 1.7 < ratio < 1.7 for ratio in ratios.values()), ratios
