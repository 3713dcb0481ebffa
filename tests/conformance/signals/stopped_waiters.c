// A stopped process leaves its waits, so a wake-up for one waiter goes to another. It waits again once it is continued.
#include <linux/futex.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/syscall.h>

#include "check.h"

static int done[2], counter, semaphores;
static int* word;

static void await_epoll(void) {
  const int set = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLIN | EPOLLEXCLUSIVE};
  CHECK_EQ(epoll_ctl(set, EPOLL_CTL_ADD, counter, &event), 0);
  for (eventfd_t value = 0; epoll_wait(set, &event, 1, -1) != 1 || eventfd_read(counter, &value) != 0;) {
  }
}
static void post_epoll(void) { CHECK_EQ(eventfd_write(counter, 1), 0); }

static void await_futex(void) {
  for (int one = 1; !__atomic_compare_exchange_n(word, &one, 0, 0, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST); one = 1) {
    syscall(SYS_futex, word, FUTEX_WAIT, 0, NULL);
  }
}
static void post_futex(void) {
  __atomic_store_n(word, 1, __ATOMIC_SEQ_CST);
  CHECK(syscall(SYS_futex, word, FUTEX_WAKE, 1) >= 0);
}

static void await_semaphore(void) {
  while (semop(semaphores, &(struct sembuf){0, -1, 0}, 1) != 0) {
    CHECK_EQ(errno, EINTR);
  }
}
static void post_semaphore(void) { CHECK_EQ(semop(semaphores, &(struct sembuf){0, 1, 0}, 1), 0); }

static void (*await)(void);

static void* await_and_report(void* unused) {
  await();
  const pid_t own = getpid();
  CHECK_EQ(write(done[1], &own, sizeof own), sizeof own);
  _exit(0);
  return unused;
}

static pid_t start_waiter(int in_second_thread) {
  const pid_t child = fork();
  if (child == 0) {
    pthread_t thread;
    if (in_second_thread) {
      CHECK_EQ(pthread_create(&thread, NULL, await_and_report, NULL), 0);
      pthread_join(thread, NULL);
    }
    await_and_report(NULL);
  }
  sleep_ms(20);
  return child;
}

static void expect_report_from(pid_t child) {
  CHECK_EQ(poll(&(struct pollfd){done[0], POLLIN, 0}, 1, 60000), 1);
  pid_t reporter = 0;
  CHECK_EQ(read(done[0], &reporter, sizeof reporter), sizeof reporter);
  CHECK_EQ(reporter, child);
  CHECK_EQ(wait_for(child), 0);
}

static void check(void (*wait)(void), void (*post)(void)) {
  await = wait;
  for (int in_second_thread = 0; in_second_thread < 2; ++in_second_thread) {
    const pid_t first = start_waiter(in_second_thread), second = start_waiter(0);
    CHECK_EQ(kill(first, SIGSTOP), 0);
    CHECK_EQ(waitpid(first, NULL, WUNTRACED), first);
    post();
    expect_report_from(second);
    CHECK_EQ(kill(first, SIGCONT), 0);
    sleep_ms(20);
    post();
    expect_report_from(first);
  }
}

int main(void) {
  CHECK_EQ(pipe(done), 0);
  counter = eventfd(0, EFD_NONBLOCK);
  word = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check(await_epoll, post_epoll);
  check(await_futex, post_futex);
  semaphores = semget(IPC_PRIVATE, 1, 0600);
  check(await_semaphore, post_semaphore);
  CHECK_EQ(semctl(semaphores, 0, IPC_RMID), 0);
}
