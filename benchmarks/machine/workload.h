#pragma once

// What the programs in this folder share: each takes the name of a workload and a count.

#include <stdio.h>
#include <stdlib.h>
#include <string.h>

struct Workload {
  const char* name;
  void (*run)(long count);
};

static inline void require(int holds) {
  if (!holds) {
    perror("the workload failed");
    exit(1);
  }
}

// The list ends with a null name. Returns the exit status.
static inline int run_workload(const struct Workload* list, int argc, char** argv) {
  for (; argc == 3 && list->name != NULL; ++list) {
    if (strcmp(argv[1], list->name) == 0) {
      list->run(strtol(argv[2], NULL, 10));
      return 0;
    }
  }
  fprintf(stderr, "usage: %s NAME COUNT\n", argv[0]);
  return 2;
}
