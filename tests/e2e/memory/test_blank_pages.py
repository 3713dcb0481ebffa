"""Pages that a program fills with zeros take none of the host's memory, and the program cannot tell."""

import json

import pytest

from support.small_programs import compile_c

MIB = 1 << 20
# One page in 64 gets a byte as the table is cleared, and another gets one afterwards.
TABLE = """
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <unistd.h>
enum { kPage = 4096, kPages = 128 << 10, kApart = 64 };
static char (*volatile table)[kPage];
int main(void) {
  table = malloc((size_t)kPages * kPage);
  for (long page = 0; page < kPages; ++page) {
    memset(table[page], 0, kPage);
    table[page][page / kApart] = page % kApart == 0;
  }
  sleep(1);
  for (long page = 1; page < kPages; page += kApart) table[page][kPage - 1] = 2;
  long sum = 0;
  for (long page = 0; page < kPages; ++page) sum += table[page][page / kApart] + table[page][kPage - 1];
  for (int turn = 0; turn < 300000; ++turn) usleep(10);
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  printf("%ld %ld %ld\\n", sum / (kPages / kApart), usage.ru_maxrss >> 10, usage.ru_minflt / 256);
}
"""


@pytest.mark.parametrize("isolate", [False, True])
def test_a_cleared_table_counts_in_its_guest_but_not_on_the_host(simclock, isolate):
    run = simclock.run({"duration": "60s", "guests": {"g": {"run": compile_c(simclock, TABLE), "isolate": isolate}}})
    assert run.stdout("g").split() == ["3", "512", "512"]
    (host,) = json.loads((run.dir / "usage.json").read_text())["hosts"]
    assert 16 * MIB < host["peak_memory_bytes"] < 128 * MIB
