// Servers stop their accepting thread this way.

#include <pthread.h>

#include "sockets.h"

static void* accept_one(void* listener) {
  CHECK_ERRNO(accept(*(int*)listener, NULL, NULL), EINVAL);
  return NULL;
}

int main(void) {
  int listener = new_listener(INADDR_LOOPBACK, 1);
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, accept_one, &listener), 0);
  sleep_ms(10);
  CHECK_EQ(shutdown(listener, SHUT_RDWR), 0);
  CHECK_EQ(pthread_join(thread, NULL), 0);
}
