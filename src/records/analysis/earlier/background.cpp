#include "records/analysis/earlier/background.h"

#include <algorithm>
#include <cmath>

#include "base/exponential.h"

namespace simclock::records::earlier {

Background::Background(const network::BackgroundInflows& inflows, size_t mtu, const Random& random,
                       const network::LinkHistory& history, const events::Decisions& decisions)
    : mtu_(mtu), random_(random) {
  for (const auto& [way, rates] : inflows) {
    Inflow& inflow = inflows_.emplace_back();
    inflow.way = {way.front(), way.size() > 1 ? way.back() : scenario::BackgroundLoad::kStartsHere};
    inflow.rates = &rates;
    for (const network::PortId port : way) {
      if (port != scenario::BackgroundLoad::kStartsHere) {
        inflow.feeders.push_back({history.first_spec(port), history.events(port, decisions),
                                  port == way.front() ? uint16_t{0} : history.mark_of_spacer(port)});
      }
    }
  }
  std::ranges::sort(inflows_, {}, &Inflow::way);
}

void Background::draw_until(Instant until, const std::optional<Newcomer>& newcomer, const Instant& busy_until,
                            const scenario::LinkSpec& link, const Join& join) {
  while (drawn_until_ < until) {
    begin_stretch(until, newcomer);
    skip_the_forgotten(std::max(drawn_until_, busy_until), link);
    while (const std::optional<Instant> comes = draw()) {
      join(*comes);
    }
  }
  if (newcomer) {
    make_way(until, *newcomer);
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
  return may_have_brought(newcomer) && (slowest().mark & ~newcomer.trail.spacers) == 0;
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
        inflow.spacing * network::most_waiting_for(link, mtu_), kForever));
    inflow.taken_from =
        newcomer && inflow.has_queued_with(*newcomer) ? latest - link_time(link.bandwidth, newcomer->size) : kNever;
  }
}

void Background::skip_the_forgotten(Instant emptied, const scenario::LinkSpec& link) {
  int64_t rate = 0;
  std::ranges::for_each(inflows_, [&](const Inflow& inflow) { rate += inflow.rate; });
  const Duration packet_time = link_time(link.bandwidth, mtu_);
  const double memory = network::memory_of_queue(link, rate, mtu_).count();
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

}  // namespace simclock::records::earlier
