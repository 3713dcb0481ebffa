#pragma once

#include <cstdint>

#include "base/time.h"
#include "tcp/congestion_window.h"
#include "tcp/round_trip.h"

namespace simclock::tcp {

// What /proc/net/tcp and `ss -o` show of a connection, beside its state and queues. The defaults are a listener's.
struct Listing {
  // Linux's numbers.
  enum class Timer : uint8_t { kNone, kRetransmit, kKeepalive, kTimeWait, kPersist };

  Timer timer = Timer::kNone;
  Duration time_left{};
  uint32_t timeouts = 0;  // In a row.
  uint32_t unanswered_probes = 0;
  // False where Linux keeps only a stub: for a half-open connection, and one that is waiting out its end.
  bool has_more = true;
  Duration timeout = kInitialTimeout;
  Duration ack_delay{};
  uint32_t quick_acks = 0;
  bool is_dialogue = false;
  uint32_t window = CongestionWindow::kInitialSize;
  int32_t threshold = 0;  // -1 until the first slow start has ended.
};

}  // namespace simclock::tcp
