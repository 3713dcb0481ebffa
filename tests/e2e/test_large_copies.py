"""Copying and filling more than the caches hold goes at the speed of memory."""

import pytest

from small_programs import compile_c

COPIER = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { kLarge = 64 << 20, kMiddling = 4 << 20, kSmall = 16 << 10 };
static char* bytes;

static void copy(long size) { memcpy(bytes, bytes + kLarge, size); }
static void fill(long size) { memset(bytes, 1, size); }
static void copy_as_string(long size) {
  char *to = bytes, *from = bytes + kLarge;
  asm volatile("rep movsb" : "+D"(to), "+S"(from), "+c"(size) : : "memory");
}

static double time_of(void (*volatile work)(long), long size) {
  const clock_t began = clock();
  for (long done = 0; done < 2 * kLarge; done += size) work(size);
  return clock() - began;
}

int main(void) {
  bytes = malloc(2 * kLarge);
  memset(bytes, 2, 2 * kLarge);
  for (volatile long step = 0; step < 300000000; ++step) continue;  // The new pages are paid for meanwhile.
  void (*const ways[])(long) = {copy, fill, copy_as_string};
  for (int way = 0; way < 3; ++way) printf("%f\n", time_of(ways[way], kLarge) / time_of(ways[way], kSmall));
  printf("%f\n", time_of(copy, kMiddling) / time_of(copy, kSmall));
}
"""


def ratios_to_small_copies(simclock):
    run = simclock.run({"duration": "60s", "guests": {"a": {"run": compile_c(simclock, COPIER)}}})
    return [float(line) for line in run.stdout("a").split()]


def test_a_byte_of_a_large_copy_costs_several_of_a_small_one(simclock):
    *ratios, _ = ratios_to_small_copies(simclock)
    assert len(ratios) == 3 and all(2.5 < ratio < 8 for ratio in ratios), ratios


@pytest.mark.xfail(strict=True, reason="the C library copies it with an ordinary loop, which pays for no bandwidth")
def test_a_byte_of_a_copy_past_the_second_cache_costs_more_than_of_a_small_one(simclock):
    assert ratios_to_small_copies(simclock)[-1] > 1.5
