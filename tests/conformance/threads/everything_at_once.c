// guest-only: every clock that its threads, handlers and children read must be the same however the guest is run
// guest-options: --copies 2 --drift-ppb 12345 --latency-us 3
// also-on-cores: 3
#include <arpa/inet.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <sys/random.h>
#include <sys/time.h>
#include <ucontext.h>
#include <x86intrin.h>

#include "check.h"

enum { kThreads = 4, kRounds = 400, kPort = 9 };

static _Atomic uint64_t seen;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static int udp;
static pid_t child;

static void see(uint64_t value) { seen = (seen ^ value) * 0x100000001b3; }

static void on_signal(int signal, siginfo_t* info, void* context) {
  see(signal + info->si_code + gettid() + now_ns());
  for (int index = 0; index < NGREG; ++index) {
    see(((ucontext_t*)context)->uc_mcontext.gregs[index]);
  }
}

static void use_network(uint32_t draw) {
  struct sockaddr_in to = {AF_INET, htons(kPort), {htonl(0x0a000001 + draw % 2)}};
  sendto(udp, &draw, sizeof draw, 0, (struct sockaddr*)&to, sizeof to);
  see(ppoll(&(struct pollfd){udp, POLLIN, 0}, 1, &(struct timespec){0, draw % 20000}, NULL));
  see(recv(udp, &draw, sizeof draw, MSG_DONTWAIT) + draw);
}

static void spin_under_lock(uint32_t draw) {
  pthread_mutex_lock(&mutex);
  for (int64_t end = now_ns() + draw % 80000; now_ns() < end;) {
  }
  pthread_mutex_unlock(&mutex);
}

static void act(uint32_t choice, uint32_t draw) {
  const int signals[] = {SIGSTOP, SIGCONT, SIGUSR1};
  switch (choice % 7) {
    case 0:
      use_network(draw);
      break;
    case 1:
      spin_under_lock(draw);
      break;
    case 2:
      see(usleep(draw % 50));
      break;
    case 3:
      sched_yield();
      break;
    case 4:
      see(clock_ns(draw % 2 ? CLOCK_THREAD_CPUTIME_ID : CLOCK_PROCESS_CPUTIME_ID) + __rdtsc());
      break;
    case 5:
      kill(child != 0 ? child : getppid(), child != 0 ? signals[draw % 3] : SIGUSR1);
      break;
    default:
      see(now_ns());
  }
}

static void* work(void* unused) {
  for (int round = 0; round < kRounds; ++round) {
    uint32_t draws[2];
    CHECK_EQ(getrandom(draws, sizeof draws, 0), sizeof draws);
    act(draws[0], draws[1]);
  }
  return unused;
}

int main(void) {
  const int handled[] = {SIGALRM, SIGPROF, SIGUSR1, SIGCHLD};
  for (int index = 0; index < 4; ++index) {
    sigaction(handled[index], &(struct sigaction){.sa_sigaction = on_signal, .sa_flags = SA_SIGINFO}, NULL);
  }
  udp = socket(AF_INET, SOCK_DGRAM, 0);
  CHECK_EQ(bind(udp, (struct sockaddr*)&(struct sockaddr_in){AF_INET, htons(kPort)}, sizeof(struct sockaddr_in)), 0);
  child = fork();
  ualarm(97, 97);
  setitimer(ITIMER_PROF, &(struct itimerval){{0, 300}, {0, 300}}, NULL);
  pthread_t threads[kThreads];
  for (int index = 0; index < kThreads; ++index) {
    CHECK_EQ(pthread_create(&threads[index], NULL, work, NULL), 0);
  }
  for (int index = 0; index < kThreads; ++index) {
    CHECK_EQ(pthread_join(threads[index], NULL), 0);
  }
  if (child != 0) {
    kill(child, SIGCONT);
    CHECK_EQ(wait_for(child), 0);
  }
  printf("%lx\n", seen);
}
