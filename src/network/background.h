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
  Background(const BackgroundRates& rates, size_t mtu) : rates_(rates), mtu_(mtu) {}

  // The stretch begins at `drawn_until`, and lasts until `latest` or the next change of rate. The link stays as it is
  // that long, and has sent all that it holds now by `emptied`. Skips what the queue will have forgotten by the end.
  void begin_stretch(Instant emptied, Instant latest, const scenario::LinkSpec& link, Random& random);
  // The same, with nothing skipped.
  void begin_whole_stretch(Instant latest);
  // Skips what 0.3.0 and earlier releases did before they drew up to `now`.
  void skip_by_peak_rate(Instant now, const scenario::LinkSpec& link);
  // When the next comes, unless the stretch is over.
  std::optional<Instant> draw(Random& random);

  Instant drawn_until = kStart;

 private:
  const BackgroundRates& rates_;
  size_t mtu_;
  Instant stretch_end_;
  int64_t rate_ = 0;
  std::optional<int64_t> peak_rate_;
};

}  // namespace simclock::network
