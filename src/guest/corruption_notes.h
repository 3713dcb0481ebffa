#pragma once

#include <fmt/format.h>

#include <functional>
#include <string>
#include <string_view>
#include <utility>

#include "events/decisions.h"
#include "scenario/scenario.h"

namespace simclock::guest {

// Tells the records what a guest's `corrupt` events have hit, one event after another.
class CorruptionNotes {
 public:
  explicit CorruptionNotes(std::function<void(std::string_view)> note) : note_(std::move(note)) {}

  void on_flip(std::string_view path, uint64_t bit) {
    has_hit_ = true;
    note_(fmt::format("{}{} {}", events::kFlipNote, bit, path));
  }
  [[nodiscard]] bool has_hit() const { return has_hit_; }
  void on_end(const scenario::Corruption& corruption) {
    note_(fmt::format("{}{}", std::exchange(has_hit_, false) ? events::kHitNote : events::kMissNote, corruption.files));
  }

 private:
  std::function<void(std::string_view)> note_;
  bool has_hit_ = false;
};

}  // namespace simclock::guest
