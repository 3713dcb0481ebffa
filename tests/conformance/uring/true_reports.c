// A completion says what its request did, whatever befalls the process that submitted it.
// link-options: -luring
#include <linux/aio_abi.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>

#include "rings.h"
#include "sleepers.h"
#include "sockets.h"

static _Alignas(4096) char bytes[4096];
static int ends[2];

static void ignore(int signal) { (void)signal; }

// The stop makes the signal and the bytes come together.
static void a_signal_cuts_nothing_short(void) {
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  const pid_t child = fork();
  if (child == 0) {
    signal(SIGUSR1, ignore);
    ASK(1, 0, recv, ends[0], bytes, 10, MSG_WAITALL);
    CHECK_EQ(io_uring_submit(&ring), 1);
    raise(SIGSTOP);
    check_nothing_completes();
    CHECK_EQ(write(ends[1], "67890", 5), 5);
    CHECK_EQ(result_of(1), 10);
    _exit(0);
  }
  await_state(child, 'T');
  CHECK_EQ(write(ends[1], "12345", 5), 5);
  CHECK_EQ(kill(child, SIGUSR1), 0);
  CHECK_EQ(kill(child, SIGCONT), 0);
  CHECK_EQ(wait_for(child), 0);
}

static void a_write_outlives_its_process(void) {
  const int file = open("file", O_RDWR | O_CREAT | O_DIRECT, 0600);
  CHECK_EQ(write(file, memset(bytes, 'o', 4096), 4096), 4096);
  CHECK_EQ(fsync(file), 0);
  const pid_t child = fork();
  if (child == 0) {
    ASK(1, 0, write, file, memset(bytes, 'n', 4096), 4096, 0);
    _exit(io_uring_submit(&ring));
  }
  CHECK_EQ(wait_for(child), 1);
  const int result = result_of(1);
  CHECK_EQ(pread(file, bytes, 4096, 0), 4096);
  CHECK_EQ(bytes[0], result == 4096 ? 'n' : 'o');
}

static void a_truncated_message_breaks_its_chain(void) {
  CHECK_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends), 0);
  CHECK_EQ(write(ends[1], "12345", 5), 5);
  ASK(1, IOSQE_IO_LINK, recv, ends[0], bytes, 3, MSG_WAITALL);
  ASK(2, 0, nop);
  CHECK_EQ(result_of(1), 3);
  CHECK_EQ(result_of(2), -ECANCELED);
}

static void a_registered_file_cannot_close_on_exec(void) {
  CHECK_EQ(io_uring_register_files_sparse(&ring, 1), 0);
  ASK(1, 0, openat_direct, AT_FDCWD, "never", O_RDWR | O_CREAT | O_CLOEXEC, 0600, 0);
  CHECK_EQ(result_of(1), -EINVAL);
  CHECK_ERRNO(access("never", F_OK), ENOENT);
  ASK(1, 0, socket_direct, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, 0, 0);
  CHECK_EQ(result_of(1), -EINVAL);
  ASK(1, 0, accept_direct, new_listener(INADDR_LOOPBACK, 1), NULL, NULL, SOCK_CLOEXEC, 0);
  CHECK_EQ(result_of(1), -EINVAL);
}

static void a_ring_cannot_be_passed(void) {
  CHECK_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends), 0);
  struct cmsghdr* control = (struct cmsghdr*)bytes;
  *control = (struct cmsghdr){.cmsg_len = CMSG_LEN(sizeof(int)), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  memcpy(CMSG_DATA(control), &ring.ring_fd, sizeof(int));
  const struct msghdr message = {.msg_control = control, .msg_controllen = CMSG_SPACE(sizeof(int))};
  CHECK_ERRNO(sendmsg(ends[0], &message, 0), EINVAL);
}

static void io_destroy_waits_for_a_sync(void) {
  const int file = open("synced", O_RDWR | O_CREAT, 0600), done = eventfd(0, EFD_NONBLOCK);
  CHECK_EQ(write(file, bytes, 4096), 4096);
  aio_context_t context = 0;
  struct iocb sync = {
      .aio_lio_opcode = IOCB_CMD_FSYNC, .aio_fildes = file, .aio_flags = IOCB_FLAG_RESFD, .aio_resfd = done};
  CHECK_EQ(syscall(SYS_io_setup, 1, &context), 0);
  CHECK_EQ(syscall(SYS_io_submit, context, 1, &(struct iocb*){&sync}), 1);
  CHECK_EQ(syscall(SYS_io_destroy, context), 0);
  CHECK_EQ(read(done, bytes, 8), 8);
}

int main(void) {
  open_ring(8, 0);
  a_signal_cuts_nothing_short();
  open_ring(8, 0);  // liburing's own count of submissions has missed the child's.
  a_write_outlives_its_process();
  open_ring(8, 0);
  a_truncated_message_breaks_its_chain();
  a_registered_file_cannot_close_on_exec();
  a_ring_cannot_be_passed();
  io_destroy_waits_for_a_sync();
}
