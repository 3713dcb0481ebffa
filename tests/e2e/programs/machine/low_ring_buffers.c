// Writes a word from each of two registered buffers below 2 GiB, and reads it back.
#include <fcntl.h>
#include <liburing.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>

static struct io_uring ring;

static int result(void) {
  struct io_uring_cqe* completion;
  io_uring_submit(&ring);
  io_uring_wait_cqe(&ring, &completion);
  const int count = completion->res;
  io_uring_cqe_seen(&ring, completion);
  return count;
}

static void go_through(char* buffer) {
  const int file = open("/tmp", O_RDWR | O_TMPFILE, 0600);
  io_uring_register_buffers(&ring, &(struct iovec){buffer, 64}, 1);
  io_uring_prep_write_fixed(io_uring_get_sqe(&ring), file, strcpy(buffer, "hello"), 5, 0, 0);
  const int written = result();
  io_uring_prep_read_fixed(io_uring_get_sqe(&ring), file, buffer + 8, 5, 0, 0);
  printf("%d %d %s\n", written, result(), buffer + 8);
  io_uring_unregister_buffers(&ring);
}

int main(void) {
  static char data[64];
  io_uring_queue_init(4, &ring, 0);
  go_through(data);
  go_through(mmap(NULL, 64, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_32BIT, -1, 0));
}
