// What a stop does to a call that waits, in the first thread and in another: some fail, some are cut short, some go on.
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/mman.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include "check.h"

enum { kPipeBytes = 1 << 16 };
static char bytes[4 * kPipeBytes];
static int ends[2], semaphores;
static long (*call)(void);
static volatile struct {
  pid_t caller;
  long result;
} * shared;

static long in_epoll_wait(void) { return epoll_wait(epoll_create1(0), &(struct epoll_event){0}, 1, -1); }
static long in_semop(void) { return semop(semaphores, &(struct sembuf){0, -1, 0}, 1); }
static long in_write(void) { return write(ends[1], bytes, sizeof bytes); }
static long in_read(void) { return read(ends[0], bytes, sizeof bytes); }
static long in_poll(void) { return poll(&(struct pollfd){ends[0], POLLIN, 0}, 1, 600000); }
static long in_open(void) { return open("fifo", O_RDONLY) < 0 ? -1 : 0; }

static long in_sigwaitinfo(void) {
  const sigset_t set = only(SIGUSR1);
  return sigwaitinfo(&set, NULL);
}

static long in_io_getevents(void) {
  aio_context_t context = 0;
  CHECK_EQ(syscall(SYS_io_setup, 1, &context), 0);
  return syscall(SYS_io_getevents, context, 1L, 1L, &(struct io_event){0}, NULL);
}

static long in_timed_receive(void) {
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  CHECK_EQ(setsockopt(ends[0], SOL_SOCKET, SO_RCVTIMEO, &(struct timeval){600, 0}, sizeof(struct timeval)), 0);
  return recv(ends[0], bytes, 1, 0);
}

static volatile sig_atomic_t handled;
static void note_signal(int signal) { handled = signal; }

// Gives the signal that only the call's own mask let in.
static long in_epoll_pwait(void) {
  const sigset_t others = only(SIGUSR2);
  CHECK(signal(SIGUSR1, note_signal) != SIG_ERR);
  CHECK_ERRNO(epoll_pwait(epoll_create1(0), &(struct epoll_event){0}, 1, -1, &others), EINTR);
  return handled;
}

static int stalled_sender(void) {
  struct sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0), sender = socket(AF_INET, SOCK_STREAM, 0);
  CHECK_EQ(setsockopt(listener, SOL_SOCKET, SO_RCVBUF, &(int){4096}, sizeof(int)), 0);
  CHECK(bind(listener, (void*)&address, sizeof address) == 0 && listen(listener, 1) == 0);
  CHECK_EQ(getsockname(listener, (void*)&address, &(socklen_t){sizeof address}), 0);
  CHECK_EQ(connect(sender, (void*)&address, sizeof address), 0);
  while (send(sender, bytes, sizeof bytes, MSG_DONTWAIT) > 0) {
  }
  CHECK_EQ(setsockopt(sender, SOL_SOCKET, SO_LINGER, &(struct linger){1, 40}, sizeof(struct linger)), 0);
  return sender;
}

static long in_lingering_close(void) {
  const int64_t began = now_ns();
  CHECK_EQ(close(ends[1]), 0);
  return now_ns() - began < 39000 * MS;
}

static void meet_opener(void) {
  CHECK_ERRNO(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
  CHECK_EQ(kill(shared->caller, SIGCONT), 0);
  CHECK_EQ(close(open("fifo", O_WRONLY)), 0);
}
static void drain(void) { CHECK_EQ(in_read(), kPipeBytes); }
static void feed(void) { CHECK_EQ(write(ends[1], "abc", 3), 3); }
static void post(void) { CHECK_EQ(semop(semaphores, &(struct sembuf){0, 1, 0}, 1), 0); }
static void send_signal(void) { CHECK_EQ(kill(shared->caller, SIGUSR1), 0); }
static void nothing(void) {}

static void* make_call(void* unused) {
  // Any wait of connecting must be over before the parent looks for one.
  if (call == in_lingering_close) {
    ends[1] = stalled_sender();
  }
  shared->caller = gettid();
  const long result = call();
  shared->result = result < 0 ? -errno : result;
  _exit(0);
  return unused;
}

static int caller_sleeps(pid_t child) {
  char text[256] = "";
  sprintf(text, "/proc/%d/task/%d/stat", child, shared->caller);
  const int file = open(text, O_RDONLY);
  return file >= 0 && read(file, text, sizeof text - 1) > 0 && close(file) == 0 && strstr(text, ") S ") != NULL;
}

static long result_of(long (*wait)(void), void (*while_stopped)(void), int in_second_thread) {
  CHECK_EQ(pipe(ends), 0);
  CHECK_EQ(fcntl(ends[0], F_SETPIPE_SZ, kPipeBytes), kPipeBytes);
  call = wait;
  shared->caller = 0;
  const pid_t child = fork();
  if (child == 0) {
    pthread_t thread;
    if (in_second_thread) {
      CHECK_EQ(pthread_create(&thread, NULL, make_call, NULL), 0);
      pthread_join(thread, NULL);
    }
    make_call(NULL);
  }
  while (!caller_sleeps(child)) {
    sleep_ms(1);
  }
  CHECK_EQ(kill(child, SIGSTOP), 0);
  CHECK_EQ(waitpid(child, NULL, WUNTRACED), child);
  while_stopped();
  CHECK_EQ(kill(child, SIGCONT), 0);
  CHECK_EQ(wait_for(child), 0);
  close(ends[0]);
  close(ends[1]);
  return shared->result;
}

int main(void) {
  shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK_EQ(mkfifo("fifo", 0600), 0);
  const sigset_t blocked = only(SIGUSR1);
  CHECK_EQ(sigprocmask(SIG_BLOCK, &blocked, NULL), 0);
  for (int second = 0; second < 2; ++second) {
    CHECK_EQ(result_of(in_write, drain, second), kPipeBytes);
    CHECK_EQ(result_of(in_open, meet_opener, second), 0);
    CHECK_EQ(result_of(in_epoll_wait, nothing, second), -EINTR);
    CHECK_EQ(result_of(in_epoll_pwait, nothing, second), 0);
    CHECK_EQ(result_of(in_epoll_pwait, send_signal, second), SIGUSR1);
    CHECK_EQ(result_of(in_lingering_close, nothing, second), 1);
    CHECK_EQ(result_of(in_sigwaitinfo, nothing, second), -EINTR);
    CHECK_EQ(result_of(in_io_getevents, nothing, second), -EINTR);
    CHECK_EQ(result_of(in_timed_receive, nothing, second), -EINTR);
    CHECK_EQ(result_of(in_read, feed, second), 3);
    CHECK_EQ(result_of(in_poll, feed, second), 1);
    semaphores = semget(IPC_PRIVATE, 1, 0600);
    CHECK_EQ(result_of(in_semop, post, second), -EINTR);
    CHECK_EQ(semctl(semaphores, 0, GETVAL), 1);
    CHECK_EQ(semctl(semaphores, 0, IPC_RMID), 0);
  }
}
