// Begins one piece of work on /data/table at 1 s, beside much unsynced data. After a restart it counts that file's
// sectors.
#include <liburing.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static char bytes[1 << 20];

static void replace_by_a_ring(int next) {
  struct io_uring ring;
  io_uring_queue_init(8, &ring, 0);
  struct io_uring_sqe* first = io_uring_get_sqe(&ring);
  io_uring_prep_fsync(first, next, 0);
  first->flags |= IOSQE_IO_LINK;
  io_uring_prep_renameat(io_uring_get_sqe(&ring), AT_FDCWD, "/data/next", AT_FDCWD, "/data/table", 0);
  io_uring_submit_and_wait(&ring, 2);
}

int main(int count, char** words) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  if (now.tv_sec >= 102) {
    int old = 0, other = 0;
    for (const int table = open("/data/table", O_RDONLY); read(table, bytes, 512) == 512;) {
      ++*(bytes[0] == 'o' ? &old : &other);
    }
    return printf("%d old, %d other\n", old, other) < 0;
  }
  const int next = creat("/data/next", 0644), log = creat("/tmp/log", 0644);
  sync();
  for (int megabyte = 0; megabyte < 36; ++megabyte) {
    write(megabyte < 32 ? log : next, memset(bytes, 'n', sizeof bytes), sizeof bytes);
  }
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){101, 0}, 0);
  if (strcmp(words[1], "open") == 0) {
    open("/data/table", O_RDWR);
  } else if (strcmp(words[1], "chown") == 0) {
    chown("/data/table", 5, 5);
  } else {
    replace_by_a_ring(next);
  }
  puts("it was done before the kill");
}
