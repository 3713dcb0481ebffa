// Memory of every kind keeps its contents, and its sharing with a child, over a long time. As a guest, that time holds
// several checkpoints and restores.
#include "pages.h"

#define ROUNDS 16
#define HUGE_BYTES (12L << 30)

struct Views {
  volatile char *own, *shared, *private_file, *shared_file, *deleted_file, *huge;
  char* hidden;
};

static struct Views map_all(void) {
  struct Views views = {.own = map_pages(300),
                        .shared = mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0),
                        .private_file = mmap(NULL, 3 * PAGE, READ_WRITE, MAP_PRIVATE, lettered_file("private", 3), 0),
                        .shared_file = mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, lettered_file("shared", 2), PAGE),
                        .deleted_file = mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, lettered_file("deleted", 1), 0),
                        .huge = mmap(NULL, HUGE_BYTES, READ_WRITE, ANONYMOUS | MAP_NORESERVE, -1, 0),
                        .hidden = map_pages(1)};
  CHECK(views.huge != MAP_FAILED);
  CHECK_EQ(unlink("deleted"), 0);
  CHECK_EQ(close_range(3, ~0U, 0), 0);
  for (int at = 0; at < PAGE; ++at) {
    views.private_file[2 * PAGE + at] = 0;
  }
  views.hidden[9] = 9;
  CHECK_EQ(mprotect(views.hidden, PAGE, PROT_NONE), 0);
  return views;
}

static void keep_private_marks(const struct Views* views, char mark) {
  for (int round = 0; round < ROUNDS; ++round) {
    for (int page = 0; page < 300; ++page) {
      views->own[page * PAGE + round] = mark;
    }
    views->private_file[round] = views->huge[HUGE_BYTES / ROUNDS * round] = mark;
    sleep_ms(5);
  }
  for (int round = 0; round < ROUNDS; ++round) {
    CHECK(views->own[round] == mark && views->own[299 * PAGE + round] == mark);
    CHECK(views->private_file[round] == mark && views->huge[HUGE_BYTES / ROUNDS * round] == mark);
  }
  CHECK(views->private_file[PAGE] == 'b' && views->private_file[2 * PAGE] == 0);
  CHECK(!is_readable(views->hidden));
  CHECK_EQ(mprotect(views->hidden, PAGE, PROT_READ), 0);
  CHECK_EQ(views->hidden[9], 9);
}

int main(void) {
  const struct Views views = map_all();
  views.shared[0] = views.shared_file[0] = views.deleted_file[0] = 1;
  const pid_t child = fork();
  keep_private_marks(&views, child == 0 ? 'C' : 'P');
  if (child == 0) {
    views.shared[1] = views.shared_file[1] = views.deleted_file[1] = 2;
    return 0;
  }
  CHECK_EQ(wait_for(child), 0);
  CHECK(views.shared[0] == 1 && views.shared_file[0] == 1 && views.deleted_file[0] == 1);
  CHECK(views.shared[1] == 2 && views.shared_file[1] == 2 && views.deleted_file[1] == 2);
  CHECK_EQ(msync((void*)views.shared_file, PAGE, MS_SYNC), 0);
  char bytes[3];
  CHECK_EQ(pread(open("shared", O_RDONLY), bytes, 3, PAGE), 3);
  CHECK_EQ(memcmp(bytes, "\1\2b", 3), 0);
  return 0;
}
