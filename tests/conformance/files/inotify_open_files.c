// What inotify says of files that are deleted while open, and of times, listings and FIFOs.
#include <sys/inotify.h>
#include <sys/syscall.h>

#include "files.h"

static uint32_t events_from(int fd) {
  _Alignas(struct inotify_event) char bytes[4096];
  const ssize_t size = read(fd, bytes, sizeof bytes);
  uint32_t all = 0;
  for (ssize_t at = 0; at < size;) {
    const struct inotify_event* event = (const struct inotify_event*)(bytes + at);
    all |= event->mask;
    at += (ssize_t)(sizeof *event + event->len);
  }
  return all;
}

static int watching(const char* path, uint32_t mask) {
  const int fd = inotify_init1(IN_NONBLOCK);
  CHECK(inotify_add_watch(fd, path, mask) > 0);
  return fd;
}

static void a_watch_lasts_until_the_last_close(void) {
  const int log = open_or_fail("log", O_CREAT | O_WRONLY);
  const int on_file = watching("log", IN_ALL_EVENTS);
  const int on_folder = watching(".", IN_MODIFY);
  const int on_named_only = watching(".", IN_MODIFY | IN_EXCL_UNLINK);
  CHECK_EQ(unlink("log"), 0);
  CHECK_EQ(events_from(on_file), IN_ATTRIB);
  CHECK_EQ(write(log, "x", 1), 1);
  CHECK_EQ(events_from(on_file), IN_MODIFY);
  CHECK_EQ(events_from(on_folder), IN_MODIFY);
  CHECK_EQ(events_from(on_named_only), 0);
  close(log);
  CHECK_EQ(events_from(on_file), IN_CLOSE_WRITE | IN_DELETE_SELF | IN_IGNORED);
}

static void one_time_alone_looks_like_use(void) {
  put_file("stamped", "");
  const int fd = watching("stamped", IN_ALL_EVENTS);
  const struct timespec now = {0, UTIME_NOW};
  const struct timespec same = {0, UTIME_OMIT};
  CHECK_EQ(utimensat(AT_FDCWD, "stamped", (struct timespec[]){same, now}, 0), 0);
  CHECK_EQ(events_from(fd), IN_MODIFY);
  CHECK_EQ(utimensat(AT_FDCWD, "stamped", (struct timespec[]){now, same}, 0), 0);
  CHECK_EQ(events_from(fd), IN_ACCESS);
  CHECK_EQ(utimensat(AT_FDCWD, "stamped", NULL, 0), 0);
  CHECK_EQ(events_from(fd), IN_ATTRIB);
  CHECK_EQ(chown("stamped", -1, -1), 0);
  CHECK_EQ(events_from(fd), 0);
}

static void folders_and_fifos_report_use(void) {
  CHECK_EQ(mkfifo("fifo", 0600), 0);
  const int on_fifo = watching("fifo", IN_ALL_EVENTS);
  const int fifo = open_or_fail("fifo", O_RDWR);
  CHECK_EQ(write(fifo, "x", 1), 1);
  close(fifo);
  CHECK_EQ(events_from(on_fifo), IN_OPEN | IN_MODIFY | IN_CLOSE_WRITE);

  const int folder = open_or_fail(".", O_RDONLY);
  const int on_folder = watching(".", IN_ALL_EVENTS);
  char entries[1024];
  CHECK(syscall(SYS_getdents64, folder, entries, sizeof entries) > 0);
  CHECK_EQ(events_from(on_folder), IN_ACCESS | IN_ISDIR);
}

int main(void) {
  a_watch_lasts_until_the_last_close();
  one_time_alone_looks_like_use();
  folders_and_fifos_report_use();
}
