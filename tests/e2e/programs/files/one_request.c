// A library for Python's ctypes, which makes one request of a ring or of Linux AIO and gives its result.
#include <linux/aio_abi.h>
#include <linux/io_uring.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static char bytes[4096] __attribute__((aligned(4096)));

int by_ring(int setup, int opcode, int file, int offset, int length, int flags) {
  struct io_uring_params ring = {.flags = setup};
  const int fd = syscall(SYS_io_uring_setup, 1, &ring);
  char* queues = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, IORING_OFF_SQ_RING);
  struct io_uring_sqe* entry = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, IORING_OFF_SQES);
  *entry = (struct io_uring_sqe){.opcode = opcode, .fd = file, .off = offset, .len = length, .rw_flags = flags};
  entry->addr = opcode == IORING_OP_READ || opcode == IORING_OP_WRITE ? (unsigned long)bytes : 0;
  *(unsigned*)(queues + ring.sq_off.tail) = 1;
  syscall(SYS_io_uring_enter, fd, 1, 1, IORING_ENTER_GETEVENTS, NULL, 0);
  return ((struct io_uring_cqe*)(queues + ring.cq_off.cqes))->res;
}

int by_aio(int writes, int file, int offset, int length, int flags) {
  aio_context_t context = 0;
  struct iocb request = {.aio_lio_opcode = writes ? IOCB_CMD_PWRITE : IOCB_CMD_PREAD,
                         .aio_fildes = file,
                         .aio_buf = (unsigned long)bytes,
                         .aio_nbytes = length,
                         .aio_offset = offset,
                         .aio_rw_flags = flags};
  struct io_event answer = {};
  syscall(SYS_io_setup, 1, &context);
  if (syscall(SYS_io_submit, context, 1, &(struct iocb*){&request}) == 1) {
    syscall(SYS_io_getevents, context, 1, 1, &answer, NULL);
  }
  return answer.res;
}
