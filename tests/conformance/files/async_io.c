// Linux AIO: requests complete with their results, ring an eventfd, and take the disk's time.

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <sys/eventfd.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "check.h"

static aio_context_t context;

static long submit(struct iocb* block) { return syscall(SYS_io_submit, context, 1, &block); }

static int64_t complete(struct iocb block) {
  struct io_event event;
  block.aio_data = 77;
  CHECK_EQ(submit(&block), 1);
  CHECK_EQ(syscall(SYS_io_getevents, context, 1, 1, &event, NULL), 1);
  CHECK(event.data == 77 && event.obj == (uintptr_t)&block);
  return event.res;
}

int main(void) {
  CHECK_ERRNO(syscall(SYS_io_setup, 0, &context), EINVAL);
  CHECK_EQ(syscall(SYS_io_setup, 8, &context), 0);
  const int fd = open("data", O_RDWR | O_CREAT, 0600);
  CHECK_EQ(complete((struct iocb){.aio_lio_opcode = IOCB_CMD_PWRITE,
                                  .aio_fildes = fd,
                                  .aio_buf = (uintptr_t) "abcdef",
                                  .aio_nbytes = 6,
                                  .aio_offset = 10}),
           6);
  char first[2], rest[10];
  struct iovec parts[] = {{first, sizeof first}, {rest, sizeof rest}};
  CHECK_EQ(complete((struct iocb){.aio_lio_opcode = IOCB_CMD_PREADV,
                                  .aio_fildes = fd,
                                  .aio_buf = (uintptr_t)parts,
                                  .aio_nbytes = 2,
                                  .aio_offset = 11}),
           5);
  CHECK(memcmp(first, "bc", 2) == 0 && memcmp(rest, "def", 3) == 0);

  const int doorbell = eventfd(0, 0);
  const int64_t began = now_ns();
  CHECK_EQ(
      complete((struct iocb){
          .aio_lio_opcode = IOCB_CMD_FSYNC, .aio_fildes = fd, .aio_flags = IOCB_FLAG_RESFD, .aio_resfd = doorbell}),
      0);
  CHECK(!in_guest() || now_ns() - began >= MS / 5);
  eventfd_t rings = 0;
  CHECK(eventfd_read(doorbell, &rings) == 0 && rings == 1);

  struct io_event event;
  CHECK_EQ(syscall(SYS_io_getevents, context, 1, 1, &event, &(struct timespec){0, MS}), 0);
  CHECK_ERRNO(submit(&(struct iocb){.aio_fildes = 999}), EBADF);

  const int log = open("log", O_RDWR | O_CREAT, 0600);
  struct iocb record = {.aio_lio_opcode = IOCB_CMD_PWRITE,
                        .aio_fildes = log,
                        .aio_buf = (uintptr_t) "ab",
                        .aio_nbytes = 2,
                        .aio_rw_flags = RWF_APPEND | RWF_DSYNC};
  CHECK(complete(record) == 2 && complete(record) == 2);
  CHECK(read(log, rest, sizeof rest) == 4 && memcmp(rest, "abab", 4) == 0);
  record.aio_rw_flags = 1 << 30;
  CHECK_ERRNO(submit(&record), EOPNOTSUPP);

  CHECK_EQ(syscall(SYS_io_destroy, context), 0);
  CHECK_ERRNO(syscall(SYS_io_destroy, context), EINVAL);
  return 0;
}
