// A call that waits goes on with the files that it began with, whatever becomes of their descriptors.
#include <mqueue.h>
#include <pthread.h>
#include <sys/epoll.h>
#include <sys/file.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <sys/un.h>

#include "files.h"
#include "sleepers.h"

enum { kLong = 2 << 20 };

// The call uses these descriptors, which are taken from under it. Others lead to the same files, or to their far ends.
static int used[2], kept[2], far[2];
static char bytes[kLong];
static pid_t child;

static void use(int index, int fd) {
  used[index] = fd;
  kept[index] = dup(fd);
  CHECK(kept[index] >= 0);
}

static void fill(int fd) {
  fcntl(fd, F_SETFL, O_NONBLOCK);
  while (write(fd, bytes, 4096) > 0) {
  }
  fcntl(fd, F_SETFL, 0);
}

// The first descriptor reads, and the second writes.
static void use_pipe(int index) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  use(index, ends[index]);
  far[index] = ends[1 - index];
}

static void use_socket(int index) {
  int ends[2];
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  use(index, ends[0]);
  far[index] = ends[1];
}

static void use_cold_file(void) {
  use(0, open_or_fail("source", O_RDWR | O_CREAT));
  CHECK_EQ(pwrite(used[0], memset(bytes, 's', kLong), kLong, 0), kLong);
  CHECK_EQ(fsync(used[0]), 0);
  CHECK_EQ(posix_fadvise(used[0], 0, 0, POSIX_FADV_DONTNEED), 0);
}

static void use_new_file(void) { use(1, open_or_fail("target", O_RDWR | O_CREAT | O_TRUNC)); }

static void two_pipes(void) { use_pipe(0), use_pipe(1); }
static void full_pipe(void) { two_pipes(), fill(used[1]); }
static void two_sockets(void) { use_socket(0), use_socket(1), fill(used[1]); }
static void socket_and_pipe(void) { use_socket(0), use_pipe(1); }
static void pipe_and_file(void) { use_pipe(0), use_new_file(); }
static void file_and_socket(void) { use_cold_file(), use_socket(1); }
static void two_files(void) { use_cold_file(), use_new_file(); }

static void locked_file(void) {
  pipe_and_file();
  far[1] = open_or_fail("target", O_RDWR);
  CHECK_EQ(flock(far[1], LOCK_EX), 0);
}

static void watched_pipe(void) {
  use_pipe(0);
  use(1, epoll_create1(0));
  CHECK_EQ(epoll_ctl(used[1], EPOLL_CTL_ADD, used[0], &(struct epoll_event){EPOLLIN}), 0);
}

static const struct sockaddr_un kAddress = {AF_UNIX, "listener"};

static void listener(void) {
  use(0, socket(AF_UNIX, SOCK_STREAM, 0));
  use_pipe(1);
  unlink(kAddress.sun_path);
  CHECK_EQ(bind(used[0], (const struct sockaddr*)&kAddress, sizeof kAddress), 0);
  CHECK_EQ(listen(used[0], 1), 0);
}

static void running_child(void) {
  child = fork();
  while (child == 0) {
    pause();
  }
  use(0, (int)syscall(SYS_pidfd_open, child, 0));
  use_pipe(1);
}

static char byte;
static struct iovec one = {&byte, 1};

static long call_read(void) { return read(used[0], &byte, 1); }
static long call_readv(void) { return readv(used[0], &one, 1); }
static long call_write(void) { return write(used[1], &byte, 1); }
static long call_recv(void) { return recv(used[0], &byte, 1, 0); }
static long call_splice(void) { return splice(used[0], NULL, used[1], NULL, 9, 0); }
static long call_tee(void) { return tee(used[0], used[1], 9, 0); }
static long call_vmsplice_in(void) { return vmsplice(used[0], &one, 1, 0); }
static long call_vmsplice_out(void) { return vmsplice(used[1], &one, 1, 0); }
static long call_sendfile(void) { return sendfile(used[1], used[0], NULL, kLong) == kLong; }
static long call_copy(void) { return copy_file_range(used[0], NULL, used[1], NULL, kLong, 0) == kLong; }
static long call_flock(void) { return flock(used[1], LOCK_EX) == 0; }
static long call_epoll(void) { return epoll_wait(used[1], &(struct epoll_event){0}, 1, -1); }
static long call_accept(void) { return close(accept(used[0], NULL, NULL)) == 0; }
static long call_waitid(void) { return waitid(P_PIDFD, used[0], &(siginfo_t){0}, WEXITED) == 0; }

