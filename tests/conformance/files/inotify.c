#include <sys/inotify.h>

#include "files.h"

static uint32_t expect(int fd, int watch, uint32_t mask, const char* name) {
  union {
    struct inotify_event event;
    char room[sizeof(struct inotify_event) + 16];
  } got;
  CHECK(read(fd, &got, name[0] != '\0' ? sizeof got : sizeof got.event) > 0);
  CHECK_EQ(got.event.wd, watch);
  CHECK_EQ(got.event.mask, mask);
  CHECK_TEXT(got.event.len > 0 ? got.event.name : "", name);
  return got.event.cookie;
}

int main(void) {
  CHECK_EQ(mkdir("in", 0755), 0);
  const int fd = inotify_init1(IN_NONBLOCK);
  const int watch = inotify_add_watch(fd, "in", IN_ALL_EVENTS);
  put_file("in/old", "text");
  CHECK_EQ(rename("in/old", "in/new") | unlink("in/new") | mkdir("in/sub", 0755) | rmdir("in/sub"), 0);
  CHECK_EQ(rmdir("in"), 0);

  expect(fd, watch, IN_CREATE, "old");
  expect(fd, watch, IN_OPEN, "old");
  expect(fd, watch, IN_MODIFY, "old");
  expect(fd, watch, IN_CLOSE_WRITE, "old");
  const uint32_t cookie = expect(fd, watch, IN_MOVED_FROM, "old");
  CHECK_EQ(expect(fd, watch, IN_MOVED_TO, "new"), cookie);
  expect(fd, watch, IN_DELETE, "new");
  expect(fd, watch, IN_CREATE | IN_ISDIR, "sub");
  expect(fd, watch, IN_DELETE | IN_ISDIR, "sub");
  expect(fd, watch, IN_DELETE_SELF, "");
  expect(fd, watch, IN_IGNORED, "");
  CHECK_ERRNO(read(fd, &(struct inotify_event){0}, sizeof(struct inotify_event)), EAGAIN);
}
