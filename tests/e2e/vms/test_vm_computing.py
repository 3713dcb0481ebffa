"""A VM's programs pay for their instructions, and cannot tell that they run as translations."""

import re
import signal
import statistics
import subprocess
from pathlib import Path

import pytest

from support.harness import PROGRAMS, wait_for
from support.open_bugs import on_the_way, open_bug
from support.small_programs import c_source, compile_c
from support.vm_harness import check_conformance, kernels_of, python, vm

pytestmark = pytest.mark.usefixtures("vm_kernel")


def running(program, **keys):
    return {"kind": "vm", "run": program, **keys}


def output_of(simclock, guest):
    return simclock.run({"duration": "9s", "guests": {"box": guest}}).stdout("box")


def test_computing_in_a_vm_takes_time(simclock):
    script = "began = time.monotonic(); sum(range(10**7)); print(time.monotonic() - began, os.times().user)"
    elapsed, accounted = map(float, output_of(simclock, python(script)).split())
    assert elapsed > 0.01
    assert accounted == pytest.approx(elapsed, abs=0.02)
    assert float(output_of(simclock, python(script, cpu="free")).split()[0]) < 1e-5


TIMED = """
#include <stdio.h>
#include <time.h>
static char table[1 << 16];
int main(void) {
  struct timespec began, ended;
  clock_gettime(CLOCK_MONOTONIC, &began);
  unsigned long sum = 1;
  for (long turn = 0; turn < TURNS; ++turn) {
    char* to = table;
    long size = sizeof table;
    WORK;
  }
  clock_gettime(CLOCK_MONOTONIC, &ended);
  printf("%f", ended.tv_sec - began.tv_sec + (ended.tv_nsec - began.tv_nsec) / 1e9);
}
"""
LOOPS = {
    "products": (10**7, 'asm volatile("imul %0, %0; imul %0, %0; imul %0, %0" : "+r"(sum))'),
    "fills": (10**4, 'asm volatile("rep stosb" : "+D"(to), "+c"(size) : "a"(1) : "memory")'),
    "searches": (10**3, 'asm volatile("repne scasb" : "+D"(to), "+c"(size) : "a"(1) : "memory")'),
}


@pytest.mark.parametrize("loop", LOOPS)
def test_the_price_grows_with_the_work(simclock, loop):
    turns, work = LOOPS[loop]
    programs = [compile_c(simclock, TIMED, f"-DTURNS={count}", f"-DWORK={work}") for count in (turns, 2 * turns)]
    once, twice = (float(output_of(simclock, running(program))) for program in programs)
    assert 0.002 < once < 0.1
    assert twice == pytest.approx(2 * once, rel=0.01)


CHASE = """
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
int main(void) {
  volatile unsigned* next = malloc(LINES * 64L);
  for (unsigned line = 0; line < LINES; ++line) next[line * 16] = (line * 1664525 + 1013904223) % LINES * 16;
  struct timespec began, ended;
  clock_gettime(CLOCK_MONOTONIC, &began);
  for (unsigned turn = 0, at = 0; turn < 1000000; ++turn) at = next[at];
  clock_gettime(CLOCK_MONOTONIC, &ended);
  printf("%f", ended.tv_sec - began.tv_sec + (ended.tv_nsec - began.tv_nsec) / 1e9);
}
"""


def test_a_vm_pays_for_cache_misses(simclock):
    programs = [compile_c(simclock, CHASE, f"-DLINES={lines}") for lines in (1 << 8, 1 << 20)]
    cached, missing = (float(output_of(simclock, running(program))) for program in programs)
    assert missing > 3 * cached
    assert missing == pytest.approx(float(output_of(simclock, running(programs[1], kind="process"))), rel=0.2)


def test_a_vm_pays_for_what_its_kernel_copies(simclock):
    script = """
zeros, room = open("/dev/zero", "rb", 0), bytearray(16 << 20)
zeros.readinto(room)
began = time.monotonic()
zeros.readinto(room)
print(time.monotonic() - began)
"""
    assert float(output_of(simclock, python(script))) == pytest.approx((16 << 20) * 67e-12, rel=0.05)
    assert float(output_of(simclock, python(script, cpu="free"))) < 1e-5


