"""Memory calls that Linux refuses."""


import pytest

from support.open_bugs import output_of
from support.small_programs import compile_c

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


@pytest.mark.usefixtures("vm_kernel")
@pytest.mark.parametrize("kind", ["vm", "process"])
@pytest.mark.parametrize("case", REFUSED_CALLS)
def test_memory_calls_are_refused_as_on_linux(simclock, kind, case):
    call, error = REFUSED_CALLS[case]
    assert output_of(simclock, {"kind": kind, "run": compile_c(simclock, MEMORY_CALLS, f"-DCALL={call}")}) == error
