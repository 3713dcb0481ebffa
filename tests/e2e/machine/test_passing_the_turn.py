"""How often the turn passes between host processes, and that no guest can tell where its processes live."""

import os
import subprocess
from pathlib import Path

import pytest

from support.small_programs import compile_c

ECHO = Path(__file__).parents[3] / "benchmarks/runtimes/echo.go"

# Each argument is a phase: so many wake-ups, or millions of steps, or wake-ups on a stack that lies in low memory.
PHASES = r"""
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <ucontext.h>
#include <unistd.h>

static volatile unsigned long state[4096];
static long count;

static void step(long n) { state[n % 4096] = state[(n + 4095) % 4096] * 6364136223846793005 + n; }
static void wake(void) { for (long n = 0; n < count; ++n) { usleep(100); step(n); } }

int main(int, char** phases) {
  static char stack[65536];
  static ucontext_t inner, outer;
  while (*++phases) {
    count = atol(*phases + 1);
    if (**phases == 'w') wake();
    if (**phases == 'c') for (long n = 0; n < count * 1000000; ++n) step(n);
    if (**phases == 's') {
      getcontext(&inner);
      inner.uc_stack = (stack_t){.ss_sp = stack, .ss_size = sizeof stack};
      inner.uc_link = &outer;
      makecontext(&inner, wake, 0);
      swapcontext(&outer, &inner);
    }
  }
  unsigned long sum = 0;
  for (int n = 0; n < 4096; ++n) sum = sum * 31 + state[n];
  struct rusage usage;
  getrusage(RUSAGE_SELF, &usage);
  printf("%lu\n%ld %ld\n", sum, usage.ru_maxrss, usage.ru_minflt);
}
"""


@pytest.fixture
def phases(tmp_path):
    subprocess.run(["cc", "-O2", "-no-pie", "-o", tmp_path / "phases", "-xc", "-"], input=PHASES.encode(), check=True)
    return tmp_path / "phases"


def passes_for(simclock, program, steps, under_a_shell=False, cpu="modelled"):
    """The result must be Linux's, and the digest that of a guest whose processes never move."""
    command = ["./phases", *steps.split()]
    guest = {
        "run": [{"command": ["sh", "-c", " ".join(command) + "; true"] if under_a_shell else command}],
        "files": [str(program)],
    }
    # It keeps the grants short.
    neighbour = {"run": f"{program} w1000000", "expect": "running"}
    moving, apart = (
        simclock.run(
            {"duration": "60s", "guests": {"a": guest | {"isolate": each, "cpu": cpu}, "b": neighbour}}, cores=1
        )
        for each in (False, True)
    )
    assert moving.stdout("a").split()[0] == subprocess.check_output(command, cwd=program.parent, text=True).split()[0]
    assert moving.summary["digest"] == apart.summary["digest"]
    return [run.chores("a")["passes_of_the_turn"] for run in (moving, apart)]


def test_default_go_builds_pass_no_turn_and_take_no_signal_for_a_packet(simclock, tmp_path):
    subprocess.run(["go", "build", "-o", tmp_path / "echo", ECHO], check=True, env=os.environ | {"CGO_ENABLED": "0"})

    def run_for(seconds):
        server = {"count": 2, "run": f"{tmp_path}/echo", "expect": "running"}
        client = {"count": 2, "start": "100ms", "run": f"{tmp_path}/echo server{{{{index}}}} 1000 {seconds}"}
        return simclock.run({"duration": "60s", "guests": {"server": server, "client": client}}, cores=1)

    def total(run, chore):
        return sum(run.chores(f"{role}{index}")[chore] for role in ("server", "client") for index in range(2))

    short, long = run_for(1), run_for(6)
    assert total(long, "passes_of_the_turn") == 0
    more_signals = total(long, "host_signals") - total(short, "host_signals")
    assert more_signals < (long.summary["packets"]["sent"] - short.summary["packets"]["sent"]) / 20


def test_a_server_under_a_shell_takes_the_shells_place_in_the_worker(simclock, phases):
    moving, apart = passes_for(simclock, phases, "w15000", under_a_shell=True)
    assert moving < 10_000 and apart > 30_000


def test_a_program_leaves_the_worker_to_compute_and_comes_back_to_serve(simclock, phases):
    computing = passes_for(simclock, phases, "c100", cpu="free")[0]
    assert computing > 0
    assert 1000 < passes_for(simclock, phases, "c100 w10000", cpu="free")[0] - computing < 6000


def test_a_program_on_a_stack_in_low_memory_does_not_stay_in_the_worker(simclock, phases):
    moving, apart = passes_for(simclock, phases, "s6000")
    assert moving > apart * 3 / 4


def test_processes_that_have_changed_places_come_through_a_hosts_crash(simclock, phases):
    guest = {"run": [{"command": ["sh", "-c", "./phases w6000 s400 w6000; true"]}], "files": [str(phases)]}
    scenario = {"duration": "60s", "guests": {"a": guest | {"count": 2}}}
    simclock.check_crash_changes_nothing(scenario, simclock.start(scenario, cores=1))


def test_a_server_that_maps_a_terabyte_of_its_file_stays_in_the_worker(simclock):
    source = """
    #include <fcntl.h>
    #include <sys/mman.h>
    #include <unistd.h>
    int main(void) {
      int file = open("store", O_RDWR | O_CREAT, 0600);
      char* store = mmap(0, 1L << 40, PROT_READ, MAP_SHARED, file, 0);
      for (int turn = 0; turn < 100; ++turn) {
        if (write(file, "s", 1) != 1 || usleep(1000) != 0 || store[turn] != 's') return 1;
      }
    }"""
    run = simclock.run({"duration": "10s", "guests": {"a": {"count": 3, "run": compile_c(simclock, source)}}})
    assert [run.chores(f"a{index}")["passes_of_the_turn"] for index in range(3)] == [0, 0, 0]
