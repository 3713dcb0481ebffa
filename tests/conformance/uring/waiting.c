// io_uring's timeouts, polls and order, and completions that come while the program does something else.
// link-options: -luring
// also-on-cores: 2

#include <poll.h>
#include <sys/eventfd.h>

#include "rings.h"

static int ends[2];
static char byte;

static void time_out(void) {
  struct __kernel_timespec soon = {.tv_nsec = 3 * MS}, late = {.tv_sec = 1000};
  const int64_t began = now_ns();
  ASK(1, IOSQE_IO_LINK, read, ends[0], &byte, 1, 0);
  ASK(2, 0, link_timeout, &soon, 0);
  CHECK_EQ(result_of(1), -ECANCELED);
  CHECK_EQ(result_of(2), -ETIME);
  CHECK(now_ns() - began >= 3 * MS && now_ns() - began < 3 * MS + 2 * slack_ns());

  ASK(1, 0, timeout, &late, 1, 0);
  ASK(2, 0, timeout, &late, 0, 0);
  check_nothing_completes();
  ASK(3, 0, timeout_update, &soon, 2, 0);
  CHECK_EQ(result_of(1), 0);
  CHECK_EQ(result_of(2), -ETIME);
  CHECK_EQ(result_of(3), 0);
  struct io_uring_cqe* none;
  CHECK_EQ(io_uring_wait_cqe_timeout(&ring, &none, &soon), -ETIME);
}

static void drain(void) {
  ASK(1, 0, poll_add, ends[0], POLLIN);
  ASK(2, IOSQE_IO_DRAIN, read, ends[0], &byte, 1, 0);
  ASK(3, 0, nop);
  check_nothing_completes();
  CHECK_EQ(write(ends[1], "x", 1), 1);
  CHECK_EQ(result_of(3), 0);
  CHECK_EQ(early_count, 2);
  CHECK((result_of(1) & POLLIN) != 0);
  CHECK_EQ(result_of(2), 1);
}

static pid_t read_what_a_child_writes_later(void) {
  ASK(1, 0, read, ends[0], &byte, 1, 0);
  CHECK_EQ(io_uring_submit(&ring), 1);
  const pid_t child = fork();
  if (child == 0) {
    sleep_ms(2);
    _exit(write(ends[1], "y", 1) != 1);
  }
  return child;
}

static void complete_meanwhile(void) {
  pid_t child = read_what_a_child_writes_later();
  while (io_uring_cq_ready(&ring) == 0) {
  }
  CHECK(result_of(1) == 1 && byte == 'y' && wait_for(child) == 0);

  child = read_what_a_child_writes_later();
  CHECK_EQ(poll(&(struct pollfd){ring.ring_fd, POLLIN}, 1, -1), 1);
  CHECK(result_of(1) == 1 && wait_for(child) == 0);

  const int doorbell = eventfd(0, 0);
  CHECK_EQ(io_uring_register_eventfd(&ring, doorbell), 0);
  child = read_what_a_child_writes_later();
  eventfd_t rings;
  CHECK_EQ(eventfd_read(doorbell, &rings), 0);
  CHECK(result_of(1) == 1 && wait_for(child) == 0);
}

static void overflow(void) {
  for (int tag = 0; tag < 40; ++tag) {
    ASK(tag, 0, nop);
    CHECK_EQ(io_uring_submit(&ring), 1);
  }
  for (int tag = 0; tag < 40; ++tag) {
    CHECK(result_of(tag) == 0 && early_count == 0);
  }
}

static void let_go_of_files(void) {
  ASK(1, 0, poll_add, ends[1], POLLPRI);
  check_nothing_completes();
  close(ends[1]);
  CHECK_EQ(poll(&(struct pollfd){ends[0], POLLIN}, 1, 5), 0);
  io_uring_queue_exit(&ring);
  CHECK_EQ(TEMP_FAILURE_RETRY(read(ends[0], &byte, 1)), 0);
}

int main(void) {
  open_ring(4, 0);
  CHECK_EQ(pipe(ends), 0);
  time_out();
  drain();
  complete_meanwhile();
  overflow();
  let_go_of_files();
  return 0;
}
