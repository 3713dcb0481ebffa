"""Open bugs in which a model gives another answer than a real machine would."""

import csv

from support.open_bugs import on_the_way, open_bug, output_of
from support.python_guests import python
from support.small_programs import compile_c

COUNTING = """
#include <pthread.h>
#include <stdio.h>
static volatile long n;
static void* count(void* nothing) {
  for (int round = 0; round < 5000000; ++round) n = n + 1;
  return nothing;
}
int main(void) {
  pthread_t other;
  pthread_create(&other, 0, count, 0);
  count(0);
  pthread_join(other, 0);
  printf("%ld\\n", n);
}"""


@open_bug("threads really run one at a time, and stop only between blocks")
def test_threads_on_two_cores_lose_unlocked_updates(simclock):
    guest = {"cpu": {"cores": 2}, "run": compile_c(simclock, COUNTING, "-pthread")}
    assert int(output_of(simclock, guest)) < 10_000_000


@open_bug("all seeks take the same time")
def test_a_short_seek_is_quicker_than_a_long_one(simclock):
    script = """
disk, page = os.open("/dev/sdb", os.O_RDONLY | os.O_DIRECT), mmap.mmap(-1, 4096)
for stride in 1 << 20, 1 << 39:
    began = time.monotonic()
    [os.preadv(disk, [page], turn % 2 * stride) for turn in range(100)]
    print(time.monotonic() - began)
"""
    disks = {"raw": {"like": "hdd", "size": "1TiB", "device": "/dev/sdb"}}
    near, far = map(float, output_of(simclock, {"run": python(script), "user": "root", "disks": disks}).split())
    assert near < 0.8 * far


@open_bug("a very short last part of an interval is judged over a longer time")
def test_a_link_that_is_full_only_at_the_end_is_shown_full(simclock):
    script = """
import socket
time.sleep(1)
out = socket.socket(type=socket.SOCK_DGRAM)
[(out.sendto(bytes(1400), ("10.0.0.2", 9)), time.sleep(0.001)) for _ in range(99)]
"""
    common = {"cpu": "free", "expect": "any"}
    guests = {"a": common | {"run": python(script), "at": "a"}, "b": common | {"run": "sleep 9", "at": "b"}}
    network = {"routers": ["a", "b"], "links": [{"between": ["a", "b"], "bandwidth": "10Mbps"}]}
    scenario = {"duration": "1.005s", "end_early": False, "network": network, "guests": guests}
    with on_the_way():
        run = simclock.run(scenario)
        simclock("report", run.dir)
    uses = {row["from"] + row["to"]: float(row["peak_use"]) for row in csv.DictReader((run.dir / "links.csv").open())}
    assert uses["ab"] > 0.9
