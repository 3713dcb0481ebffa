// However recvmmsg, sendmmsg or a receive that waits for more is ended, every byte and error is reported.
#include <sys/ioctl.h>
#include <sys/time.h>

#include "sleepers.h"
#include "sockets.h"

static char bytes[1 << 20];
static struct iovec parts[] = {{bytes, 10}, {bytes + 10, 10}};
static struct mmsghdr batch[] = {{.msg_hdr = {.msg_iov = &parts[0], .msg_iovlen = 1}},
                                 {.msg_hdr = {.msg_iov = &parts[1], .msg_iovlen = 1}}};
static int near, far;

static void connect_pair(int family) {
  if (family == AF_UNIX) {
    int ends[2];
    CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
    near = ends[0], far = ends[1];
    return;
  }
  const int listener = new_listener(INADDR_LOOPBACK, 1);
  far = new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listener));
  near = accept(listener, NULL, NULL);
}

static void await_unread(int wanted) {
  for (int count = -1; ioctl(near, FIONREAD, &count) == 0 && count != wanted;) {
    sleep_ms(1);
  }
}

static void await_error(void) { CHECK_EQ(poll(&(struct pollfd){near, 0, 0}, 1, -1), 1); }

static void deliver(int count) {
  CHECK_EQ(write(far, "0123456789abcde", count), count);
  await_unread(count);
}

static void linger_not(int fd) {
  CHECK_EQ(setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger)), 0);
}

static void stop_and_continue(pid_t child) {
  await_state(child, 'S');
  CHECK_EQ(kill(child, SIGSTOP), 0);
  await_state(child, 'T');
  CHECK_EQ(kill(child, SIGCONT), 0);
  CHECK_EQ(wait_for(child), 0);
}

static void a_part_follows_the_first_message(int family, int flags, int low_water) {
  connect_pair(family);
  set_option(near, SOL_SOCKET, SO_RCVLOWAT, low_water);
  deliver(15);
  CHECK_EQ(recvmmsg(near, batch, 2, MSG_WAITFORONE | flags, NULL), 2);
  CHECK_EQ(batch[1].msg_len, 5);
}

static void a_stop_ends_a_receive_with_its_part(int family, int count) {
  connect_pair(family);
  deliver(count);
  const pid_t child = fork();
  if (child == 0) {
    CHECK_EQ(recvmmsg(near, batch, 2, MSG_WAITALL, NULL), count / 10 + 1);
    CHECK_EQ(batch[count / 10].msg_len, count % 10);
    _exit(0);
  }
  await_unread(0);
  stop_and_continue(child);
}

static void a_stop_ends_a_send_with_its_part(void) {
  connect_pair(AF_UNIX);
  const pid_t child = fork();
  if (child == 0) {
    parts[1].iov_len = sizeof bytes - 10;
    set_option(far, SOL_SOCKET, SO_SNDBUF, 10000);
    CHECK_EQ(sendmmsg(far, batch, 2, 0), 2);
    CHECK_EQ(read(near, bytes, sizeof bytes), 10 + batch[1].msg_len);
    _exit(0);
  }
  CHECK_EQ(poll(&(struct pollfd){near, POLLIN, 0}, 1, -1), 1);
  stop_and_continue(child);
}

static void a_part_outlasts_a_change_to_nonblocking(void) {
  connect_pair(AF_UNIX);
  deliver(6);
  const pid_t child = fork();
  if (child == 0) {
    CHECK_EQ(recv(near, bytes, 10, MSG_WAITALL), 10);
    CHECK_EQ(memcmp(bytes, "0123450123", 10), 0);
    _exit(0);
  }
  await_unread(0);
  set_nonblocking(near);
  CHECK_EQ(write(far, "0123", 4), 4);
  CHECK_EQ(wait_for(child), 0);
}

static void a_reset_is_reported(void) {
  connect_pair(AF_INET);
  deliver(5);
  linger_not(far);
  close(far);
  await_error();
  CHECK_ERRNO(recvmmsg(near, batch, 2, 0, NULL), ECONNRESET);
  CHECK_EQ(read(near, bytes, 10), 5);
}

static void an_error_within_a_batch_is_kept(int type) {
  if (type == SOCK_STREAM) {
    connect_pair(AF_INET);
    linger_not(far);
  } else {
    near = new_bound(SOCK_DGRAM, INADDR_LOOPBACK);
    far = new_connected(SOCK_DGRAM, INADDR_LOOPBACK, port_of(near));
    CHECK_EQ(connect_to(near, INADDR_LOOPBACK, port_of(far)), 0);
  }
  deliver(5);
  const pid_t child = fork();
  if (child == 0) {
    close(far);
    CHECK_EQ(recvmmsg(near, batch, 2, 0, NULL), 1);
    CHECK_ERRNO(recv(near, bytes, 10, MSG_DONTWAIT), type == SOCK_STREAM ? ECONNRESET : ECONNREFUSED);
    _exit(0);
  }
  await_unread(0);
  if (type == SOCK_STREAM) {
    close(far);
  } else {
    // It keeps its port, so that no other program can take that, and hears only itself.
    CHECK_EQ(connect_to(far, INADDR_LOOPBACK, port_of(far)), 0);
    CHECK_EQ(write(near, "?", 1), 1);
  }
  CHECK_EQ(wait_for(child), 0);
}

static void a_batchs_timeout_ends_no_wait(void) {
  connect_pair(AF_UNIX);
  const pid_t child = fork();
  if (child == 0) {
    struct timespec left = timespec_of(MS);
    CHECK_EQ(write(near, "?", 1), 1);
    CHECK_EQ(recvmmsg(near, batch, 2, 0, &left), 1);
    CHECK_EQ(left.tv_nsec, 0);
    _exit(0);
  }
  CHECK_EQ(read(far, bytes, 1), 1);
  await_state(child, 'S');
  sleep_ms(5);
  CHECK_EQ(write(far, bytes, 20), 20);
  CHECK_EQ(wait_for(child), 0);
}

static void a_peek_that_times_out_gives_its_bytes(void) {
  connect_pair(AF_INET);
  deliver(6);
  CHECK_EQ(setsockopt(near, SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){0, 10000}, sizeof(struct timeval)), 0);
  CHECK_EQ(recv(near, bytes, 100, MSG_WAITALL | MSG_PEEK), 6);
}

static void a_queued_connection_keeps_its_options(void) {
  const int listener = new_listener(INADDR_LOOPBACK, 1);
  far = new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listener));
  CHECK_EQ(poll(&(struct pollfd){listener, POLLIN, 0}, 1, -1), 1);
  linger_not(listener);
  CHECK_EQ(close(accept(listener, NULL, NULL)), 0);
  CHECK_EQ(read(far, bytes, 1), 0);
}

int main(void) {
  a_part_follows_the_first_message(AF_INET, MSG_WAITALL, 1);
  a_part_follows_the_first_message(AF_UNIX, 0, 10);
  a_stop_ends_a_receive_with_its_part(AF_INET, 15);
  a_stop_ends_a_receive_with_its_part(AF_UNIX, 5);
  a_stop_ends_a_send_with_its_part();
  a_part_outlasts_a_change_to_nonblocking();
  a_reset_is_reported();
  an_error_within_a_batch_is_kept(SOCK_STREAM);
  an_error_within_a_batch_is_kept(SOCK_DGRAM);
  a_batchs_timeout_ends_no_wait();
  a_peek_that_times_out_gives_its_bytes();
  a_queued_connection_keeps_its_options();
}
