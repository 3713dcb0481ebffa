// Many connections, each seldom used, so that every use finds the kernel's records of it out of the cache.
//
// Usage: connections PEER COUNT RATE SECONDS
// Answers whoever connects. Also opens COUNT connections to PEER, and asks RATE questions a second on random ones.

#include <netdb.h>
#include <netinet/tcp.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/timerfd.h>
#include <unistd.h>

enum { kQuestionBytes = 32, kAnswerBytes = 264, kBatch = 64 };
enum Role { kListener, kTimer, kAsking, kAnswering };

static int set;
static int listener;
static int* connections;
static long connection_count;
static long unasked;
static long unanswered;

static long must(long result) {
  if (result < 0) {
    perror("connections");
    exit(1);
  }
  return result;
}

static int watch(int fd, enum Role role) {
  struct epoll_event interest = {EPOLLIN, {.u64 = (uint64_t)role << 32 | fd}};
  must(epoll_ctl(set, EPOLL_CTL_ADD, fd, &interest));
  return fd;
}

static int open_socket(const char* host, int (*attach)(int, const struct sockaddr*, socklen_t)) {
  const struct addrinfo hints = {.ai_flags = AI_PASSIVE, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  struct addrinfo* found = NULL;
  must(getaddrinfo(host, "7000", &hints, &found));
  const int fd = must(socket(AF_INET, SOCK_STREAM, 0));
  must(setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int)));
  must(setsockopt(fd, SOL_SOCKET, SO_KEEPALIVE, &(int){1}, sizeof(int)));
  must(attach(fd, found->ai_addr, found->ai_addrlen));
  freeaddrinfo(found);
  return fd;
}

static void handle(int fd, enum Role role) {
  static char bytes[65536];
  if (role == kListener) {
    watch(must(accept(listener, NULL, NULL)), kAnswering);
    return;
  }
  const long size = must(read(fd, bytes, sizeof bytes));
  if (size == 0 || (role == kTimer && unasked-- == 0)) {
    close(fd);
  } else if (role == kAnswering) {
    must(write(fd, bytes, size / kQuestionBytes * kAnswerBytes));
  } else if (role == kAsking) {
    unanswered -= size / kAnswerBytes;
  } else {
    must(write(connections[random() % connection_count], bytes, kQuestionBytes));
  }
}

// Gives the number of events.
static int handle_events(int milliseconds) {
  struct epoll_event events[kBatch];
  const int count = must(epoll_wait(set, events, kBatch, milliseconds));
  for (int index = 0; index < count; ++index) {
    handle((int)events[index].data.u64, events[index].data.u64 >> 32);
  }
  return count;
}

int main(int count, char** arguments) {
  if (count != 5) {
    fputs("Usage: connections PEER COUNT RATE SECONDS\n", stderr);
    return 2;
  }
  connection_count = atol(arguments[2]);
  const long rate = atol(arguments[3]);
  unasked = unanswered = rate * atol(arguments[4]);
  set = must(epoll_create1(0));
  listener = watch(open_socket(NULL, bind), kListener);
  must(listen(listener, SOMAXCONN));
  usleep(10000);

  connections = calloc(connection_count, sizeof *connections);
  for (long index = 0; index < connection_count; ++index) {
    connections[index] = watch(open_socket(arguments[1], connect), kAsking);
    handle_events(0);
  }
  const struct timespec period = {1 / rate, 1000000000 / rate % 1000000000};
  const int timer = watch(must(timerfd_create(CLOCK_MONOTONIC, 0)), kTimer);
  must(timerfd_settime(timer, 0, &(struct itimerspec){period, period}, NULL));
  while (handle_events(2000) > 0) {
  }
  printf("%ld questions unanswered\n", unanswered);
  return unanswered != 0;
}
