#pragma once

#include <map>
#include <optional>

#include "base/random.h"
#include "scenario/scenario.h"

namespace simclock::network {

// Bits a second of link time, from each instant on.
using BackgroundRates = std::map<Instant, int64_t>;

// The background packets at one port: full-sized, at random instants. They are drawn only when a guest's packet comes,
// and only as far back as the queue could remember.
class Background {
 public:
  explicit Background(const BackgroundRates& rates);

  // Call it before drawing up to `now`.
  void forget_distant_past(Instant now, const scenario::LinkSpec& link);
  // When the next comes, unless that is after `now`.
  std::optional<Instant> draw_until(Instant now, Random& random);

  Instant drawn_until = kStart;

 private:
  const BackgroundRates& rates_;
  int64_t peak_rate_ = 0;
};

}  // namespace simclock::network
