// Cancellation; a process that outlives its main thread; exit and exec from another thread.
#include <pthread.h>

#include "check.h"

static void* wait_for_ever(void* unused) {
  pause();
  return unused;
}

static void* exit_later(void* unused) {
  sleep_ms(5);
  exit(7);
  return unused;
}

static void* exec_shell(void* unused) {
  char pid[16];
  snprintf(pid, sizeof pid, "%d", getpid());
  execl("/bin/sh", "sh", "-c", "test $$ = $0 && exit 8", pid, NULL);
  return unused;
}

static int outcome(void* (*body)(void*), int main_thread_exits) {
  pid_t child = fork();
  if (child == 0) {
    pthread_t thread;
    pthread_create(&thread, NULL, body, NULL);
    if (main_thread_exits) {
      pthread_exit(NULL);
    }
    pause();
  }
  return wait_for(child);
}

int main(void) {
  pthread_t thread;
  void* result = NULL;
  CHECK_EQ(pthread_create(&thread, NULL, wait_for_ever, NULL), 0);
  sleep_ms(1);
  CHECK_EQ(pthread_cancel(thread), 0);
  CHECK_EQ(pthread_join(thread, &result), 0);
  CHECK(result == PTHREAD_CANCELED);
  CHECK_EQ(outcome(exit_later, 0), 7);
  CHECK_EQ(outcome(exit_later, 1), 7);
  CHECK_EQ(outcome(exec_shell, 0), 8);
}
