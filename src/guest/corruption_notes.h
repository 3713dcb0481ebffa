#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <map>
#include <set>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "base/fields.h"
#include "base/hash.h"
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

  // The bytes around a flip, with zeros past the file's end. One byte alone is often as it was by chance.
  using Sector = std::array<uint8_t, 512>;
  static uint64_t sum_of(ByteView sector) { return hash64(sector); }

  explicit CorruptionNotes(std::function<void(std::string_view)> note) : note_(std::move(note)) {}

  // Call both for each flip. The sum is that of its sector afterwards.
  void watch(Place byte, uint64_t sum);
  void on_flip(std::string_view path, uint64_t bit);
  [[nodiscard]] bool has_hit() const { return has_hit_; }
  void on_end(const scenario::Corruption& corruption);

  void on_read(Place place);
  void on_overwrite(Place place);
  // The byte's sector has that sum now. If it is as the damage left it, an overwrite has been undone.
  void on_power_loss(Place byte, uint64_t sum);
  void forget_overwritten() { overwritten_.clear(); }
  [[nodiscard]] bool has_overwritten() const { return !overwritten_.empty(); }
  void on_emptied(uint64_t disk);
  // Only of events none of whose damage has been read.
  [[nodiscard]] bool has_unread() const { return !unread_.empty(); }
  [[nodiscard]] bool has_unread_in(Place place) const;
  // These two give single bytes. The first has overwritten ones too, and the second all that were ever flipped, in
  // order.
  [[nodiscard]] std::vector<Place> never_read() const;
  [[nodiscard]] std::vector<Place> flipped_in(Place first, Place end) const;

 private:
  using Byte = std::tuple<uint64_t, uint64_t, uint64_t>;
  static Place place_of(const Byte& byte) { return {std::get<0>(byte), std::get<1>(byte), std::get<2>(byte)}; }
  static Byte first_of(Place place) { return {place.disk, place.file, place.offset}; }
  static Byte end_of(Place place) { return {place.disk, place.file, place.offset + place.length}; }

  static Byte sector_of(Place byte) { return {byte.disk, byte.file, byte.offset / sizeof(Sector)}; }

  std::function<void(std::string_view)> note_;
  bool has_hit_ = false;
  bool has_watched_ = false;
  uint32_t damages_ = 0;
  std::multimap<Byte, uint32_t> unread_;       // Each with its damage's number.
  std::multimap<Byte, uint32_t> overwritten_;  // Those that were still unread then.
  std::set<Byte> flipped_;
  std::map<Byte, uint64_t> sums_;  // By sector, after its last flip.
};

}  // namespace simclock::guest
