#pragma once

// For programs that must know that another thread has begun to wait, however busy the machine is.

#include "files.h"

// The letter is that of /proc: S, D, T or Z.
static inline void await_state(pid_t thread, char letter) {
  char path[64];
  snprintf(path, sizeof path, "/proc/self/task/%d/stat", thread);
  if (access(path, F_OK) != 0) {
    snprintf(path, sizeof path, "/proc/%d/stat", thread);
  }
  while (strrchr(text_of(path), ')')[2] != letter) {
    usleep(10);
  }
}
