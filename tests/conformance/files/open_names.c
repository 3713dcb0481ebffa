// An open file keeps the name by which it was opened, whatever its other links, and a mapping keeps it open.
#include <sys/file.h>
#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include "files.h"

static int events;

static void expect(uint32_t mask, const char* name) {
  _Alignas(struct inotify_event) char bytes[sizeof(struct inotify_event) + 16];
  const struct inotify_event* event = (struct inotify_event*)bytes;
  CHECK_EQ(read(events, bytes, sizeof bytes), sizeof bytes);
  CHECK_EQ(event->mask, mask);
  CHECK_EQ(strcmp(event->name, name), 0);
}

static void check_name(int file, const char* name) {
  char link[32], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  CHECK(readlink(link, path, sizeof path - 1) > 0);
  CHECK_EQ(strcmp(strrchr(path, '/') + 1, name), 0);
}

int main(void) {
  const int first = open_or_fail("a", O_RDWR | O_CREAT);
  CHECK_EQ(link("a", "b"), 0);
  const int second = open_or_fail("b", O_RDWR);
  events = inotify_init1(IN_NONBLOCK);
  CHECK(inotify_add_watch(events, ".", IN_MODIFY | IN_ATTRIB | IN_CLOSE_WRITE) > 0);
  CHECK(write(first, "x", 1) == 1 && ftruncate(second, 9) == 0 && fchmod(first, 0600) == 0);
  expect(IN_MODIFY, "a");
  expect(IN_MODIFY, "b");
  expect(IN_ATTRIB, "a");

  CHECK_EQ(rename("a", "c"), 0);
  check_name(first, "c");
  check_name(second, "b");
  CHECK_EQ(unlink("b"), 0);
  check_name(second, "b (deleted)");
  CHECK_EQ(close(second), 0);
  expect(IN_CLOSE_WRITE, "b");

  char* view = mmap(NULL, 1, PROT_READ, MAP_PRIVATE, first, 0);
  CHECK(flock(first, LOCK_EX) == 0 && close(first) == 0);
  const int third = open_or_fail("c", O_RDONLY);
  CHECK_ERRNO(flock(third, LOCK_EX | LOCK_NB), EWOULDBLOCK);
  CHECK_ERRNO(read(events, (char[64]){0}, 64), EAGAIN);
  CHECK_EQ(munmap(view, 1), 0);
  expect(IN_CLOSE_WRITE, "c");
  CHECK_EQ(flock(third, LOCK_EX | LOCK_NB), 0);
}
