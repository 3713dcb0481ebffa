// A client asks a few servers in turn. Beside it a forked child ticks, and keeps its count in a deleted file.
#include <fcntl.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <sys/wait.h>
#include <unistd.h>

#include "witness.h"

enum { kConnections = 3, kTick = 20 * kMillisecond, kTicksPerFork = 10 };

// Leaves a short-lived process alive over a whole tick, for checkpoints to meet.
static pid_t add_one_in_child(int file, long due) {
  const pid_t child = fork();
  require(child >= 0, "fork");
  if (child == 0) {
    long count = 0;
    require(pread(file, &count, sizeof count, 0) >= 0, "read the deleted file");
    sleep_until(due);
    ++count;
    _exit(pwrite(file, &count, sizeof count, 0) == sizeof count ? 0 : 1);
  }
  return child;
}

static void tick(void) {
  struct Voice voice = {.name = "ticker"};
  const int file = open("deleted", O_RDWR | O_CREAT, 0644);
  require(unlink("deleted") == 0, "delete a file");
  long due = now();
  for (long forks = 1;; ++forks) {
    const pid_t child = add_one_in_child(file, due + kTicksPerFork * kTick - kTick / 2);
    for (int ticks = 0; ticks < kTicksPerFork; ++ticks) {
      sleep_until(due += kTick);
      say(&voice, "woke %ld", due);
    }
    int status = -1;
    long count = 0;
    require(waitpid(child, &status, 0) == child && status == 0, "wait for a child");
    require(pread(file, &count, sizeof count, 0) == sizeof count && count == forks, "find the child's count");
  }
}

static int connect_to(long server) {
  char name[32];
  sprintf(name, "server%ld", server);
  const struct sockaddr_in address = address_of(name);
  const int connection = socket(AF_INET, SOCK_STREAM, 0);
  const int yes = 1;
  require(setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &yes, sizeof yes) == 0, "make a socket");
  require(connect(connection, (const struct sockaddr*)&address, sizeof address) == 0, "connect");
  return connection;
}

void client(long index, long servers) {
  require(servers >= kConnections, "find enough servers");
  const pid_t ticker = fork();
  require(ticker >= 0, "fork");
  if (ticker == 0) {
    tick();
  }
  struct Voice voice = {.name = "client"};
  int connections[kConnections];
  for (int turn = 0; turn < kConnections; ++turn) {
    connections[turn] = connect_to((index + turn) % servers);
  }
  for (long number = 0;; ++number) {
    for (int turn = 0; turn < kConnections; ++turn) {
      const long server = (index + turn) % servers;
      const struct Header request = {index, number, random_between(1, kLargestMessage)};
      say(&voice, "asked %ld %ld %ld", server, number, request.size);
      send_message(connections[turn], request);
      const struct Header answer = receive_message(connections[turn]);
      say(&voice, "answered %ld %ld %ld", server, answer.number, answer.size);
      sleep_until(now() + random_between(0, 2 * kMillisecond));
    }
  }
}
