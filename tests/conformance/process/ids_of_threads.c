// Threads act as different users at once, as in a file server, and the C library can still change them all.
// guest-options: --root
// guest-only: it needs root

#include <pthread.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>

#include "files.h"

static pthread_barrier_t step;

static void make_file_as(const char* path, uid_t owner) {
  pthread_barrier_wait(&step);
  put_file(path, "");
  CHECK_EQ(status_of(path).st_uid, owner);
  pthread_barrier_wait(&step);
}

static void* by_effective_id(void* unused) {
  CHECK_EQ(syscall(SYS_setresuid, -1, 501, -1), 0);
  make_file_as("first", 501);
  CHECK_ERRNO(open("root's", O_WRONLY), EACCES);
  CHECK_EQ(syscall(SYS_setresuid, -1, 0, -1), 0);
  return unused;
}

static void* by_file_id(void* unused) {
  CHECK_EQ(setfsuid(502), 0);
  make_file_as("second", 502);
  CHECK_ERRNO(open("root's", O_WRONLY), EACCES);
  CHECK_EQ(geteuid(), 0);
  CHECK_EQ(setfsuid(0), 502);
  return unused;
}

static void* follow(void* unused) {
  make_file_as("third", 503);
  return unused;
}

int main(void) {
  CHECK_EQ(chmod(".", 0777), 0);
  pthread_t threads[2];
  pthread_barrier_init(&step, NULL, 3);
  CHECK_EQ(pthread_create(&threads[0], NULL, by_effective_id, NULL), 0);
  CHECK_EQ(pthread_create(&threads[1], NULL, by_file_id, NULL), 0);
  make_file_as("root's", 0);
  pthread_join(threads[0], NULL);
  pthread_join(threads[1], NULL);

  pthread_barrier_init(&step, NULL, 2);
  CHECK_EQ(pthread_create(&threads[0], NULL, follow, NULL), 0);
  CHECK_EQ(setuid(503), 0);
  make_file_as("fourth", 503);
  pthread_join(threads[0], NULL);
}
