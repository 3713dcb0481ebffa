// A process gets a shared mutex that another takes again as soon as it has let go.
// also-on-cores: 3
#include <pthread.h>
#include <sys/mman.h>
#include <sys/prctl.h>

#include "check.h"

int main(void) {
  alarm(in_guest() ? 1 : 100);
  pthread_mutex_t* mutex = mmap(NULL, sizeof *mutex, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_t shared;
  pthread_mutexattr_init(&shared);
  pthread_mutexattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  CHECK_EQ(pthread_mutex_init(mutex, &shared), 0);
  const pid_t child = fork();
  if (child == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    for (;;) {
      pthread_mutex_lock(mutex);
      getppid();
      pthread_mutex_unlock(mutex);
    }
  }
  for (int round = 0; round < 10; ++round) {
    sleep_ms(1);
    pthread_mutex_lock(mutex);
    pthread_mutex_unlock(mutex);
  }
  CHECK_EQ(kill(child, SIGKILL), 0);
  CHECK_EQ(wait_for(child), 128 + SIGKILL);
}
