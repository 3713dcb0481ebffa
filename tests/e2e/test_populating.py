"""The room that populating takes in /dev/shm, in a process guest and on a VM's Linux."""

import pytest

from small_programs import compile_c

pytestmark = pytest.mark.usefixtures("vm_kernel")

OWN_PAGE_OVER_A_HOLE = """
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>
int main(void) {
  const int file = open("/dev/shm/pool", O_RDWR | O_CREAT, 0600);
  if (ftruncate(file, 4096) != 0) return 1;
  char* view = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  *(volatile char*)view = 7;
  struct stat status;
  if (fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096) != 0) return 2;
  if (madvise(view, 4096, MADV_POPULATE_READ) != 0 || fstat(file, &status) != 0) return 3;
  printf("%ld", status.st_blocks);
}"""


@pytest.mark.parametrize("kind", ["vm", "process"])
def test_populating_a_private_mappings_own_page_takes_no_room(simclock, kind):
    guest = {"kind": kind, "run": compile_c(simclock, OWN_PAGE_OVER_A_HOLE)}
    assert simclock.run({"duration": "1s", "guests": {"a": guest}}).stdout("a") == "0"
