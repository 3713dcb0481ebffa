#pragma once

// Draws that are the same on Linux and in a guest. A program's first argument, if any, is another seed.

#include "check.h"

static inline void seed_from(int count, char** words) { srandom(count > 1 ? strtoul(words[1], NULL, 10) : 1); }

static inline int below(int limit) { return (int)(random() % limit); }

#define ONE_OF(...) ((long[]){__VA_ARGS__})[below(sizeof((long[]){__VA_ARGS__}) / sizeof(long))]
