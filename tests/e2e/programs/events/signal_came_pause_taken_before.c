#include <pthread.h>
#include <signal.h>
#include <unistd.h>
static void leave(int signal) { _exit(0); }
static void* act(void* unused) {
  for (;; write(1, "acted\n", 6))
    for (volatile int step = 0; step < 3000; ++step) {
    }
}
int main(int count, char** words) {
  pthread_t thread;
  signal(SIGHUP, leave);
  if (count > 1) pthread_create(&thread, 0, act, 0), pause();
  act(0);
}
