// Preloaded into an agent, it makes it short of threads or of descriptors for a while.
//
// $SHORTAGE is "threads" or "descriptors", then FIRST and COUNT. Once the file $SHORTAGE_LOG exists, the calls that
// make one are numbered from 0, and so many fail from that one on. Each failure adds a byte to that file. Removing the
// file ends the shortage.
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_short_of(const char* kind) {
  static atomic_long calls;
  const char* shortage = getenv("SHORTAGE");
  if (shortage == NULL || strncmp(shortage, kind, strlen(kind)) != 0 ||
      strcmp(program_invocation_short_name, "simclock") != 0) {
    return 0;
  }
  const int before = errno;
  char* rest = NULL;
  const long first = strtol(shortage + strlen(kind), &rest, 10);
  const int log = (int)syscall(SYS_openat, AT_FDCWD, getenv("SHORTAGE_LOG"), O_WRONLY | O_APPEND | O_CLOEXEC);
  const long number = log < 0 ? -1 : calls++;
  const int fails = number >= first && number - first < strtol(rest, NULL, 10) && write(log, ".", 1) == 1;
  close(log);
  errno = fails ? EMFILE : before;
  return fails;
}

#define REAL(name) ((__typeof__(&(name)))dlsym(RTLD_NEXT, #name))
#define UNLESS_SHORT(name, failure, ...) (is_short_of("descriptors") ? (failure) : REAL(name)(__VA_ARGS__))

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*start)(void*), void* argument) {
  return is_short_of("threads") ? EAGAIN : REAL(pthread_create)(thread, attributes, start, argument);
}

static mode_t mode_among(int flags, va_list rest) {
  return (flags & O_CREAT) != 0 || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(rest, mode_t) : 0;
}

int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = mode_among(flags, rest);
  va_end(rest);
  return UNLESS_SHORT(open, -1, path, flags, mode);
}

int openat(int folder, const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = mode_among(flags, rest);
  va_end(rest);
  return UNLESS_SHORT(openat, -1, folder, path, flags, mode);
}

DIR* opendir(const char* path) { return UNLESS_SHORT(opendir, NULL, path); }
FILE* fopen64(const char* path, const char* mode) { return UNLESS_SHORT(fopen64, NULL, path, mode); }
int socket(int family, int type, int protocol) { return UNLESS_SHORT(socket, -1, family, type, protocol); }
int socketpair(int family, int type, int protocol, int ends[2]) {
  return UNLESS_SHORT(socketpair, -1, family, type, protocol, ends);
}
int eventfd(unsigned count, int flags) { return UNLESS_SHORT(eventfd, -1, count, flags); }
int memfd_create(const char* name, unsigned flags) { return UNLESS_SHORT(memfd_create, -1, name, flags); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
