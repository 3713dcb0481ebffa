// guest-only: it needs four cores that nothing else uses
// guest-options: --cores 4 --cpu modelled
// A woken thread takes a core that is free, and not its last one while that frees an ended process's memory.
#include <pthread.h>
#include <sys/mman.h>

#include "check.h"

enum { kHearts = 4, kBytes = 128 << 20 };

static volatile int* stage;

static void* beat(void* unused) {
  for (int64_t last = now_ns(); *stage < 2;) {
    sleep_ms(1);
    const int64_t now = now_ns();
    CHECK(*stage == 0 || now - last < 3 * MS);
    last = now;
  }
  return unused;
}

int main(void) {
  stage = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_t hearts[kHearts];
  for (int index = 0; index < kHearts; ++index) {
    CHECK_EQ(pthread_create(&hearts[index], NULL, beat, NULL), 0);
    usleep(137);
  }
  const pid_t child = fork();
  if (child == 0) {
    char* memory = mmap(NULL, kBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
    for (size_t at = 0; at < kBytes; at += 65536) {
      memset(memory + at, 1, 65536);
      getppid();
    }
    sleep_ms(100);
    *stage = 1;
    _exit(0);
  }
  CHECK_EQ(wait_for(child), 0);
  sleep_ms(30);
  *stage = 2;
  for (int index = 0; index < kHearts; ++index) {
    CHECK_EQ(pthread_join(hearts[index], NULL), 0);
  }
}
