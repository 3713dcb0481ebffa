// io_uring connects, accepts, sends and receives, waits whatever O_NONBLOCK says, and fills provided buffers.
// link-options: -luring

#include "sockets.h"
#include "rings.h"

static void receive_many_times(int from, int to) {
  static char buffers[2][4];
  ASK(1, 0, provide_buffers, buffers, 4, 2, 0, 7);
  CHECK_EQ(result_of(1), 0);
  ASK(2, IOSQE_BUFFER_SELECT, recv_multishot, to, NULL, 0, 0);
  check_nothing_completes();
  CHECK_EQ(write(from, "0123456789", 10), 10);
  for (unsigned index = 0; index < 2; ++index) {
    const struct io_uring_cqe* got = completion_of(2);
    CHECK(got->res == 4 && (got->flags & IORING_CQE_F_MORE) != 0 && got->flags >> IORING_CQE_BUFFER_SHIFT == 7 + index);
  }
  CHECK_EQ(result_of(2), -ENOBUFS);
  CHECK(memcmp(buffers, "01234567", 8) == 0);
  CHECK_EQ(read(to, buffers, 4), 2);
}

static void keep_a_buffer_that_is_half_filled(int from, int to) {
  static char buffers[2][4];
  ASK(1, 0, provide_buffers, buffers, 4, 2, 0, 0);
  CHECK_EQ(result_of(1), 0);
  CHECK_EQ(write(from, "ab", 2), 2);
  ASK(1, IOSQE_BUFFER_SELECT, recv, to, NULL, 4, MSG_WAITALL);
  check_nothing_completes();
  CHECK_EQ(write(to, "WXYZ", 4), 4);
  ASK(2, IOSQE_BUFFER_SELECT, recv, from, NULL, 4, 0);
  CHECK_EQ(completion_of(2)->flags >> IORING_CQE_BUFFER_SHIFT, 1);
  CHECK_EQ(write(from, "cd", 2), 2);
  const struct io_uring_cqe* got = completion_of(1);
  CHECK(got->res == 4 && got->flags == IORING_CQE_F_BUFFER);
  CHECK(memcmp(buffers, "abcdWXYZ", 8) == 0);
}

static void move_more_than_a_socket_holds(int from, int to) {
  static char sent[8 << 20], received[sizeof sent];
  sent[sizeof sent - 1] = 'z';
  ASK(1, 0, send, from, sent, sizeof sent, MSG_WAITALL);
  ASK(2, 0, recv, to, received, sizeof received, MSG_WAITALL);
  CHECK_EQ(result_of(1), sizeof sent);
  CHECK_EQ(result_of(2), sizeof sent);
  CHECK_EQ(received[sizeof sent - 1], 'z');
}

static void tell_who_sent_a_datagram(void) {
  const int to = new_bound(SOCK_DGRAM, INADDR_LOOPBACK);
  const int from = new_connected(SOCK_DGRAM, INADDR_LOOPBACK, port_of(to));
  char text[2];
  struct sockaddr_storage source;
  struct iovec part = {text, sizeof text};
  struct msghdr header = {.msg_name = &source, .msg_namelen = sizeof source, .msg_iov = &part, .msg_iovlen = 1};
  ASK(1, 0, recvmsg, to, &header, 0);
  check_nothing_completes();
  CHECK_EQ(write(from, "long", 4), 4);
  CHECK_EQ(result_of(1), 2);
  CHECK(header.msg_flags == MSG_TRUNC && header.msg_namelen == sizeof(struct sockaddr_in));
  CHECK_EQ(ntohs(((struct sockaddr_in*)&source)->sin_port), port_of(from));
}

int main(void) {
  open_ring(8, 0);
  const int listener = new_listener(INADDR_LOOPBACK, 4);
  const struct sockaddr_in address = local_address(listener);
  const int client = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  ASK(9, 0, multishot_accept, listener, NULL, NULL, SOCK_NONBLOCK);
  ASK(1, 0, connect, client, ADDRESS(address));
  CHECK_EQ(result_of(1), 0);
  const int server = result_of(9);

  char text[8] = "";
  ASK(1, 0, recv, server, text, sizeof text, MSG_DONTWAIT);
  CHECK_EQ(result_of(1), -EAGAIN);
  ASK(1, 0, recv, server, text, sizeof text, 0);
  check_nothing_completes();
  ASK(2, 0, send, client, "hi", 2, 0);
  CHECK_EQ(result_of(1), 2);
  CHECK_EQ(result_of(2), 2);
  CHECK_EQ(strcmp(text, "hi"), 0);

  receive_many_times(client, server);
  keep_a_buffer_that_is_half_filled(client, server);
  move_more_than_a_socket_holds(client, server);
  tell_who_sent_a_datagram();

  ASK(1, IOSQE_IO_LINK, shutdown, client, SHUT_WR);
  ASK(2, 0, send, client, "x", 1, 0);
  CHECK_EQ(result_of(1), 0);
  CHECK_EQ(result_of(2), -EPIPE);  // And no signal.

  new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listener));
  CHECK(result_of(9) > server);
  ASK(1, 0, cancel64, 9, 0);
  CHECK_EQ(result_of(1), 0);
  CHECK_EQ(result_of(9), -ECANCELED);
  return 0;
}
