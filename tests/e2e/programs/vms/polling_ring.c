// Reads a page of a file, past the cache, through a ring that a thread of the kernel polls.
#include <liburing.h>
#include <stdio.h>
#include <unistd.h>

static _Alignas(4096) char page[4096];

int main(void) {
  const int file = open("file", O_RDWR | O_CREAT | O_DIRECT, 0644);
  struct io_uring ring;
  struct io_uring_cqe* done = NULL;
  if (write(file, page, sizeof page) < 0 || io_uring_queue_init(8, &ring, IORING_SETUP_SQPOLL) < 0) {
    return 1;
  }
  io_uring_prep_read(io_uring_get_sqe(&ring), file, page, sizeof page, 0);
  if (io_uring_submit(&ring) < 0 || io_uring_wait_cqe(&ring, &done) < 0) {
    return 1;
  }
  sleep(2);
  printf("%d\n", done->res);
}
