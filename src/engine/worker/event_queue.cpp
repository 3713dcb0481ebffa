#include "engine/worker/event_queue.h"

#include <array>
#include <numeric>
#include <utility>

#include "base/prefetch.h"

namespace simclock::engine {
namespace {

constexpr int kDigitBits = 6;
constexpr size_t kDigitValues = 1 << kDigitBits;

constexpr auto kFollows = [](const PortEvent& event, const PortEvent& other) { return precedes(other, event); };

// One stable pass of a radix sort, the highest first.
void sort_by_digit(int shift, std::span<const PortEvent> from, PortEvent* to) {
  const auto bin_of = [shift](const PortEvent& event) { return ~to_ns(event.due) >> shift & (kDigitValues - 1); };
  std::array<uint32_t, kDigitValues> places{};
  for (const PortEvent& event : from) {
    ++places[bin_of(event)];
  }
  std::exclusive_scan(places.begin(), places.end(), places.begin(), 0U);
  for (const PortEvent& event : from) {
    to[places[bin_of(event)]++] = event;
  }
}

void fetch(const PortEvent& event) { prefetch(event.packet, event.bytes_to_fetch); }

}  // namespace

PortEvent EventQueue::pop() {
  --size_;
  if (!is_first_sorted()) {
    return heap_.pop();
  }
  const PortEvent first = sorted_.back();
  sorted_.pop_back();
  if (sorted_.size() >= kFetchedAhead) {
    fetch(sorted_[sorted_.size() - kFetchedAhead]);
  }
  return first;
}

void EventQueue::pile_up(const PortEvent& event) {
  Pile& pile = piles_[period_of(event)];
  if (pile.events.empty()) {
    periods_.push(period_of(event));
    if (!spare_lists_.empty()) {
      pile.events = std::move(spare_lists_.back());
      spare_lists_.pop_back();
    }
  }
  pile.events.push_back(event);
  pile.first_due = std::min(pile.first_due, event.due);
  first_piled_ = std::min(first_piled_, event.due);
}

void EventQueue::sort_first_pile() {
  constexpr size_t kMostSpareLists = 16;
  // Some are left only if events have come that are earlier than one already taken.
  for (const PortEvent& event : sorted_) {
    heap_.push(event);
  }
  sorted_.clear();
  if (spare_lists_.size() < kMostSpareLists) {
    spare_lists_.push_back(std::move(sorted_));
  }
  sorted_period_ = periods_.pop();
  sorted_ = std::move(piles_[sorted_period_].events);
  piles_.erase(sorted_period_);
  first_piled_ = periods_.empty() ? kNever : piles_[periods_.first()].first_due;
  last_pile_size_ = sorted_.size();
  sort_latest_first(sorted_);
  std::ranges::for_each(std::span(sorted_).last(std::min(kFetchedAhead, sorted_.size())), fetch);
}

void EventQueue::sort_latest_first(std::vector<PortEvent>& events) {
  static_assert(kPeriodBits == 2 * kDigitBits);
  if (events.size() < kDigitValues / 2) {
    return std::sort(events.begin(), events.end(), kFollows);
  }
  half_sorted_.resize(std::max(half_sorted_.size(), events.size()));
  sort_by_digit(0, events, half_sorted_.data());
  sort_by_digit(kDigitBits, std::span(half_sorted_).first(events.size()), events.data());
  for (auto tie = events.begin(); tie != events.end();) {
    tie = std::ranges::adjacent_find(tie, events.end(), {}, &PortEvent::due);
    const auto end = std::find_if(tie, events.end(), [&](const PortEvent& event) { return event.due != tie->due; });
    std::sort(std::exchange(tie, end), end, kFollows);
  }
}

}  // namespace simclock::engine
