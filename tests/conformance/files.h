#pragma once

// What the programs about files share.

#include <fcntl.h>
#include <sys/stat.h>

#include "check.h"

static inline int open_or_fail(const char* path, int flags) {
  const int fd = open(path, flags, 0644);
  check_that(fd >= 0, __FILE__, __LINE__, path);
  return fd;
}

static inline void put_file(const char* path, const char* text) {
  const int fd = open_or_fail(path, O_WRONLY | O_CREAT | O_TRUNC);
  CHECK_EQ(write(fd, text, strlen(text)), strlen(text));
  close(fd);
}

// Good until the next call.
static inline const char* text_of(const char* path) {
  static char text[1 << 16];
  const int fd = open_or_fail(path, O_RDONLY);
  size_t size = 0;
  for (ssize_t got = 0; (got = read(fd, text + size, sizeof text - 1 - size)) > 0;) {
    size += got;
  }
  close(fd);
  text[size] = '\0';
  return text;
}

static inline const char* target_of(const char* path) {
  static char target[4096];
  const ssize_t size = readlink(path, target, sizeof target - 1);
  CHECK(size > 0);
  target[size] = '\0';
  return target;
}

static inline struct stat status_of(const char* path) {
  struct stat status;
  check_that(lstat(path, &status) == 0, __FILE__, __LINE__, path);
  return status;
}

static inline struct stat status_of_fd(int fd) {
  struct stat status;
  CHECK_EQ(fstat(fd, &status), 0);
  return status;
}

#define CHECK_TEXT(actual, expected) CHECK(strcmp(actual, expected) == 0)
