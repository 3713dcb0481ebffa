// io_uring reads, writes, syncs and names files, also through registered files and buffers.
// link-options: -luring

#include <fcntl.h>
#include <sys/stat.h>

#include "rings.h"

static void transfer(int fd, int sqe_flags) {
  char first[2], rest[10];
  struct iovec parts[] = {{first, sizeof first}, {rest, sizeof rest}};
  ASK(1, sqe_flags | IOSQE_IO_LINK, write, fd, "abcdef", 6, 10);
  ASK(2, sqe_flags | IOSQE_IO_LINK, fsync, fd, IORING_FSYNC_DATASYNC);
  ASK(3, sqe_flags | IOSQE_IO_LINK, readv, fd, parts, 2, 11);
  ASK(4, 0, nop);
  CHECK_EQ(io_uring_submit(&ring), 4);
  if ((ring.flags & IORING_SETUP_SQPOLL) == 0) {
    memset(parts, 0, sizeof parts);  // The kernel has its own copy.
  }
  CHECK_EQ(result_of(1), 6);
  CHECK_EQ(result_of(2), 0);
  CHECK_EQ(result_of(3), 5);
  CHECK(memcmp(first, "bc", 2) == 0 && memcmp(rest, "def", 3) == 0);
  CHECK_EQ(result_of(4), -ECANCELED);  // A short read breaks a chain.
}

int main(void) {
  open_ring(8, 0);
  char name[] = "data";
  ASK(1, 0, openat, AT_FDCWD, name, O_RDWR | O_CREAT, 0600);
  CHECK_EQ(io_uring_submit(&ring), 1);
  name[0] = 'x';
  const int fd = result_of(1);
  transfer(fd, 0);

  const int files[] = {-1, fd};
  CHECK_EQ(io_uring_register_files(&ring, files, 2), 0);
  ASK(1, 0, close, fd);
  CHECK_EQ(result_of(1), 0);
  transfer(1, IOSQE_FIXED_FILE);
  ASK(1, IOSQE_FIXED_FILE, fsync, 0, 0);
  CHECK_EQ(result_of(1), -EBADF);

  static char buffer[64];
  CHECK_EQ(io_uring_register_buffers(&ring, &(struct iovec){buffer, sizeof buffer}, 1), 0);
  ASK(1, IOSQE_IO_LINK, openat_direct, AT_FDCWD, "data", O_RDONLY, 0, 0);
  ASK(2, IOSQE_FIXED_FILE, read_fixed, 0, buffer + 1, 3, 10, 0);
  ASK(3, IOSQE_FIXED_FILE, read_fixed, 1, buffer + 1, 64, 0, 0);
  CHECK_EQ(result_of(1), 0);
  CHECK_EQ(result_of(2), 3);
  CHECK_EQ(strcmp(buffer + 1, "abc"), 0);
  CHECK_EQ(result_of(3), -EFAULT);

  struct statx status;
  ASK(1, IOSQE_FIXED_FILE | IOSQE_IO_LINK, fallocate, 1, 0, 0, 5000);
  ASK(2, IOSQE_IO_LINK, mkdirat, AT_FDCWD, "folder", 0700);
  ASK(3, IOSQE_IO_LINK, renameat, AT_FDCWD, "data", AT_FDCWD, "folder/data", 0);
  ASK(4, IOSQE_IO_LINK, statx, AT_FDCWD, "folder/data", 0, STATX_SIZE, &status);
  ASK(5, 0, unlinkat, AT_FDCWD, "data", 0);
  for (int tag = 1; tag <= 5; ++tag) {
    CHECK_EQ(result_of(tag), tag < 5 ? 0 : -ENOENT);
  }
  CHECK_EQ(status.stx_size, 5000);

  io_uring_queue_exit(&ring);
  open_ring(8, IORING_SETUP_SQPOLL);
  transfer(open("polled", O_RDWR | O_CREAT, 0600), 0);
  return 0;
}