static long call_mmap(void) {
  const char* mapped = mmap(NULL, kLong, PROT_READ, MAP_PRIVATE | MAP_POPULATE, used[0], 0);
  return mapped != MAP_FAILED && *mapped == 's';
}

static long call_sendmsg(void) {
  struct {
    size_t length;
    int level, type, fd;
  } control = {CMSG_LEN(sizeof(int)), SOL_SOCKET, SCM_RIGHTS, used[0]};
  struct msghdr message = {.msg_iov = &one, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof control};
  CHECK_EQ(sendmsg(used[1], &message, 0), 1);
  CHECK_EQ(read(kept[0], &byte, 1), 1);
  CHECK_EQ(recvmsg(far[1], &message, 0), 1);
  return status_of_fd(control.fd).st_ino == status_of_fd(kept[0]).st_ino;
}

static void feed(void) { CHECK_EQ(write(far[0], "x", 1), 1); }
static void unlock(void) { CHECK_EQ(flock(far[1], LOCK_UN), 0); }
static void end_child(void) { kill(child, SIGKILL); }

static void drain(void) {
  int waiting = 0;
  CHECK_EQ(ioctl(far[1], FIONREAD, &waiting), 0);
  CHECK_EQ(read(far[1], bytes, waiting), waiting);
  feed();
}

static void receive_file(void) {
  for (ssize_t got = 0, left = kLong; left > 0; left -= got) {
    got = read(far[1], bytes, left);
    CHECK(got > 0 && bytes[got - 1] == 's');
  }
}

static void connect_to_it(void) {
  far[0] = socket(AF_UNIX, SOCK_STREAM, 0);
  CHECK_EQ(connect(far[0], (const struct sockaddr*)&kAddress, sizeof kAddress), 0);
}

// Each call must give 1. With no `release` it waits for the disk, in which only a guest is sure to be caught.
static const struct Case {
  void (*prepare)(void);
  long (*call)(void);
  void (*release)(void);
} kCases[] = {
    {two_pipes, call_read, feed},
    {two_sockets, call_readv, feed},
    {full_pipe, call_write, drain},
    {two_sockets, call_write, drain},
    {two_sockets, call_recv, feed},
    {two_sockets, call_sendmsg, drain},
    {two_pipes, call_splice, feed},
    {pipe_and_file, call_splice, feed},
    {socket_and_pipe, call_splice, feed},
    {two_pipes, call_tee, feed},
    {two_pipes, call_vmsplice_in, feed},
    {full_pipe, call_vmsplice_out, drain},
    {file_and_socket, call_sendfile, receive_file},
    {locked_file, call_flock, unlock},
    {watched_pipe, call_epoll, feed},
    {listener, call_accept, connect_to_it},
    {running_child, call_waitid, end_child},
    {two_files, call_copy, NULL},
    {two_files, call_read, NULL},
    {two_files, call_mmap, NULL},
};

static _Atomic pid_t caller;

static void* make_call(void* each) {
  caller = gettid();
  CHECK_EQ(((const struct Case*)each)->call(), 1);
  return NULL;
}

static void check_case(const struct Case* each, int replaces) {
  put_file("bystander", "as it was");
  const int bystander = open_or_fail("bystander", O_RDWR);
  each->prepare();
  pthread_t thread;
  caller = 0;
  CHECK_EQ(pthread_create(&thread, NULL, make_call, (void*)each), 0);
  while (caller == 0) {
    sched_yield();
  }
  await_state(caller, each->release != NULL ? 'S' : 'D');
  for (int index = 0; index < 2; ++index) {
    CHECK((replaces ? dup2(bystander, used[index]) : close(used[index])) >= 0);
  }
  if (each->release != NULL) {
    each->release();
  }
  pthread_join(thread, NULL);
  CHECK_TEXT(text_of("bystander"), "as it was");
  CHECK_EQ(lseek(bystander, 0, SEEK_CUR), 0);
  closefrom(bystander);
}

int main(void) {
  for (size_t index = 0; index < 2 * sizeof kCases / sizeof *kCases; ++index) {
    if (kCases[index / 2].release != NULL || in_guest()) {
      fprintf(stderr, "case %zu\n", index / 2);
      check_case(&kCases[index / 2], index % 2 == 0);
    }
  }
}
