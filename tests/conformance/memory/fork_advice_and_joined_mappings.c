// The two kinds of advice about forks do not cancel each other, mremap takes adjacent mappings of one file as one,
// mincore fails on a vector that is too short, and fxsave shows a guest the same mask on every host.

#include <fcntl.h>
#include <sys/mman.h>

#include "check.h"

static const long kPage = 4096;

static char* new_pages(long size, int protection) {
  return mmap(NULL, size, protection, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
}

// Its first byte, or 128 + SIGSEGV.
static int seen_by_child(const volatile char* page) {
  const pid_t child = fork();
  if (child == 0) {
    _exit(page[0]);
  }
  return wait_for(child);
}

static void check_advice(void) {
  char* page = new_pages(kPage, PROT_READ | PROT_WRITE);
  page[0] = 7;
  CHECK_EQ(madvise(page, kPage, MADV_WIPEONFORK), 0);
  CHECK_EQ(madvise(page, kPage, MADV_DOFORK), 0);
  CHECK_EQ(seen_by_child(page), 0);
  CHECK_EQ(madvise(page, kPage, MADV_DONTFORK), 0);
  CHECK_EQ(madvise(page, kPage, MADV_KEEPONFORK), 0);
  CHECK_EQ(seen_by_child(page), 128 + SIGSEGV);
  CHECK_EQ(madvise(page, kPage, MADV_DOFORK), 0);
  CHECK_EQ(seen_by_child(page), 7);
}

static void check_joined_mappings(void) {
  const int file = open("file", O_RDWR | O_CREAT, 0600);
  char* room = new_pages(3 * kPage, PROT_NONE);
  for (char part = 0; part < 3; ++part) {
    CHECK_EQ(pwrite(file, &part, 1, part * kPage), 1);
  }
  for (int part = 0; part < 2; ++part) {
    CHECK(mmap(room + part * kPage, kPage, PROT_READ, MAP_SHARED | MAP_FIXED, file, part * kPage) != MAP_FAILED);
  }
  const char* moved = mremap(room, 2 * kPage, 3 * kPage, MREMAP_MAYMOVE);
  CHECK(moved != MAP_FAILED && moved[0] == 0 && moved[kPage] == 1 && moved[2 * kPage] == 2);
}

static void check_short_vector(void) {
  const long size = 40L << 40;
  char* vector = new_pages(2 * kPage, PROT_READ | PROT_WRITE);
  CHECK_EQ(mprotect(vector + kPage, kPage, PROT_NONE), 0);
  CHECK_ERRNO(mincore(new_pages(size, PROT_NONE), size, (unsigned char*)vector), EFAULT);
}

int main(void) {
  check_advice();
  check_joined_mappings();
  check_short_vector();
  _Alignas(16) uint32_t area[128];
  __asm__ volatile("fxsave %0" : "=m"(area));
  CHECK(!in_guest() || area[7] == 0xffff);
  return 0;
}
