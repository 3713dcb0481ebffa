// Datagram and sequenced-packet sockets keep messages apart, and cut what does not fit.

#include "sockets.h"

int main(void) {
  const int types[] = {SOCK_DGRAM, SOCK_SEQPACKET};
  for (int index = 0; index < 2; ++index) {
    int pair[2];
    char two[2];
    CHECK_EQ(socketpair(AF_UNIX, types[index], 0, pair), 0);
    put(pair[0], "first");
    put(pair[0], "");
    put(pair[0], "third");
    CHECK_EQ(recv(pair[1], two, sizeof two, MSG_PEEK | MSG_TRUNC), 5);
    CHECK_EQ(recv(pair[1], two, sizeof two, 0), 2);
    expect(pair[1], "");
    expect(pair[1], "third");
    close(pair[1]);
    CHECK_ERRNO(send(pair[0], "x", 1, MSG_NOSIGNAL), types[index] == SOCK_DGRAM ? ECONNREFUSED : EPIPE);
  }
}
