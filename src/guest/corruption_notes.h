#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "base/fields.h"
#include "scenario/scenario.h"

namespace simclock::guest {

// Tells the records what a guest's `corrupt` events have hit, one event after another, and when a program first reads
// a byte that one of them has damaged. A store that never meets the damage has passed no test of it.
class CorruptionNotes {
 public:
  // Bytes of a file. No other file of that disk ever has its number, unless the disk is emptied.
  struct Place {
    uint64_t disk = 0;
    uint64_t file = 0;
    uint64_t offset = 0;
    uint64_t length = 1;
    SIMCLOCK_FIELDS(disk, file, offset, length)
  };

  explicit CorruptionNotes(std::function<void(std::string_view)> note) : note_(std::move(note)) {}

  // Call both for each flip.
  void watch(Place byte);
  void on_flip(std::string_view path, uint64_t bit);
  [[nodiscard]] bool has_hit() const { return has_hit_; }
  void on_end(const scenario::Corruption& corruption);

  void on_read(Place place);
  void on_overwrite(Place place);
  void on_emptied(uint64_t disk);
  // Only of events none of whose damage has been read.
  [[nodiscard]] bool has_unread() const { return !unread_.empty(); }
  [[nodiscard]] bool has_unread_in(Place place) const;
  // These two give single bytes, in order. The second has all that were ever flipped, whatever became of them.
  [[nodiscard]] std::vector<Place> unread() const;
  [[nodiscard]] std::vector<Place> flipped_in(Place first, Place end) const;

 private:
  using Byte = std::tuple<uint64_t, uint64_t, uint64_t>;
  static Place place_of(const Byte& byte) { return {std::get<0>(byte), std::get<1>(byte), std::get<2>(byte)}; }
  static Byte first_of(Place place) { return {place.disk, place.file, place.offset}; }
  static Byte end_of(Place place) { return {place.disk, place.file, place.offset + place.length}; }

  std::function<void(std::string_view)> note_;
  bool has_hit_ = false;
  bool has_watched_ = false;
  uint32_t damages_ = 0;
  std::multimap<Byte, uint32_t> unread_;  // Each with its damage's number.
  std::set<Byte> flipped_;
};

}  // namespace simclock::guest
