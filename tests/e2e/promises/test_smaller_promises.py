"""Promises of the manual that no test of a feature happens to hold."""

import pytest

from support.eventful import happened, printed_at
from support.printing import shell
from support.small_programs import compile_c
from support.vm_harness import python

THREADS_READ_ONE_CLOCK = r"""
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <time.h>
static atomic_long latest, went_back, handovers;
static void* read_on(void* unused) {
  for (long read = 0, own = 0; read < 20000; ++read) {
    long seen = latest;
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    handovers += seen != own;
    own = time.tv_sec * 1000000000 + time.tv_nsec;
    went_back += own < seen;
    while (seen < own && !atomic_compare_exchange_weak(&latest, &seen, own)) {}
    if (read % 100 == 0) nanosleep(&(struct timespec){0, 1000}, 0);
  }
  return unused;
}
int main(void) {
  pthread_t threads[4];
  for (int i = 0; i < 4; ++i) pthread_create(&threads[i], 0, read_on, 0);
  for (int i = 0; i < 4; ++i) pthread_join(threads[i], 0);
  printf("%ld %ld\n", went_back, handovers);
}
"""


@pytest.mark.parametrize("model", ["modelled", "free", "measured"])
def test_no_thread_reads_an_earlier_time_than_another_has(simclock, model):
    guest = {"run": compile_c(simclock, THREADS_READ_ONE_CLOCK), "cpu": {"model": model, "cores": 4}}
    went_back, handovers = map(int, simclock.run({"duration": "600s", "guests": {"g": guest}}).stdout("g").split())
    assert went_back == 0 and handovers > 100


def test_the_traces_rows_are_the_same_for_every_placement(simclock):
    ring = {"count": 3, "between": ["r{{index}}", "r{{(index + 1) % 3}}"], "latency": "2ms", "jitter": "1ms"}
    pinger = {"count": 6, "at": "r{{index % 3}}", "run": "ping -q -i 0.002 g{{(index + 1) % 6}}", "expect": "running"}
    scenario = {
        "duration": "500ms",
        "network": {"routers": {"r": {"count": 3}}, "links": [{**ring, "loss": "5%", "bandwidth": "1Mbps"}]},
        "guests": {"g": pinger},
    }
    runs = [simclock.run(scenario, hosts=hosts, cores=1) for hosts in (1, 2, 3)]
    assert all(host["guests"] for host in runs[2].hosts)
    for format in "csv", "hops", "links", "usage":
        [rows] = {simclock("trace", run.dir, format=format).stdout for run in runs}
        assert rows.count("\n") > 20


REWRITE_PAGES = """
file = os.open("pages", os.O_RDWR | os.O_CREAT)
print(*(len(set(os.pread(file, 4096, 4096 * page))) for page in range(16)))
os.fsync(os.open(".", os.O_RDONLY))
for round in range(10**9):
    os.pwrite(file, bytes([round % 255 + 1]) * 4096 * 16, 0)
    os.fdatasync(file)
"""


@pytest.mark.parametrize("disk, tears", [({}, False), ({"crash": "torn"}, True)])
def test_a_page_is_torn_only_if_the_scenario_asks_for_that(simclock, disk, tears):
    guest = python(REWRITE_PAGES, "process", expect="running", disk={"fsync": "5ms", "bandwidth": "10MBps", **disk})
    kills = {"at": "250ms..350ms", "every": "400ms", "count": 20, "kill": "g", "for": "10ms"}
    boots = simclock.run({"duration": "8.5s", "guests": {"g": guest}, "events": [kills]}).stdout("g").splitlines()[1:]
    assert len(boots) == 20 and (set(" ".join(boots).split()) != {"1"}) == tears


def test_of_lines_at_one_instant_the_last_guests_is_picked(simclock):
    code = """
    #include <time.h>
    #include <unistd.h>
    int main(void) {
      clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){101, 0}, 0);
      return write(1, "leader\\n", 7) + pause();
    }
    """
    guests = {"g": {"count": 3, "run": compile_c(simclock, code), "cpu": "free", "expect": "running"}}
    events = [{"at": "1.5s", "pause": {"last_printed": "leader", "among": "g"}}]
    run = simclock.run({"duration": "2s", "guests": guests, "events": events})
    assert printed_at(run, "g0", "leader") == printed_at(run, "g2", "leader")
    assert happened(run, "pause") == [(1.5, "g2")]


def test_a_packet_is_delivered_to_a_paused_guests_card_and_read_when_the_guest_resumes(simclock):
    guests = {"a": {"run": "ping -c 1 b", "start": "400ms"}, "b": {"run": "sleep 9", "expect": "running"}}
    run = simclock.run({"duration": "2s", "guests": guests, "events": [{"at": "300ms", "pause": "b", "for": "250ms"}]})
    request, reply = run.trace()
    assert request["delivered_ns"] == request["arrival_ns"] < 450e6
    assert 550e6 <= reply["sent_ns"] < 550.1e6


def test_a_state_that_could_not_be_kept_is_refused_by_name(simclock):
    scenario = simclock.scenario_file({"duration": "2s", "guests": {"g": shell("sleep 1", cpu="measured")}})
    assert "`cpu: measured`" in simclock("run", scenario, until="500ms", save="state", status=2).stderr
    assert not (simclock.folder / "state").exists()


SEND_A_BURST = """
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.connect(("box", 9))
for _ in range(2500):
    udp.send(b"x")
"""
COUNT_PACKETS = """
udp = socket.socket(type=socket.SOCK_DGRAM)
udp.bind(("", 9))
time.sleep(3)
names, values = (line.split() for line in open("/proc/net/snmp") if line.startswith("Ip:"))
print(values[names.index("InReceives")])
"""


def test_a_vms_card_loses_nothing_of_a_burst_that_outruns_its_core(simclock, vm_kernel):
    guests = {"box": python(COUNT_PACKETS), "sender": python(SEND_A_BURST, "process", count=8, cpu="free", start="1s")}
    assert simclock.run({"duration": "9s", "guests": guests}).stdout("box") == "20000\n"
