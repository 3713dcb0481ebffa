// What a request does unlike its system call: at a FIFO, at a file's end, and with free registered slots.
// link-options: -luring
#include "files.h"
#include "rings.h"

static void a_fifo_opens_at_once(void) {
  ASK(1, 0, openat, AT_FDCWD, "fifo", O_WRONLY, 0);
  CHECK_EQ(result_of(1), -ENXIO);
  struct open_how how = {.flags = O_RDONLY};
  ASK(1, 0, openat2, AT_FDCWD, "fifo", &how);
  const int reader = result_of(1);
  CHECK_EQ(fcntl(reader, F_GETFL) & O_NONBLOCK, 0);
  CHECK_EQ(close(reader), 0);
}

static void a_worker_waits_at_a_fifo(void) {
  ASK(1, IOSQE_ASYNC, openat, AT_FDCWD, "fifo", O_WRONLY, 0);
  check_nothing_completes();
  open_or_fail("fifo", O_RDONLY | O_NONBLOCK);
  CHECK(result_of(1) >= 0);
}

static void the_end_takes_a_buffer(int file) {
  static char bytes[8];
  ASK(1, 0, provide_buffers, bytes, sizeof bytes, 1, 0, 7);
  CHECK_EQ(result_of(1), 0);
  ASK(1, IOSQE_BUFFER_SELECT, read, file, NULL, sizeof bytes, 0);
  CHECK_EQ(completion_of(1)->flags, IORING_CQE_F_BUFFER | 7 << IORING_CQE_BUFFER_SHIFT);
}

static void an_update_finds_free_slots(int file) {
  CHECK_EQ(io_uring_register_files(&ring, (int[]){file, -1, -1}, 3), 0);
  int files[] = {file, file, file};
  ASK(1, 0, files_update, files, 3, (int)IORING_FILE_INDEX_ALLOC);
  CHECK_EQ(result_of(1), 2);
  CHECK(files[0] == 1 && files[1] == 2 && files[2] == file);
}

int main(void) {
  open_ring(8, 0);
  const int file = open_or_fail("empty", O_RDWR | O_CREAT);
  an_update_finds_free_slots(file);
  the_end_takes_a_buffer(file);
  CHECK_EQ(mkfifo("fifo", 0600), 0);
  // Linux too hands these to a worker if anybody on the machine mounts something during the lookup.
  if (in_guest()) {
    a_fifo_opens_at_once();
  }
  a_worker_waits_at_a_fifo();
}
