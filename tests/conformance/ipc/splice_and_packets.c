// Splicing makes no packets, keeps those that there are, and heeds SPLICE_F_MORE.
#include <sys/sendfile.h>
#include <sys/uio.h>

#include "sockets.h"

static char bytes[100];
static int from[2], to[2];

static void open_pipes(int from_flags, int to_flags) {
  CHECK_EQ(pipe2(from, from_flags), 0);
  CHECK_EQ(pipe2(to, to_flags | O_NONBLOCK), 0);
}

static void check_is_a_stream_of_100(void) {
  CHECK_EQ(read(to[0], bytes, 60), 60);
  CHECK_EQ(read(to[0], bytes, 60), 40);
}

static void only_writes_make_packets(void) {
  open_pipes(0, O_DIRECT);
  const int file = open("file", O_RDWR | O_CREAT, 0600);
  int ends[2];
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  CHECK_EQ(pwrite(file, bytes, 100, 0) + write(ends[1], bytes, 100) + write(from[1], bytes, 100), 300);
  CHECK_EQ(sendfile(to[1], file, &(off_t){0}, 100), 100);
  check_is_a_stream_of_100();
  CHECK_EQ(vmsplice(to[1], &(struct iovec){bytes, 100}, 1, 0), 100);
  check_is_a_stream_of_100();
  CHECK_EQ(tee(from[0], to[1], 100, 0), 100);
  check_is_a_stream_of_100();
  const int sources[] = {file, ends[0], from[0]};
  for (int index = 0; index < 3; ++index) {
    CHECK_EQ(splice(sources[index], NULL, to[1], NULL, 100, 0), 100);
    check_is_a_stream_of_100();
  }
}

static void packets_stay_apart(int to_flags) {
  open_pipes(O_DIRECT, to_flags);
  CHECK_EQ(write(from[1], "abcd", 4), 4);
  CHECK_EQ(write(from[1], "efg", 3), 3);
  CHECK_EQ(tee(from[0], to[1], 6, 0), 6);
  CHECK_EQ(splice(from[0], NULL, to[1], NULL, 100, 0), 7);
  const int sizes[] = {4, 2, 4, 3};
  for (int index = 0; index < 4; ++index) {
    CHECK_EQ(read(to[0], bytes, 100), sizes[index]);
  }
}

static void vmsplice_drops_no_rest_of_a_packet(void) {
  open_pipes(O_DIRECT | O_NONBLOCK, 0);
  CHECK_EQ(write(from[1], "abcd", 4), 4);
  CHECK_EQ(vmsplice(from[0], &(struct iovec){bytes, 3}, 1, 0), 3);
  CHECK_EQ(read(from[0], bytes, 100), 1);
}

static void one_nonblocking_pipe_is_enough(void) {
  open_pipes(0, 0);
  CHECK_ERRNO(splice(from[0], NULL, to[1], NULL, 1, 0), EAGAIN);
  CHECK_ERRNO(tee(from[0], to[1], 1, 0), EAGAIN);
}

static void more_joins_a_datagram(void) {
  open_pipes(0, 0);
  const int receiver = new_bound(SOCK_DGRAM, INADDR_LOOPBACK);
  const int sender = new_connected(SOCK_DGRAM, INADDR_LOOPBACK, port_of(receiver));
  CHECK_EQ(write(from[1], "abcdef", 6), 6);
  CHECK_EQ(splice(from[0], NULL, sender, NULL, 3, SPLICE_F_MORE), 3);
  CHECK_EQ(splice(from[0], NULL, sender, NULL, 3, 0), 3);
  CHECK_EQ(read(receiver, bytes, 100), 6);
}

int main(void) {
  only_writes_make_packets();
  packets_stay_apart(0);
  packets_stay_apart(O_DIRECT);
  vmsplice_drops_no_rest_of_a_packet();
  one_nonblocking_pipe_is_enough();
  more_joins_a_datagram();
}
