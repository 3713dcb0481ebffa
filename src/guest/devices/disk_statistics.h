#pragma once

#include <array>
#include <cstdint>
#include <list>

#include "base/time.h"
#include "guest/devices/retiming.h"
#include "guest/usage.h"

namespace simclock::devices {

// What /proc/diskstats shows. As on Linux, a request counts once it has been answered.
class DiskStatistics {
 public:
  enum Kind : uint8_t { kRead, kWrite, kFlush };
  struct Totals {
    uint64_t requests = 0;
    uint64_t bytes = 0;
    Duration time{};
  };

  void add(Kind kind, Instant now, Instant answered, uint64_t bytes);
  void follow(Instant now, const Retiming& retiming);

  [[nodiscard]] Totals answered(Kind kind, Instant now) const;
  // Their time is what they have taken so far.
  [[nodiscard]] Totals in_flight(Kind kind, Instant now) const;
  // How long it has had any request.
  [[nodiscard]] Duration busy(Instant now) const { return busy_ - (std::max(now, busy_until_) - now); }

  // The figures above start again. Those of `add_to` cover every boot.
  void lose_power(Instant now);
  void add_to(guest::Usage& usage, Instant now) const;

 private:
  struct Request {
    Instant submitted;
    Instant answered;
    uint64_t bytes = 0;
  };

  std::array<Totals, kFlush + 1> submitted_;
  std::array<std::list<Request>, kFlush + 1> latest_;  // They include all that are in flight.
  Duration busy_{};
  Instant busy_until_ = Instant::min();
  guest::Usage::Figures of_earlier_boots_{};
};

}  // namespace simclock::devices
