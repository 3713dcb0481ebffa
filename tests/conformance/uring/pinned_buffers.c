// Registered buffers keep their pages, whatever becomes of their addresses.
// link-options: -luring
#include <sys/mman.h>

#include "rings.h"

enum { kPage = 4096, kSize = 3 * kPage, kAll = PROT_READ | PROT_WRITE, kPrivate = MAP_PRIVATE | MAP_ANONYMOUS };

static int ends[2];
static char* buffer;
static char bytes[kSize];

// The second buffer overlaps the first.
static void register_at(char* start) {
  buffer = memset(start, 'o', kSize);
  io_uring_unregister_buffers(&ring);
  CHECK_EQ(io_uring_register_buffers(&ring, (struct iovec[]){{buffer, kSize}, {buffer + kPage + 5, 1}}, 2), 0);
}

static void register_new(int flags) { register_at(mmap(NULL, kSize, kAll, flags, -1, 0)); }

static void check_holds(char letter) {
  ASK(1, 0, write_fixed, ends[1], buffer + 1, kSize - 1, 0, 0);
  CHECK_EQ(result_of(1), kSize - 1);
  ASK(1, 0, write_fixed, ends[1], buffer + kPage + 5, 1, 0, 1);
  CHECK_EQ(result_of(1), 1);
  CHECK_EQ(read(ends[0], bytes, kSize), kSize);
  for (int index = 0; index < kSize; ++index) {
    CHECK_EQ(bytes[index], letter);
  }
}

static void fill(char letter) {
  CHECK_EQ(write(ends[1], memset(bytes, letter, kSize), kSize), kSize);
  ASK(1, 0, read_fixed, ends[0], buffer, kSize, 0, 0);
  CHECK_EQ(result_of(1), kSize);
}

static void check_is_intact(void) {
  check_holds('o');
  fill('r');
  check_holds('r');
}

static void mapped_over(void) {
  register_new(kPrivate);
  CHECK(mmap(buffer + kPage, kPage, kAll, kPrivate | MAP_FIXED, -1, 0) == buffer + kPage);
  check_is_intact();
  CHECK(buffer[0] == 'r' && buffer[kPage] == 0 && buffer[2 * kPage] == 'r');
}

static void discarded(void) {
  register_new(kPrivate);
  CHECK_EQ(madvise(buffer, 2 * kPage, MADV_DONTNEED), 0);
  check_is_intact();
  CHECK(buffer[kPage] == 0 && buffer[2 * kPage] == 'r');
}

static void unmapped(void) {
  register_new(kPrivate);
  CHECK_ERRNO(munmap(buffer + 1, kPage), EINVAL);
  CHECK_EQ(buffer[1], 'o');
  memset(buffer, 's', kSize);
  CHECK_EQ(munmap(buffer, kSize), 0);
  check_holds('s');
}

static void unmapped_with_a_great_hole(void) {
  const size_t hole = 1UL << 30;
  register_at(mmap(NULL, kSize + hole, kAll, kPrivate | MAP_NORESERVE, -1, 0));
  CHECK_EQ(munmap(buffer + kSize, hole), 0);
  CHECK_EQ(munmap(buffer, kSize + hole), 0);
  check_is_intact();
}

static void mapped_twice(void) {
  register_new(MAP_SHARED | MAP_ANONYMOUS);
  const char* twin = mremap(buffer, 0, kSize, MREMAP_MAYMOVE);
  CHECK_EQ(munmap(buffer, kSize), 0);
  check_is_intact();
  CHECK_EQ(twin[kPage], 'r');
}

static void moved_and_shrunk(void) {
  register_new(kPrivate);
  char* place = mmap(NULL, kSize, kAll, kPrivate, -1, 0);
  CHECK(mremap(buffer, kSize, 2 * kPage, MREMAP_MAYMOVE | MREMAP_FIXED, place) == place);
  check_is_intact();
  CHECK(place[kPage] == 'r' && place[2 * kPage] == 0);
}

static void closed_by_mprotect(void) {
  register_new(kPrivate);
  CHECK_EQ(mprotect(buffer, kPage, PROT_READ) | mprotect(buffer + kPage, kPage, PROT_NONE), 0);
  check_is_intact();
  CHECK_EQ(buffer[0], 'r');
  CHECK_ERRNO(write(ends[1], buffer + kPage, 1), EFAULT);
  CHECK_EQ(munmap(buffer, kSize), 0);
  check_holds('r');
}

static void given_back_by_brk(void) {
  register_at((char*)sbrk(kPage + kSize) + kPage);
  CHECK(sbrk(-kPage - kSize) == buffer + kSize);
  check_is_intact();
}

static void shared_with_a_child(void) {
  register_new(MAP_SHARED | MAP_ANONYMOUS);
  const pid_t child = fork();
  if (child == 0) {
    check_is_intact();
    _exit(0);
  }
  CHECK_EQ(wait_for(child), 0);
  CHECK_EQ(buffer[0], 'r');
}

int main(void) {
  open_ring(8, 0);
  CHECK_EQ(pipe(ends), 0);
  mapped_over();
  discarded();
  unmapped();
  unmapped_with_a_great_hole();
  mapped_twice();
  moved_and_shrunk();
  closed_by_mprotect();
  given_back_by_brk();
  shared_with_a_child();
}
