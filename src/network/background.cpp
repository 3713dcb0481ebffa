#include "network/background.h"

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/exponential.h"

namespace simclock::network {
namespace {

// The rates are of what gets through the link before, so its queue must not lose packets a second time.
constexpr double kLeastQueueBefore = 100;

double length_of(const scenario::QueueSize& queue, size_t mtu) {
  return static_cast<double>(queue.in_packets ? queue.amount : queue.amount / mtu);
}

// After how many packets' times a queue is the same, however full it began. It fills or drains in its length over the
// distance from full load, and settles in one over that distance squared. Near full load it wanders from end to end in
// its length squared. One more length is added to be safe.
double packets_remembered(double load, const scenario::QueueSize& queue, size_t mtu) {
  const double length = length_of(queue, mtu) + 2;
  const double distance = std::max(std::abs(1 - load), 1e-9);
  return std::min(2 * length / distance + 40 / (distance * distance), 2 * length * length + 1000) + length;
}

}  // namespace

Background::Background(const BackgroundInflows& inflows, size_t mtu, const Random& random, const LinkHistory& history,
                       const events::Decisions& decisions)
    : mtu_(mtu), random_(random) {
  for (const auto& [way, rates] : inflows) {
    Inflow& inflow = inflows_.emplace_back();
    inflow.way = way;
    inflow.rates = &rates;
    for (const PortId port : {way.first, way.second}) {
      if (port != scenario::BackgroundLoad::kStartsHere) {
        inflow.feeders.push_back({history.first_spec(port), history.events(port, decisions),
                                  port == way.first ? uint16_t{0} : history.mark_of_spacer(port)});
      }
    }
  }
}

const Background::Feeder& Background::Inflow::slowest() const {
  return *std::ranges::min_element(feeders, {}, [](const Feeder& each) { return each.link.bandwidth.bits_per_second; });
}

bool Background::Inflow::may_have_brought(const Newcomer& newcomer) const {
  const bool comes_by_parallel_links = way.first == scenario::BackgroundLoad::kStartsHere;
  return !feeders.empty() && (newcomer.came_from == way.first || comes_by_parallel_links);
}

bool Background::Inflow::has_queued_with(const Newcomer& newcomer) const {
  return may_have_brought(newcomer) && (slowest().mark & ~newcomer.spacers) == 0;
}

void Background::begin_stretch(Instant latest, const std::optional<Newcomer>& newcomer) {
  stretch_end_ = latest;
  for (Inflow& inflow : inflows_) {
    const auto later = inflow.rates->upper_bound(drawn_until_);
    stretch_end_ = std::min(stretch_end_, later == inflow.rates->end() ? kNever : later->first);
    inflow.rate = later == inflow.rates->begin() ? 0 : std::prev(later)->second;
    inflow.is_drawn_out = false;
    if (inflow.feeders.empty() || inflow.rate == 0) {
      continue;
    }
    for (Feeder& feeder : inflow.feeders) {
      if (feeder.events) {
        feeder.events->hear(latest);
        feeder.events->pass(drawn_until_, feeder.link);
        stretch_end_ = std::min(stretch_end_, feeder.events->next_at());
      }
    }
    const scenario::LinkSpec& link = inflow.slowest().link;
    inflow.spacing = link_time(link.bandwidth, mtu_);
    inflow.free_at = std::min(inflow.free_at, drawn_until_ + inflow.spacing);  // The link may have become faster.
    inflow.longest_wait = std::chrono::ceil<Duration>(std::min<std::chrono::duration<double, std::nano>>(
        inflow.spacing * std::max(length_of(link.queue, mtu_), kLeastQueueBefore), kForever));
    inflow.taken_from =
        newcomer && inflow.has_queued_with(*newcomer) ? latest - link_time(link.bandwidth, newcomer->size) : kNever;
  }
}

void Background::skip_the_forgotten(Instant emptied, const scenario::LinkSpec& link) {
  int64_t rate = 0;
  std::ranges::for_each(inflows_, [&](const Inflow& inflow) { rate += inflow.rate; });
  const double load = static_cast<double>(rate) / static_cast<double>(link.bandwidth.bits_per_second);
  const Duration packet_time = link_time(link.bandwidth, mtu_);
  const double memory = packets_remembered(load, link.queue, mtu_) * static_cast<double>(packet_time.count());
  if (rate > 0 && static_cast<double>((stretch_end_ - emptied - packet_time).count()) > memory) {
    // A link that is never idle keeps the beat of its first packet, which must not be tied to the guest's.
    skip_to(stretch_end_ - Duration{static_cast<int64_t>(memory)} - Duration{random_.below(packet_time.count())});
  }
}

void Background::skip_to(Instant instant) {
  for (Inflow& inflow : inflows_) {
    inflow.offered_at += instant - drawn_until_;
    inflow.free_at += instant - drawn_until_;
  }
  drawn_until_ = instant;
}

// The wait for the next has no memory, so a draw that goes past the end of a stretch is thrown away.
Instant Background::next_of(Inflow& inflow) {
  if (inflow.rate == 0) {
    static_cast<Progress&>(inflow) = {.offered_at = stretch_end_};
  } else if (!inflow.is_on_its_way && !inflow.is_drawn_out) {
    const auto bit_nanoseconds = static_cast<double>(link_time({1}, mtu_).count());
    const double gap = draw_exponential(random_) * bit_nanoseconds / static_cast<double>(inflow.rate);
    inflow.is_on_its_way = gap < static_cast<double>((stretch_end_ - inflow.offered_at).count());
    inflow.is_drawn_out = !inflow.is_on_its_way;
    inflow.offered_at = inflow.is_on_its_way ? inflow.offered_at + Duration{std::llround(gap)} : stretch_end_;
  }
  Instant comes = std::max({inflow.offered_at, inflow.free_at, drawn_until_});
  // The newcomer found this one being sent as often as it comes this close behind it, and then had to wait for it.
  if (comes <= inflow.taken_from && comes + inflow.spacing > inflow.taken_from) {
    comes = inflow.taken_from;
  }
  return inflow.is_on_its_way && comes <= std::min(stretch_end_, inflow.taken_from) ? comes : kNever;
}

std::optional<Instant> Background::draw() {
  Inflow* first = nullptr;
  Instant comes = kNever;
  for (Inflow& inflow : inflows_) {
    if (const Instant next = next_of(inflow); next < comes) {
      comes = next;
      first = &inflow;
    }
  }
  if (first == nullptr) {
    drawn_until_ = stretch_end_;
    return std::nullopt;
  }
  static_cast<Progress&>(*first) = {std::max(first->offered_at, comes - first->longest_wait), comes + first->spacing};
  return drawn_until_ = comes;
}

void Background::make_way(Instant now, const Newcomer& newcomer) {
  for (Inflow& inflow : inflows_) {
    if (!inflow.may_have_brought(newcomer)) {
      continue;
    }
    for (Feeder& feeder : inflow.feeders) {
      if (feeder.events) {
        feeder.events->pass(now, feeder.link);
      }
    }
    if (inflow.has_queued_with(newcomer)) {
      inflow.free_at = now + link_time(inflow.slowest().link.bandwidth, mtu_);
    }
  }
}

Background::State Background::save() const {
  State state{drawn_until_, std::bit_cast<decltype(State::random)>(random_)};
  for (const Inflow& inflow : inflows_) {
    state.inflows[inflow.way] = static_cast<const Progress&>(inflow);
  }
  return state;
}

void Background::restore(const State& state) {
  drawn_until_ = state.drawn_until;
  random_ = std::bit_cast<Random>(state.random);
  for (Inflow& inflow : inflows_) {
    static_cast<Progress&>(inflow) = state.inflows.at(inflow.way);
  }
}

}  // namespace simclock::network
