#include "engine/sync/sighting_board.h"

#include <bit>

namespace simclock::engine {
namespace {

using events::LineSighting;

// std::atomic would take a lock of this process's own for 16 bytes. Gives what was there.
[[gnu::target("cx16")]] LineSighting exchange_if(__uint128_t& entry, LineSighting expected, LineSighting wanted) {
  return std::bit_cast<LineSighting>(
      __sync_val_compare_and_swap(&entry, std::bit_cast<__uint128_t>(expected), std::bit_cast<__uint128_t>(wanted)));
}

}  // namespace

LineSighting SightingBoard::read(scenario::PickId pick) { return exchange_if(entries_.at(pick), {}, {}); }

bool SightingBoard::post(scenario::PickId pick, LineSighting sighting) {
  for (scenario::PickId end = end_.load(); end <= pick && !end_.compare_exchange_weak(end, pick + 1);) {
  }
  for (LineSighting before = read(pick); before < sighting; before = read(pick)) {
    if (exchange_if(entries_[pick], before, sighting) == before) {
      return true;
    }
  }
  return false;
}

}  // namespace simclock::engine
