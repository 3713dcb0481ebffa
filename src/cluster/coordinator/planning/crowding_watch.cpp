#include "cluster/coordinator/planning/crowding_watch.h"

#include <algorithm>
#include <utility>

namespace simclock::cluster {
namespace {

constexpr double kLeftOfAPassedPeak = 0.85;
// Of the room that it left. The same files may next come on a host that has more guests.
constexpr double kMarginOverAPassedPeak = 1.0 / 3;
// A crowding is waited out for about as long as moving its guests would take.
constexpr Duration kWaitForEachByte = 20ns;
constexpr Duration kShortestWait = 2s;
constexpr Duration kLongestWait = 30s;
// Of the room that was left. The rest must last until the move is over.
constexpr double kMostGrowthMeanwhile = 0.25;
constexpr int kLooksInAMove = 4;

uint64_t bytes_of(const std::vector<GuestId>& guests, const GuestSizes& sizes) {
  uint64_t bytes = 0;
  for (const GuestId guest : guests) {
    const auto size = sizes.find(guest);
    bytes += size == sizes.end() ? 0 : size->second.memory_bytes + size->second.file_bytes;
  }
  return bytes;
}

}  // namespace

void CrowdingWatch::learn_from_passed(const GuestSizes& sizes) {
  std::erase_if(peaks_, [&](const auto& each) {
    const auto& [guests, peak] = each;
    const bool has_passed = bytes_of(guests, sizes) < peak.bytes * kLeftOfAPassedPeak;
    if (has_passed) {
      bearable_fill_ =
          std::clamp(peak.fill + (1 - peak.fill) * kMarginOverAPassedPeak, bearable_fill_, engine::kFullHost);
    }
    return has_passed;
  });
}

bool CrowdingWatch::calls_for_move(const Crowding& crowding, const GuestSizes& sizes, bool is_new_checkpoint,
                                   WallTime now) {
  learn_from_passed(sizes);
  const double growth = crowding.fill - std::exchange(last_fill_, crowding.fill);
  const double steady_growth = std::max(0.0, std::min(growth, std::exchange(last_growth_, growth)));
  if (!crowding.can_be_relieved || crowding.fill <= bearable_fill_) {
    spell_.reset();
    return false;
  }
  const uint64_t bytes = bytes_of(crowding.guests, sizes);
  Peak& peak = peaks_[crowding.guests];
  peak = {std::max(peak.bytes, bytes), std::max(peak.fill, crowding.fill)};

  Spell spell = spell_.value_or(Spell{now, crowding.fill});
  spell.checkpoints += is_new_checkpoint ? 1 : 0;
  const bool has_lasted =
      spell.checkpoints > 1 ||
      now - spell.began >= std::clamp<Duration>(bytes * kWaitForEachByte, kShortestWait, kLongestWait);
  const bool is_urgent = crowding.fill + kLooksInAMove * steady_growth >= engine::kFullHost ||
                         crowding.fill >= spell.first_fill + (1 - spell.first_fill) * kMostGrowthMeanwhile;
  const bool moves = patience_ == Patience::kNone || has_lasted || is_urgent;
  spell_ = moves ? std::nullopt : std::optional(spell);
  return moves;
}

}  // namespace simclock::cluster
