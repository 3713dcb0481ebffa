#include "network/event_queue.h"

#include <array>
#include <numeric>
#include <utility>

#include "base/prefetch.h"

namespace simclock::network {
namespace {

constexpr size_t kGoodPile = 100;
constexpr int kDigitBits = 6;
constexpr size_t kDigitValues = 1 << kDigitBits;
constexpr int kLeastBits = kDigitBits;
constexpr int kMostBits = 20;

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

void EventQueue::push_into_crowd(const PortEvent& event) {
  period_of(event) != sorted_period_ ? pile_up(event) : heap_.push(event);
  // A burst has begun within a long period.
  if (heap_size() > std::max(4 * kCrowd, size_ / 4) && period_bits_ > kLeastBits) [[unlikely]] {
    set_period(std::max(period_bits_ - kDigitBits, kLeastBits));
    for (const auto heap = std::exchange(heap_, {}); const PortEvent& each : heap.items()) {
      pile_up(each);
    }
  }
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
  constexpr size_t kMostSpareLists = 256;
  // Some are left only if events have come that are earlier than one already taken.
  for (const PortEvent& event : sorted_) {
    heap_.push(event);
  }
  sorted_.clear();
  if (spare_lists_.size() < kMostSpareLists && sorted_.capacity() <= 8 * kGoodPile) {
    spare_lists_.push_back(std::move(sorted_));
  }
  // A change moves every event, so enough must have passed to pay for that.
  if (events_sorted_ > size_ / 2) {
    review_period();
  }
  sorted_period_ = periods_.pop();
  sorted_ = std::move(piles_[sorted_period_].events);
  piles_.erase(sorted_period_);
  first_piled_ = periods_.empty() ? kNever : piles_[periods_.first()].first_due;
  ++piles_sorted_;
  events_sorted_ += sorted_.size();
  sort_latest_first(sorted_);
  std::ranges::for_each(std::span(sorted_).last(std::min(kFetchedAhead, sorted_.size())), fetch);
}

void EventQueue::review_period() {
  const size_t usual_pile = std::exchange(events_sorted_, 0) / std::exchange(piles_sorted_, 0);
  const int more_bits = std::countl_zero(usual_pile) - std::countl_zero(kGoodPile);
  const int bits = std::clamp(period_bits_ + more_bits, kLeastBits, kMostBits);
  if (std::abs(bits - period_bits_) >= 2) {
    set_period(bits);
  }
}

void EventQueue::set_period(int bits) {
  period_bits_ = bits;
  sorted_period_ = INT64_MIN;
  events_sorted_ = piles_sorted_ = 0;
  periods_ = {};
  for (const auto& [period, pile] : std::exchange(piles_, decltype(piles_)())) {
    for (const PortEvent& event : pile.events) {
      pile_up(event);
    }
  }
}

// By the first two digits of the time within the period, and then those that are equal in these by comparing.
void EventQueue::sort_latest_first(std::vector<PortEvent>& events) {
  if (events.size() < kDigitValues / 4) {
    return std::sort(events.begin(), events.end(), kFollows);
  }
  const int shift = std::max(period_bits_ - 2 * kDigitBits, 0);
  half_sorted_.resize(std::max(half_sorted_.size(), events.size()));
  sort_by_digit(shift, events, half_sorted_.data());
  sort_by_digit(shift + kDigitBits, std::span(half_sorted_).first(events.size()), events.data());
  const auto digits_of = [shift](const PortEvent& event) { return to_ns(event.due) >> shift; };
  for (auto tie = events.begin(); tie != events.end();) {
    tie = std::ranges::adjacent_find(tie, events.end(), {}, digits_of);
    const auto end =
        std::find_if(tie, events.end(), [&](const PortEvent& event) { return digits_of(event) != digits_of(*tie); });
    std::sort(std::exchange(tie, end), end, kFollows);
  }
}

}  // namespace simclock::network
