"""Open bugs that lie just beside mended ones."""

import shutil

import pytest

from harness import wait_for
from open_bugs import on_the_way, output_of
from small_programs import compile_c
from test_keeping_files import SHADOW

MEMORY_CALLS = """
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
static char* map(int file, int protection) {
  return mmap(NULL, 4096, protection, file < 0 ? MAP_PRIVATE | MAP_ANONYMOUS : MAP_SHARED, file, 0);
}
int main(void) {
  const int empty = open("empty", O_RDWR | O_CREAT, 0600);
  char* locked = map(-1, PROT_READ | PROT_WRITE);
  if (empty < 0 || mlock(locked, 4096) != 0) return 1;
  puts(CALL == 0 ? "done" : strerrorname_np(errno));
}"""
REFUSED_CALLS = {
    "lock past the end": ("mlock(map(empty, PROT_READ), 4096)", "ENOMEM"),
    "populate past the end": ("madvise(map(empty, PROT_READ), 4096, MADV_POPULATE_READ)", "EFAULT"),
    "lock a closed page": ("mlock(map(-1, PROT_NONE), 4096)", "ENOMEM"),
    "drop a locked page": ("madvise(locked, 4096, MADV_DONTNEED)", "EINVAL"),
}

OVERLONG_INSTRUCTION = """
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void tell(int number) { _exit(dprintf(1, "%d", number) < 0); }
int main(void) {
  signal(SIGILL, tell);
  signal(SIGSEGV, tell);
  asm volatile(".fill 14, 1, 0x66; rdtsc" ::: "rax", "rdx");
}"""


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("kind", ["vm", "process"])
@pytest.mark.parametrize("case", REFUSED_CALLS)
def test_memory_calls_are_refused_as_on_linux(simclock, kind, case):
    call, error = REFUSED_CALLS[case]
    assert output_of(simclock, {"kind": kind, "run": compile_c(simclock, MEMORY_CALLS, f"-DCALL={call}")}) == error


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("kind", ["vm", "process"])
@pytest.mark.parametrize("cpu", ["free", "modelled"])
def test_an_instruction_of_16_bytes_raises_sigsegv(simclock, kind, cpu):
    assert output_of(simclock, {"kind": kind, "cpu": cpu, "run": compile_c(simclock, OVERLONG_INSTRUCTION)}) == "11"


@pytest.mark.parametrize("target", ["echo", "true"])
def test_a_link_that_is_turned_before_its_program_starts_runs_no_other(simclock, shared, target):
    for name in "echo", "true":
        shutil.copy(f"/bin/{name}", shared)
    link = shared / "link"
    link.symlink_to("echo")
    processes = [
        {"command": ["sh", "-c", "while sleep 0.1; do :; done"], "expect": "running"},
        {"command": f"{link} sound", "start": "2s"},
    ]
    with on_the_way(), simclock.held_at(1):
        run = simclock.start({"duration": "3s", "guests": {"a": {"run": processes}}}, hosts=2)
        wait_for(lambda: any(line["virtual_ns"] > 0 for line in run.progress), "the clock to start")
        link.unlink()
        link.symlink_to(target)
    run.wait(status=None)
    assert run.stdout("a") == "sound\n" or (run.status == 1 and str(shared) in run.summary["reason"]), run.said


@pytest.mark.parametrize("length", [243, 244])
def test_a_shadow_program_with_a_long_name_is_laid_out_or_refused(simclock, shared, length):
    program = shutil.copy("/bin/echo", shared / ("p" * length))
    run = simclock.run(SHADOW.replace("/bin/echo", str(program)), status=None)
    assert run.status in (0, 2), run.said


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("kind, kill", [("process", "33s"), ("vm", "45s"), ("vm", "33s")])
def test_a_write_that_is_older_than_a_writeback_of_30_s_survives_a_kill(simclock, kind, kill):
    process = {"command": ["sh", "-c", "cat file; echo kept >>file; sleep 99"], "expect": "running"}
    guest = {"kind": kind, "disk": {"writeback": "30s"}, "run": [process]}
    assert output_of(simclock, guest, events=[{"at": kill, "kill": "a", "for": "1s"}]) == "kept"