def test_a_vm_pays_for_its_packets(simclock):
    script = """
port = socket.socket(type=socket.SOCK_DGRAM)
port.bind(("127.0.0.1", 7))
port.connect(("127.0.0.1", 7))
began = time.monotonic()
for turn in range(1000):
    port.send(b"x"), port.recv(1)
print(time.monotonic() - began)
"""
    in_vm, in_process = (float(output_of(simclock, python(script, kind))) for kind in ("vm", "process"))
    assert in_vm == pytest.approx(in_process, rel=0.3)


INTERRUPTED_FILL = """
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static void ignore(int number) {}
int main(void) {
  long size = 8 << 20;
  char* to = malloc(size);
  signal(SIGALRM, ignore);
  ualarm(PERIOD, PERIOD);
  const clock_t began = clock();
  asm volatile("rep stosb" : "+D"(to), "+c"(size) : "a"(1) : "memory");
  printf("%ld", clock() - began);
}
"""


def test_a_string_that_signals_interrupt_is_paid_for_once(simclock):
    programs = [compile_c(simclock, INTERRUPTED_FILL, f"-DPERIOD={microseconds}") for microseconds in (0, 50)]
    alone, interrupted = (float(output_of(simclock, running(program))) for program in programs)
    assert interrupted == pytest.approx(alone, rel=0.1)


LONG_FILL = c_source("vms/long_fill.c")


def test_a_long_string_lets_signals_in_and_goes_at_the_speed_of_memory(simclock):
    program = compile_c(simclock, LONG_FILL)
    signalled, ended = map(float, output_of(simclock, running(program)).split())
    assert signalled == pytest.approx(100e-6, abs=50e-6)
    assert ended == pytest.approx(float(output_of(simclock, running(program, kind="process")).split()[1]), rel=0.05)


def test_a_vm_pays_for_strings_whose_data_is_in_memory(simclock):
    script = """
import ctypes
room = (ctypes.c_char * (48 << 20))()
times = []
for turn in range(8):
    began = time.monotonic()
    for at in range(0, len(room), 1 << 17):
        ctypes.memset(ctypes.addressof(room) + at, 1, 1 << 17)
    times.append(time.monotonic() - began)
print(*times[1:])
"""
    # The first turn faults the pages in. Python's own part of any other is sampled, and so varies by chance.
    times = [[*map(float, output_of(simclock, python(script, kind)).split())] for kind in ("vm", "process")]
    in_vm, in_process = map(statistics.median, times)
    assert in_vm == pytest.approx(in_process, rel=0.1)


@pytest.mark.parametrize("name", ["machine/long_strings", "time/cache_misses_take_time"])
def test_a_vm_computes_as_a_process_guest_does(simclock, name):
    check_conformance(simclock, name)


def test_a_program_still_pays_after_iret(simclock):
    source = c_source("vms/program_still_pays_after_iret.c")
    output_of(simclock, running(compile_c(simclock, source), expect="SIGALRM"))


def test_a_vm_that_spins_answers_packets_and_timers_on_time(simclock):
    sleeper = "import time; began = time.monotonic(); time.sleep(0.02); print(time.monotonic() - began)"
    guests = {
        "box": vm(f"while :; do :; done & /usr/bin/python3 -uc '{sleeper}'; wait", at="a", expect="running"),
        # Once Python has gone.
        "pinger": vm("ping -q -c 7 -i 0.011 box", at="b", user="root", start="100ms"),
    }
    network = {"routers": ["a", "b"], "links": [{"between": ["a", "b"], "latency": "1ms"}]}
    run = simclock.run({"duration": "175ms", "network": network, "guests": guests})
    assert float(run.stdout("box")) == pytest.approx(0.02, abs=0.004)  # Linux may let the other task finish its slice.
    times = sorted((row["sent_ns"], row["delivered_ns"]) for row in run.trace())
    assert len(times) == 14
    assert [answered[0] - asked[1] for asked, answered in zip(times[::2], times[1::2])] == [1800] * 7  # Its price.


