// A store to a mapped hole takes a page of its mount, and raises SIGBUS if there is none.
// guest-only: it fills its mounts
// guest-options: --root
#include <setjmp.h>
#include <sys/mman.h>
#include <sys/statvfs.h>

#include "files.h"

enum { kPage = 4096, kSize = 256 * kPage, kLeft = 40 };
static sigjmp_buf escape;
static void* volatile fault_address;

static void on_bus_error(int signal, siginfo_t* info, void* unused) {
  fault_address = info->si_addr;
  siglongjmp(escape, signal + (unused == NULL));
}

static int can_store(volatile char* place, char byte) {
  if (sigsetjmp(escape, 1) != 0) {
    CHECK(fault_address == place);
    return 0;
  }
  *place = byte;
  return 1;
}

static long free_pages(void) {
  struct statvfs status;
  CHECK_EQ(statvfs(".", &status), 0);
  return (long)status.f_bfree;
}

static void check_mount(const char* folder) {
  CHECK_EQ(chdir(folder), 0);
  const int pool = open_or_fail("pool", O_RDWR | O_CREAT), zeros = open_or_fail("/dev/zero", O_RDONLY);
  const int filler = open_or_fail("filler", O_RDWR | O_CREAT);
  CHECK_EQ(ftruncate(pool, kSize), 0);
  CHECK_EQ(fallocate(filler, 0, 0, (free_pages() - kLeft) * kPage), 0);
  char* view = mmap(NULL, kSize + kPage, PROT_READ | PROT_WRITE, MAP_SHARED, pool, 0);
  CHECK(!can_store(view + kSize, 1));
  CHECK_EQ(free_pages(), kLeft);

  // Zeros count too, and each page counts once, whoever stores to it.
  CHECK(can_store(view, 0) && can_store(view + 1, 1) && can_store(view + 100 * kPage, 2));
  CHECK_EQ(read(zeros, view + 10 * kPage + 1, 2 * kPage), 2 * kPage);
  if (fork() == 0) {
    _exit(!can_store(view, 3) || !can_store(view + kPage, 4));
  }
  CHECK(wait(NULL) > 0 && view[0] == 3 && can_store(view + kPage, 5));
  CHECK_EQ(free_pages(), kLeft - 6);

  int stored = 0;
  for (; can_store(view + (120 + 2 * stored) * kPage, 6); sleep_ms(1)) {
    ++stored;
  }
  CHECK_EQ(stored, kLeft - 6);
  CHECK(can_store(view + 120 * kPage, 7) && !can_store(view + 121 * kPage, 7));
  CHECK_ERRNO(read(zeros, view + 121 * kPage, 1), EFAULT);
  CHECK_ERRNO(pwrite(pool, "", 1, 121 * kPage), ENOSPC);

  // A page that has been stored to can become a hole again.
  CHECK_EQ(madvise(view, kPage, MADV_REMOVE), 0);
  CHECK_EQ(fallocate(pool, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 120 * kPage, kPage), 0);
  CHECK(can_store(view + 121 * kPage, 8) && can_store(view + 123 * kPage, 8));
  CHECK(!can_store(view, 9) && !can_store(view + 120 * kPage, 9));
  CHECK(ftruncate(pool, 0) == 0 && ftruncate(pool, kSize) == 0);
  CHECK_EQ(mprotect(view, kSize + kPage, PROT_READ | PROT_WRITE), 0);
  CHECK(can_store(view + 121 * kPage, 10));
  view = mremap(view, kSize + kPage, 64 * kSize, MREMAP_MAYMOVE);
  CHECK(can_store(view + 121 * kPage, 11) && can_store(view + 123 * kPage, 11));
  CHECK_EQ(free_pages(), kLeft - 2);
  CHECK(ftruncate(filler, 0) == 0 && munmap(view, 64 * kSize) == 0);
}

int main(void) {
  CHECK_EQ(sigaction(SIGBUS, &(struct sigaction){.sa_sigaction = on_bus_error, .sa_flags = SA_SIGINFO}, NULL), 0);
  check_mount("/dev/shm");
  check_mount("/run");
  check_mount("/tmp");
}
