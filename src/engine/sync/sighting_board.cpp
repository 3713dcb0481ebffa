#include "engine/sync/sighting_board.h"

#include <bit>

namespace simclock::engine {
namespace {

using events::Sighting;

// std::atomic would take a lock of this process's own for 16 bytes. Gives what was there.
[[gnu::target("cx16")]] Sighting exchange_if(__uint128_t& entry, Sighting expected, Sighting wanted) {
  return std::bit_cast<Sighting>(
      __sync_val_compare_and_swap(&entry, std::bit_cast<__uint128_t>(expected), std::bit_cast<__uint128_t>(wanted)));
}

}  // namespace

Sighting SightingBoard::read(events::Topic topic) { return exchange_if(entries_.at(topic), {}, {}); }

bool SightingBoard::post(events::Topic topic, Sighting sighting) {
  for (events::Topic end = end_.load(); end <= topic && !end_.compare_exchange_weak(end, topic + 1);) {
  }
  for (Sighting before = read(topic); before < sighting; before = read(topic)) {
    if (exchange_if(entries_[topic], before, sighting) == before) {
      return true;
    }
  }
  return false;
}

}  // namespace simclock::engine
