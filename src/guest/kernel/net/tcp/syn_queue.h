#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

namespace simclock::kernel {

// Counts a listener's half-open connections, which may outlive it.
struct SynQueue {
  uint32_t backlog = 0;
  uint32_t size = 0;
  uint32_t young = 0;  // Those whose SYN-ACK has yet to time out.

  [[nodiscard]] bool is_full() const { return size > backlog; }
};

// One connection's part in those counts.
class HalfOpen {
 public:
  explicit HalfOpen(std::shared_ptr<SynQueue> queue) : queue_(std::move(queue)) {
    ++queue_->size;
    ++queue_->young;
  }
  HalfOpen(const HalfOpen&) = delete;
  HalfOpen& operator=(const HalfOpen&) = delete;
  ~HalfOpen() {
    --queue_->size;
    queue_->young -= is_young_ ? 1 : 0;
  }

  // Whether it is kept after this timeout. A queue that is over half full, and mostly old, gives up sooner.
  bool outlasts_timeout(int retries) {
    constexpr int kFewestRetries = 2, kUsualRetries = 5;
    int most = kUsualRetries;
    if (2 * queue_->size > std::max(queue_->backlog, 8U)) {
      for (uint32_t young = 2 * queue_->young; most > kFewestRetries && queue_->size >= young; young *= 2) {
        --most;
      }
    }
    queue_->young -= std::exchange(is_young_, false) ? 1 : 0;
    return retries < most;
  }

 private:
  std::shared_ptr<SynQueue> queue_;
  bool is_young_ = true;
};

}  // namespace simclock::kernel
