// guest-only: Linux charges unread datagrams to their sender as well, so one full receiver holds up sends to all
// Threads that share a datagram socket and wait for different receivers each go on when their own has room.
#include <pthread.h>
#include <sys/un.h>

#include "sockets.h"

enum { kReceivers = 3 };

static int sender;
static struct Receiver {
  struct sockaddr_un name;
  int fd;
  _Atomic long sent;
} receivers[kReceivers];

static void* flood(void* argument) {
  for (struct Receiver* receiver = argument; sendto(sender, "x", 1, 0, ADDRESS(receiver->name)) == 1;) {
    ++receiver->sent;
  }
  return NULL;
}

int main(void) {
  sender = socket(AF_UNIX, SOCK_DGRAM, 0);
  for (int index = 0; index < kReceivers; ++index) {
    struct Receiver* receiver = &receivers[index];
    receiver->name = (struct sockaddr_un){AF_UNIX, {(char)('a' + index)}};
    receiver->fd = socket(AF_UNIX, SOCK_DGRAM, 0);
    CHECK_EQ(bind(receiver->fd, ADDRESS(receiver->name)), 0);
    pthread_t thread;
    CHECK_EQ(pthread_create(&thread, NULL, flood, receiver), 0);
    sleep_ms(20);
  }
  for (int round = 0; round < 2 * kReceivers; ++round) {
    struct Receiver* receiver = &receivers[round % kReceivers];
    const long before = receiver->sent;
    CHECK_EQ(recv(receiver->fd, &(char){0}, 1, 0), 1);
    sleep_ms(5);
    CHECK_EQ(receiver->sent, before + 1);
  }
}
