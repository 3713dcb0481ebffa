#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace simclock::records {

// What summary.json says of the records. Packets that are neither delivered nor dropped were in flight.
struct Totals {
  std::string digest;
  uint64_t sent = 0;
  uint64_t delivered = 0;
  uint64_t dropped = 0;
  Duration least_lateness{};
  Duration most_lateness{};

  bool operator==(const Totals&) const = default;
};

}  // namespace simclock::records
