// A thread that only calls sigaction lets one that waits in recv go on.
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/socket.h>

#include "check.h"

static int pair[2];
static atomic_int done;

static void* receive(void* unused) {
  char byte;
  CHECK_EQ(recv(pair[0], &byte, 1, 0), 1);
  done = 1;
  return unused;
}

int main(void) {
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, pair), 0);
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, receive, NULL), 0);
  if (fork() == 0) {
    sleep_ms(5);
    _exit(write(pair[1], "x", 1) != 1);
  }
  while (!done) {
    struct sigaction action;
    CHECK_EQ(sigaction(SIGUSR1, NULL, &action), 0);
  }
  CHECK_EQ(pthread_join(thread, NULL), 0);
}
