#pragma once

// What the io_uring programs share. Requests are told apart by their user data.

#include <liburing.h>

#include "check.h"

static struct io_uring ring;

static inline void open_ring(unsigned entries, unsigned flags) {
  CHECK_EQ(io_uring_queue_init(entries, &ring, flags), 0);
}

// Queues a request, such as ASK(1, 0, nop).
#define ASK(tag, sqe_flags, operation, ...)               \
  do {                                                    \
    struct io_uring_sqe* entry = io_uring_get_sqe(&ring); \
    io_uring_prep_##operation(entry, ##__VA_ARGS__);      \
    entry->user_data = (tag);                             \
    entry->flags |= (sqe_flags);                          \
  } while (0)

static struct io_uring_cqe early[64];
static int early_count;

// Submits, and waits for that request's next completion.
static inline struct io_uring_cqe* completion_of(uint64_t tag) {
  static struct io_uring_cqe found;
  CHECK(io_uring_submit(&ring) >= 0);
  for (int index = 0;; ++index) {
    if (index == early_count) {
      struct io_uring_cqe* next;
      CHECK_EQ(io_uring_wait_cqe(&ring, &next), 0);
      early[early_count++] = *next;
      io_uring_cqe_seen(&ring, next);
    }
    if (early[index].user_data == tag) {
      found = early[index];
      memmove(&early[index], &early[index + 1], (--early_count - index) * sizeof found);
      return &found;
    }
  }
}

static inline int result_of(uint64_t tag) { return completion_of(tag)->res; }

static inline void check_nothing_completes(void) {
  CHECK(io_uring_submit(&ring) >= 0);
  sleep_ms(5);
  CHECK_EQ(early_count + io_uring_cq_ready(&ring), 0);
}
