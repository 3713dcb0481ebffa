// Threads that wait in a call while others use its site go on, restart, unwind and are cancelled as ever.
#include <execinfo.h>
#include <pthread.h>
#include <ucontext.h>

#include "check.h"

static int idle[2];
static volatile int frames_seen;
static volatile greg_t interrupted_at;
static volatile int cleaned_up;

static void look_around(int signal, siginfo_t* info, void* context) {
  (void)signal, (void)info;
  void* frames[32];
  frames_seen = backtrace(frames, 32);  // NOLINT(bugprone-signal-handler)
  interrupted_at = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RIP];
}

static void clean_up(void* argument) {
  (void)argument;
  ++cleaned_up;
}

static void* read_a_byte(void* argument) {
  char byte = 0;
  pthread_cleanup_push(clean_up, argument);
  CHECK_EQ(read(idle[0], &byte, 1), 1);
  pthread_cleanup_pop(0);
  return (void*)(long)byte;
}

static pthread_t start_reader(void) {
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, read_a_byte, NULL), 0);
  sleep_ms(in_guest() ? 1 : 200);
  return thread;
}

static void interrupt(pthread_t thread) {
  frames_seen = 0;
  CHECK_EQ(pthread_kill(thread, SIGUSR1), 0);
  while (frames_seen == 0) {
    sleep_ms(1);
  }
  sleep_ms(1);
}

static void read_often(void) {
  int busy[2];
  char byte = 0;
  CHECK_EQ(pipe(busy), 0);
  for (int round = 0; round < 100; ++round) {
    CHECK(write(busy[1], &byte, 1) == 1 && read(busy[0], &byte, 1) == 1);
  }
}

int main(void) {
  void* frame;
  backtrace(&frame, 1);  // Loads the unwinder outside the handler.
  CHECK_EQ(pipe(idle), 0);
  const struct sigaction action = {.sa_sigaction = look_around, .sa_flags = SA_SIGINFO | SA_RESTART};
  CHECK_EQ(sigaction(SIGUSR1, &action, NULL), 0);
  const pthread_t early = start_reader();
  interrupt(early);
  const int frames_before = frames_seen;
  const greg_t place_before = interrupted_at;
  CHECK(frames_before >= 5);

  read_often();
  const pthread_t late = start_reader();
  interrupt(late);
  CHECK_EQ(frames_seen, frames_before);
  CHECK_EQ(interrupted_at, place_before);

  void* result = NULL;
  CHECK_EQ(pthread_cancel(late), 0);
  CHECK_EQ(pthread_join(late, &result), 0);
  CHECK(result == PTHREAD_CANCELED && cleaned_up == 1);
  CHECK_EQ(write(idle[1], "x", 1), 1);
  CHECK_EQ(pthread_join(early, &result), 0);
  CHECK_EQ(result, 'x');
  return 0;
}
