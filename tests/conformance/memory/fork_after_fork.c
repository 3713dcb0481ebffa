// Each of many forks has its parent's memory as it is then, and nothing of what an earlier child did to its own.
#include <sys/syscall.h>
#include <sys/wait.h>

#include "pages.h"

enum { kPages = 8 };

static char* plain;
static char* sealed;
static char* view;
static char* shared;
static char* wiped;
static char* omitted;
static char* hole;

static int is_resident(char* page) {
  unsigned char resident = 0;
  CHECK_EQ(mincore(page, PAGE, &resident), 0);
  return resident & 1;
}

// A newer glibc's getrandom writes the bytes itself, and would fault.
static int is_writable(char* page) { return syscall(SYS_getrandom, page, 1, 0) == 1; }

static void check_inheritance(char round) {
  CHECK(!is_resident(plain + PAGE));
  for (int page = 0; page < kPages; ++page) {
    CHECK_EQ(plain[page * PAGE], page == 0 ? round : 0);
  }
  CHECK(sealed[0] == round && !is_writable(sealed) && is_writable(plain + 4 * PAGE));
  CHECK(view[0] == round && view[PAGE] == 'b' + round % 2 && shared[0] == round);
  CHECK(wiped[0] == 0 && !is_readable(omitted) && !is_readable(hole));
}

static void spoil_everything(int file) {
  memset(plain, -1, kPages * PAGE);
  CHECK_EQ(munmap(plain + 2 * PAGE, PAGE), 0);
  CHECK_EQ(mprotect(plain + 4 * PAGE, PAGE, PROT_READ), 0);
  CHECK(mmap(plain + 6 * PAGE, PAGE, PROT_READ, MAP_SHARED | MAP_FIXED, file, 0) != MAP_FAILED);
  CHECK_EQ(mprotect(sealed, PAGE, READ_WRITE), 0);
  CHECK_EQ(mmap(hole, PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED, -1, 0), hole);
  sealed[0] = view[0] = view[PAGE] = wiped[0] = hole[0] = shared[0] = -1;
}

int main(void) {
  const int file = lettered_file("file", 3);
  plain = map_pages(kPages);
  sealed = map_pages(1);
  view = map_pages(2);
  shared = map_pages(1);
  wiped = map_pages(1);
  omitted = map_pages(1);
  hole = map_pages(1);
  CHECK(madvise(wiped, PAGE, MADV_WIPEONFORK) == 0 && madvise(omitted, PAGE, MADV_DONTFORK) == 0);
  CHECK_EQ(munmap(hole, PAGE), 0);
  for (char round = 1; round <= 12; ++round) {
    if (round % 3 == 1) {
      CHECK_EQ(mmap(shared, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_FIXED, -1, 0), shared);
    }
    CHECK(mmap(view + PAGE, PAGE, READ_WRITE, MAP_PRIVATE | MAP_FIXED, file, (1 + round % 2) * PAGE) != MAP_FAILED);
    CHECK_EQ(mprotect(sealed, PAGE, READ_WRITE), 0);
    plain[0] = sealed[0] = view[0] = shared[0] = wiped[0] = omitted[0] = round;
    CHECK_EQ(mprotect(sealed, PAGE, PROT_READ), 0);
    if (fork() == 0) {
      check_inheritance(round);
      spoil_everything(file);
      // Without its own page of a file that can change, a child's memory is of more use to the next.
      CHECK(round == 8 || madvise(view + PAGE, PAGE, MADV_DONTNEED) == 0);
      _exit(0);
    }
    int status = 1;
    CHECK(wait(&status) > 0 && status == 0 && shared[0] == -1 && plain[0] == round);
  }
  return 0;
}