@pytest.mark.parametrize(
    ("name", "lines", "last"), [("code_changes", 11, "reopened file"), ("faulting_branches", 14, "4 steps")]
)
@pytest.mark.parametrize("cpu", ["modelled", "free"])
@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_program_sees_what_it_does_natively(simclock, kind, name, lines, last, cpu):
    """Each prints the name of a case only if it is right."""
    program = compile_c(simclock, (PROGRAMS / f"{name}.c").read_text())
    right = output_of(simclock, running(program, cpu=cpu, kind=kind)).splitlines()
    assert len(right) == lines and right[-1] == last, right


RACE = c_source("vms/race.c")


def test_threads_that_race_do_the_same_on_any_hosts_and_across_a_crash(simclock):
    commands = ["ping -q -i 0.011 box0", compile_c(simclock, RACE)]
    processes = [{"command": command, "start": "50ms", "expect": "running"} for command in commands]
    racers = running(processes, count=2, user="root")
    scenario = {"duration": "150ms", "guests": {"box": racers}}
    reference = simclock.run(scenario, cores=1)
    assert len({line.split()[0] for line in reference.stdout("box1").splitlines()}) > 5
    simclock.check_crash_changes_nothing(scenario, reference, after=0.1)


HOSTS_MAPPINGS = int(Path("/proc/sys/vm/max_map_count").read_text())
WALKER = """
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
int main(void) {
  volatile char* memory = malloc(PAGES * 8192L);
  for (long page = 0; page < PAGES; ++page) memory[page * 8192] = 1, CALL;
  signal(SIGALRM, _exit);
  ualarm(ALARM, 0);
  for (int turn = 0; turn < 30000000; ++turn) memory[random() % PAGES * 8192];
  sleep(REST);
}
"""


def test_a_vm_that_reads_scattered_pages_at_random_is_not_called_stuck(simclock):
    """Past the host's usual limit on mappings most reads are faults there. The whole walk would take many minutes."""
    guest = running(
        compile_c(simclock, WALKER, "-DPAGES=80000", "-DALARM=2000", "-DCALL=0", "-DREST=0"),
        memory="1GiB",
        expect=signal.SIGALRM.value,
    )
    simclock.run({"duration": "60s", "guests": {"box": guest}}, stuck_timeout="15s")


@open_bug("most reads are faults on the host, and their time counts", condition=HOSTS_MAPPINGS < 80_000)
def test_a_free_vm_that_reads_scattered_pages_at_random_is_not_called_stuck(simclock):
    """Its clock stands still through the walk. On a host with a high limit on mappings, that is soon over."""
    program = compile_c(
        simclock, WALKER, "-DPAGES=80000", "-DALARM=0", "-DCALL=page < PAGES - 1 ? getppid() : sleep(1)", "-DREST=0"
    )
    guest = running(program, memory="1GiB", cpu="free")
    run = simclock.start({"duration": "60s", "guests": {"box": guest}}, stuck_timeout="10s")

    def seconds_of_walking():
        return [line["wall_seconds"] for line in run.progress if line["virtual_ns"] >= 5e8]

    with on_the_way():
        wait_for(lambda: run.status is not None or seconds_of_walking(), "the walk")
        wait_for(
            lambda: run.status is not None or seconds_of_walking()[-1] > seconds_of_walking()[0] + 14, "the timeout"
        )
        assert run.status in (None, 0) or "vm.max_map_count" in run.said, run.said
    assert run.status in (None, 0), run.said


def test_an_endless_walk_over_scattered_pages_is_called_stuck_on_time(simclock):
    pages = 80_000
    source = WALKER.replace("turn < 30000000; ++turn", ";")
    program = compile_c(simclock, source, f"-DPAGES={pages}", "-DALARM=0", "-DCALL=getppid()", "-DREST=0")
    scenario = {"duration": "60s", "guests": {"box": running(program, memory="1GiB", cpu="free")}}
    reason = simclock.run(scenario, stuck_timeout="3s", status=1).summary["reason"]
    assert float(re.search(r"computed for ([\d.]+) s without its clock moving", reason)[1]) < 5
    assert ("vm.max_map_count" in reason) == (HOSTS_MAPPINGS < pages)


