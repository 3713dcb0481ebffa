#include "guest/corruption_notes.h"

#include <fmt/format.h>

#include "events/decisions.h"

namespace simclock::guest {

void CorruptionNotes::watch(Place byte, uint64_t sum) {
  if (!std::exchange(has_watched_, true)) {
    ++damages_;
    note_(events::kDamageNote);
  }
  unread_.emplace(first_of(byte), damages_ - 1);
  flipped_.insert(first_of(byte));
  sums_[sector_of(byte)] = sum;
}

void CorruptionNotes::on_flip(std::string_view path, uint64_t bit) {
  has_hit_ = true;
  note_(fmt::format("{}{} {}", events::kFlipNote, bit, path));
}

void CorruptionNotes::on_end(const scenario::Corruption& corruption) {
  has_watched_ = false;
  note_(fmt::format("{}{}", std::exchange(has_hit_, false) ? events::kHitNote : events::kMissNote, corruption.files));
}

bool CorruptionNotes::has_unread_in(Place place) const {
  const auto next = unread_.lower_bound(first_of(place));
  return next != unread_.end() && next->first < end_of(place);
}

std::vector<CorruptionNotes::Place> CorruptionNotes::never_read() const {
  std::vector<Place> bytes;
  for (const auto* some : {&unread_, &overwritten_}) {
    for (const auto& [byte, damage] : *some) {
      bytes.push_back(place_of(byte));
    }
  }
  return bytes;
}

std::vector<CorruptionNotes::Place> CorruptionNotes::flipped_in(Place first, Place end) const {
  std::vector<Place> bytes;
  for (auto byte = flipped_.lower_bound(first_of(first)); byte != flipped_.end() && *byte < first_of(end); ++byte) {
    bytes.push_back(place_of(*byte));
  }
  return bytes;
}

void CorruptionNotes::on_read(Place place) {
  while (has_unread_in(place)) {
    const uint32_t damage = unread_.lower_bound(first_of(place))->second;
    note_(fmt::format("{}{}", events::kDamageReadNote, damage));
    for (auto* some : {&unread_, &overwritten_}) {
      std::erase_if(*some, [&](const auto& byte) { return byte.second == damage; });
    }
  }
}

void CorruptionNotes::on_overwrite(Place place) {
  while (has_unread_in(place)) {
    overwritten_.insert(unread_.extract(unread_.lower_bound(first_of(place))));
  }
}

void CorruptionNotes::on_power_loss(Place byte, uint64_t sum) {
  while (overwritten_.contains(first_of(byte)) && sums_.at(sector_of(byte)) == sum) {
    unread_.insert(overwritten_.extract(first_of(byte)));
  }
}

void CorruptionNotes::on_emptied(uint64_t disk) {
  unread_.erase(unread_.lower_bound({disk, 0, 0}), unread_.lower_bound({disk + 1, 0, 0}));
  overwritten_.erase(overwritten_.lower_bound({disk, 0, 0}), overwritten_.lower_bound({disk + 1, 0, 0}));
  flipped_.erase(flipped_.lower_bound({disk, 0, 0}), flipped_.lower_bound({disk + 1, 0, 0}));
}

}  // namespace simclock::guest
