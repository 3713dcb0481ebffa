#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <span>

#include "base/prefetch.h"
#include "network/event_queue.h"

namespace simclock::engine {

using network::PortEvent;

// One stage's events. The next few can be drawn out in order ahead of their turn, so that their memory is fetched in
// time.
class StageQueue {
 public:
  static constexpr size_t kMostDrawn = 12;  // More would be out of the cache again before their turn.

  [[nodiscard]] Instant next_due() const {
    return std::min(first_ < end_ ? drawn_[first_].due : kNever, waiting_.next_due());
  }
  [[nodiscard]] bool is_dense() const { return waiting_.is_dense(); }
  [[nodiscard]] size_t drawn() const { return end_ - first_; }

  void push(const PortEvent& event) { waiting_.push(event); }
  PortEvent pop() {
    const bool is_drawn =
        first_ < end_ && (waiting_.next_due() == kNever || precedes(drawn_[first_], waiting_.first()));
    return is_drawn ? drawn_[first_++] : waiting_.pop();
  }

  // Draws more of those that are due before `until`, and gives them. A latecomer stops it until that has had its turn.
  std::span<const PortEvent> draw(Instant until) {
    const auto can_draw = [&] {
      return waiting_.next_due() < until && (first_ == end_ || precedes(drawn_[end_ - 1], waiting_.first()));
    };
    if (!can_draw()) {
      return {};
    }
    const size_t kept = drawn();
    std::memmove(static_cast<void*>(drawn_.data()), drawn_.data() + first_, kept * sizeof(PortEvent));
    first_ = 0;
    for (end_ = kept; end_ < kMostDrawn && can_draw();) {
      drawn_[end_++] = waiting_.pop();
      prefetch(drawn_[end_ - 1].packet, drawn_[end_ - 1].bytes_to_fetch);
    }
    return std::span(drawn_).subspan(kept, end_ - kept);
  }

  template <class Visit>
  void for_each(Visit visit) const {
    std::ranges::for_each(std::span(drawn_).subspan(first_, drawn()), visit);
    waiting_.for_each(visit);
  }

 private:
  size_t first_ = 0;
  size_t end_ = 0;
  network::EventQueue waiting_;
  std::array<PortEvent, kMostDrawn> drawn_;
};

}  // namespace simclock::engine
