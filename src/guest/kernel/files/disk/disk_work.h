#pragma once

#include <cstdint>
#include <vector>

#include "base/time.h"
#include "guest/kernel/files/disk/pages.h"
#include "guest/kernel/files/disk/write_failures.h"

namespace simclock::kernel {

// What a call still needs of the disk, in the order in which it is done. Only time is at stake: bytes move at once.
struct DiskWork {
  Pages to_write;                    // Those of them that are dirty when the work begins, which become `runs_to_write`.
  std::vector<Pages> runs_to_write;  // The next is last.
  uint64_t backlog_pages = 0;        // As many dirty pages of any files.
  bool retries_refused = false;      // Among them may be those whose writes have failed.
  bool awaits_room = false;          // Until the disk's queue would hold all the writes that have been started.
  uint64_t direct_bytes = 0;
  uint64_t direct_sector = 0;  // Where they begin.
  bool direct_bytes_are_read = false;
  bool is_doomed = false;              // A write has had no effect, since the disk is going to fail it.
  Pages to_read;                       // Those of them that hold data and are not cached.
  uint64_t first_used = ~uint64_t{0};  // From this page on, a program reads them, and so the cache favours them.
  int reader = 0;                      // The thread that began it.
  bool flush = false;
  WriteFailures::Question asks;       // It fails if an earlier write has, and that is news.
  bool commits = false;               // The journal is written before the flush.
  bool has_journal_entries = false;   // That is more than a flush.
  bool is_behind_others = false;      // Then that takes a turn of its own in the queue.
  bool failed = false;                // Then nothing else is left to do.
  uint64_t failed_page = 0;           // The first of `to_read` that the disk did not give, if that is why.
  Instant answered = Instant::min();  // The last answer to the transfers that have been submitted.
  Instant flushed = Instant::min();
  size_t retimings_seen = SIZE_MAX;  // By those two. Work is first advanced at the instant when it is made.
  uint8_t disk = 0;                  // Whose work it is. Work that has `to_read` need not say.

  [[nodiscard]] bool has_transfers() const {
    return !to_write.empty() || !runs_to_write.empty() || backlog_pages > 0 || awaits_room || direct_bytes > 0 ||
           !to_read.empty();
  }
};

}  // namespace simclock::kernel
