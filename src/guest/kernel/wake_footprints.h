#pragma once

#include <netinet/ip.h>

#include <utility>

#include "base/bytes.h"
#include "base/footprint.h"

namespace simclock::kernel {

// What a guest's next grant is likely to touch in its kernel. Half of all grants wake no thread, and every line that
// is fetched for nothing costs, so the list depends on the cause.
class WakeFootprints {
 public:
  void clear(bool wakeup_is_a_threads) {
    always.clear();
    for_thread.clear();
    wakeup_is_a_threads_ = wakeup_is_a_threads;
    has_always_ = has_thread_ = has_timer_ = false;
  }

  // These fetch nothing twice.
  void fetch_for_packet(ByteView head) {
    constexpr uint16_t kBareAckBytes = 52;
    fetch(ntohs(load<iphdr>(head.data()).tot_len) != kBareAckBytes);
  }
  void fetch_for_wakeup() {
    fetch(wakeup_is_a_threads_);
    if (!wakeup_is_a_threads_ && !std::exchange(has_timer_, true)) {
      prefetch(timers_owner.data(), timers_owner.size());
    }
  }
  void fetch_unless_done() {
    if (!has_always_) {
      fetch_for_wakeup();
    }
  }

 private:
  void fetch(bool wakes_thread) {
    if (!std::exchange(has_always_, true)) {
      always.prefetch();
    }
    if (wakes_thread && !std::exchange(has_thread_, true)) {
      for_thread.prefetch();
    }
  }

  bool wakeup_is_a_threads_ = true;
  bool has_always_ = false;
  bool has_thread_ = false;
  bool has_timer_ = false;

 public:
  ByteView timers_owner;
  Footprint always;
  Footprint for_thread;
};

}  // namespace simclock::kernel
