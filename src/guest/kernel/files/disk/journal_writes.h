#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"
#include "guest/devices/retiming.h"

namespace simclock::kernel {

// When the journal's commits are on their way to the disk. Linux lets nobody change a block while the journal is
// writing it, and nearly every write changes its file's inode. That is why a write can wait behind a sync, for as long
// as a request takes to get through the disk's queue. See journal/bugs/files/bug-writes-never-waited-for-a-sync.md.
class JournalWrites {
 public:
  // For a commit that ends with a flush at `flushed`. Commits go one at a time, and those that share a flush are one.
  void add(Instant now, Instant drained_at, Duration latency, Instant flushed) {
    if (flushed == latest_.flushed) {
      return;
    }
    const Instant begins = std::max(now, latest_.flushed);
    earlier_ = std::exchange(latest_, {latest_.begins, begins, drained_at, latency, flushed});
  }

  void follow(const devices::Retiming& retiming) {
    for (Commit* commit : {&earlier_, &latest_}) {
      retiming.apply_to(commit->previous_began, commit->begins, commit->drained, commit->flushed);
    }
  }

  // When an inode that was last changed at that instant can be changed again.
  [[nodiscard]] Instant written_at(Instant now, Instant changed_at) const {
    const Commit& commit = latest_.begins <= now ? latest_ : earlier_;
    return changed_at > commit.previous_began && changed_at <= commit.begins ? commit.written() : now;
  }

 private:
  struct Commit {
    Instant previous_began = Instant::min();
    Instant begins = Instant::min();
    Instant drained = Instant::min();
    Duration latency{};
    Instant flushed = Instant::min();

    [[nodiscard]] Instant written() const { return std::min(std::max(begins, drained) + latency, flushed); }
  };

  Commit earlier_;
  Commit latest_;
};

}  // namespace simclock::kernel
