// SPDX-License-Identifier: GPL-2.0 OR MIT
// The memory in which a worker keeps the bytes of its VMs' programs and libraries, once for all of them.
#pragma once

#include "translation.h"

#define SIMCLOCK_SHARED_FILES_AT (SIMCLOCK_DIRECTORY_AT + SIMCLOCK_DIRECTORY_BYTES)

enum {
  SIMCLOCK_CHUNK_BYTES = 1 << 16,
  SIMCLOCK_MAX_CHUNKS = SIMCLOCK_MAX_SHARED_PAGES / (SIMCLOCK_CHUNK_BYTES / SIMCLOCK_PAGE_BYTES),
  SIMCLOCK_LARGEST_SHARED_FILE = 256 << 20,
};

// Each file has a row of chunks, which are filled as they are first used. None begins at chunk 0.
struct simclock_shared_files {
  __u8 is_filled[SIMCLOCK_MAX_CHUNKS];
  __u8 chunks[SIMCLOCK_MAX_CHUNKS][SIMCLOCK_CHUNK_BYTES];
};
