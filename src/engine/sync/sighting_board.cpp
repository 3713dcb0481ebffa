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

Sighting SightingBoard::read(scenario::PickId pick) { return exchange_if(entries_.at(pick), {}, {}); }

bool SightingBoard::post(scenario::PickId pick, Sighting sighting) {
  for (scenario::PickId end = end_.load(); end <= pick && !end_.compare_exchange_weak(end, pick + 1);) {
  }
  for (Sighting before = read(pick); before < sighting; before = read(pick)) {
    if (exchange_if(entries_[pick], before, sighting) == before) {
      return true;
    }
  }
  return false;
}

}  // namespace simclock::engine