def test_scattered_pages_that_the_host_can_map_are_read_with_no_fault(simclock):
    """Only faults on the host make the walk slow, and their count does not depend on how quick or busy that is."""
    pages = 20_000
    program = compile_c(simclock, WALKER, f"-DPAGES={pages}", "-DALARM=0", "-DCALL=0", "-DREST=2")
    scenario = {"duration": "60s", "guests": {"box": running(program, memory="1GiB", cpu="free")}}
    with simclock.held_at(1.5):
        run = simclock.start(scenario, stuck_timeout="1h")
        wait_for(lambda: run.status is not None or any(line["virtual_ns"] >= 1e9 for line in run.progress), "the walk")
        assert run.status is None, run.said
        walker = max(kernels_of(run), key=lambda pid: Path(f"/proc/{pid}/maps").read_text().count("vm-memory"))
        faults = int(Path(f"/proc/{walker}/stat").read_text().rpartition(")")[2].split()[7])
        # The first touch of a page takes two, and the 30 million reads may take none.
        assert pages < faults < 3 * pages
    run.wait()


def test_a_vm_whose_calls_are_slow_is_not_called_stuck(simclock):
    """Each read is one call of 500 ns, so even a millisecond takes minutes."""
    reader = vm("dd if=/dev/urandom of=/dev/null bs=31M", cpu="free")
    run = simclock.start({"duration": "60s", "guests": {"box": reader}}, stuck_timeout="10s")
    wait_for(lambda: run.status is not None or any(line["wall_seconds"] > 14 for line in run.progress), "the timeout")
    assert run.status is None, run.said


def test_long_searches_end_as_they_do_in_place(simclock):
    """They run in pieces of 16,384 elements, counted from the end."""
    source = c_source("vms/long_searches_end_they_do.c")
    program = compile_c(simclock, source, "-mno-red-zone")
    assert output_of(simclock, running(program)) == subprocess.check_output(program, text=True)


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_far_branches_arrive_and_a_loop_of_them_lets_time_pass(simclock, kind):
    source = c_source("vms/far_branches_arrive_loop_them.c")
    output_of(simclock, running(compile_c(simclock, source), kind=kind, expect="SIGALRM"))


NARROW_STRING = """
#include <signal.h>
#include <stdio.h>
#include <sys/mman.h>
#include <ucontext.h>
#include <unistd.h>
enum { kSize = 40 << 20 };
static volatile int was_within;
static void on_alarm(int number, siginfo_t* info, void* context) {
  const unsigned left = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RCX];
  was_within = 0 < left && left < kSize;
}
int main(void) {
  const long ignored = 5L << 32;
  char* bytes = mmap(0, kSize + 9, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE | MAP_32BIT, -1, 0);
  char* place = bytes + ignored;
  long left = kSize + 7 + ignored;
  bytes[kSize] = 1;
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = on_alarm, .sa_flags = SA_SIGINFO}, 0);
  ualarm(200, 0);
  asm volatile("addr32 " STRING : "+D"(place), "+c"(left) : "a"(1) : "cc", "memory");
  printf("%d %ld %ld %d%d", was_within, place - bytes - kSize, left, bytes[kSize + 6], bytes[kSize + 7]);
}
"""


@pytest.mark.parametrize("string, ending", [("rep stosb", "7 0 10"), ("repne scasb", "1 6 00")])
@pytest.mark.parametrize("kind", ["vm", "process"])
def test_a_long_string_with_32_bit_addresses_lets_signals_in(simclock, kind, string, ending):
    program = compile_c(simclock, NARROW_STRING, f'-DSTRING="{string}"')
    assert output_of(simclock, running(program, kind=kind)) == "1 " + ending
