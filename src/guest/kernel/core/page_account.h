#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "base/time.h"
#include "guest/machine/layout.h"

namespace simclock::kernel {

// As getrusage reports it.
struct PageUse {
  uint64_t faults = 0;
  uint64_t peak_bytes = 0;

  [[nodiscard]] PageUse with(const PageUse& other) const {
    return {faults + other.faults, std::max(peak_bytes, other.peak_bytes)};
  }
};

// When a process's touched pages are next counted, and what it owes for them: see memory/page_charges.h.
// The times are on a clock of its own, `ran`, which adds up the process's bursts.
struct PageAccount {
  struct Schedule {
    Duration due = kForever;
    Duration interval{};
  };

  Duration ran{};
  Duration next_attention{};
  Instant overdue = kNever;  // Only in a guest whose memory is limited.

  Instant last_burst;
  uint32_t last_speed = 1000;  // In thousandths, at that burst.
  bool is_growing = false;     // The last count of the whole found pages.
  Duration last_count{};
  Instant counted_at;  // The whole, whoever wanted that; and `ran` then.
  Duration ran_when_counted{};
  Schedule everywhere{.due{}};
  Schedule in_new_mappings;
  boost::container::static_vector<machine::Range, 4> new_mappings;  // The latest comes last.
  uint32_t idle_questions = 0;                                      // Since its size last changed much, to this:
  uint64_t bytes_at_news = 0;
  uint64_t questions = 0;

  Duration last_probe{};      // When one was last met.
  uint64_t timed_faults = 0;  // The host's, which `cpu: measured` has charged already and no count has yet found.

  Duration debt{};
  Duration repaid_by{};
  int leaver = 0;  // The thread that is paying to give the pages back, after which the process ends.

  PageUse own;        // Its peak is that of the address spaces that it has left.
  PageUse childrens;  // Of those that it has waited for.
};

}  // namespace simclock::kernel
