// A shared mapping of 1 TiB, as LMDB makes, follows its file however large that grows, and reaches no other guest.
// guest-options: --copies 5
#include <setjmp.h>
#include <signal.h>

#include "pages.h"

#define GIGABYTE (1L << 30)
#define TERABYTE (1L << 40)

static sigjmp_buf back;
static void* faulted_at;

static void on_bus_error(int number, siginfo_t* info, void* context) {
  (void)number, (void)context;
  faulted_at = info->si_addr;
  siglongjmp(back, 1);
}

// The steps are short enough to land in the memory of each of the next guests.
static void check_past_end(char* store, long from) {
  for (volatile long offset = from; offset < TERABYTE; offset += 4 * GIGABYTE) {
    if (sigsetjmp(back, 1) == 0) {
      CHECK(*(volatile char*)(store + offset) == 1 && !"it is past the file's end");
    }
    CHECK(faulted_at == store + offset && !is_readable(store + offset));
  }
}

static void check_grows_to(int file, char* store, long offset) {
  CHECK_EQ(pwrite(file, "g", 1, offset), 1);
  sleep_ms(2);
  CHECK(store[offset] == 'g' && is_readable(store + offset));
  store[offset] = 'h';
  char byte = 0;
  CHECK(pread(file, &byte, 1, offset) == 1 && byte == 'h');
  check_past_end(store, offset + PAGE);
}

// Each of these needs addresses beyond the first part of the mapping.
static void go_further(int way, int file, char* store) {
  if (way == 0) {
    check_grows_to(file, store, 330 * GIGABYTE);
  } else if (way == 1) {
    const char* second = mmap(NULL, TERABYTE, PROT_READ, MAP_SHARED, file, 0);
    CHECK(second != MAP_FAILED && second[0] == 'a');
  } else if (way == 2) {
    char* inside = store + 130 * GIGABYTE;
    CHECK(mmap(inside, PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED, -1, 0) == inside && ++*inside == 1);
  } else if (way == 3) {
    store = mremap(store, TERABYTE, 2 * TERABYTE, MREMAP_MAYMOVE);
    CHECK(store != MAP_FAILED);
  }
  sleep_ms(2);
  CHECK_EQ(store[PAGE], 'b');
  CHECK_EQ(munmap(store, TERABYTE), 0);
}

int main(void) {
  sigaction(SIGBUS, &(struct sigaction){.sa_sigaction = on_bus_error, .sa_flags = SA_SIGINFO}, NULL);
  char* own = map_pages(1);
  *own = 'o';
  const int file = lettered_file("store", 2);
  char* store = mmap(NULL, TERABYTE, READ_WRITE, MAP_SHARED, file, 0);
  CHECK(store != MAP_FAILED && store[0] == 'a');
  check_past_end(store, 2 * PAGE);
  CHECK_EQ(madvise(store, TERABYTE, MADV_DONTNEED), 0);
  CHECK_EQ(mprotect(store, TERABYTE, PROT_NONE), 0);
  sleep_ms(2);
  CHECK_EQ(mprotect(store, TERABYTE, READ_WRITE), 0);
  check_grows_to(file, store, 3 * GIGABYTE);

  for (int way = 4; way > 0; --way) {
    const pid_t child = fork();
    if (child == 0) {
      go_further(way, file, store);
      return 0;
    }
    CHECK_EQ(wait_for(child), 0);
  }
  go_further(0, file, store);
  CHECK(*own == 'o' && unlink("store") == 0);
}
