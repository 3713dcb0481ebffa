#include "network/background.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <set>

#include "base/error.h"
#include "base/exponential.h"

namespace simclock::network {
namespace {

// So many packets at least stay where a guest's packet can still move them.
constexpr size_t kMovableArrivals = 32;

double length_of(const scenario::QueueSize& queue, size_t mtu) {
  return static_cast<double>(queue.in_packets ? queue.amount : queue.amount / mtu);
}

int64_t rate_at(const BackgroundRates& rates, Instant at) {
  const auto later = rates.upper_bound(at);
  return later == rates.begin() ? 0 : std::prev(later)->second;
}

}  // namespace

// A queue fills or drains in its length over the distance from full load, and settles in one over that distance
// squared. Near full load it wanders from end to end in its length squared. One more length is added to be safe.
std::chrono::duration<double, std::nano> memory_of_queue(const scenario::LinkSpec& link, int64_t rate, size_t mtu) {
  const double load = static_cast<double>(rate) / static_cast<double>(link.bandwidth.bits_per_second);
  const double length = length_of(link.queue, mtu) + 2;
  const double distance = std::max(std::abs(1 - load), 1e-9);
  const double packets =
      std::min(2 * length / distance + 40 / (distance * distance), 2 * length * length + 1000) + length;
  return packets * link_time(link.bandwidth, mtu);
}

// The rates are of what gets through it, so its queue must not lose packets a second time.
double most_waiting_for(const scenario::LinkSpec& feeder, size_t mtu) {
  constexpr double kLeast = 100;
  return std::max(length_of(feeder.queue, mtu), kLeast);
}

Background::Background(const BackgroundInflows& inflows, size_t mtu, const Random& random, const LinkHistory& history,
                       const events::Decisions& decisions)
    : mtu_(mtu), random_(random) {
  std::set<PortId> ports;
  for (const auto& [way, rates] : inflows) {
    ports.insert(way.begin(), way.end());
  }
  ports.erase(scenario::BackgroundLoad::kStartsHere);
  feeders_ = std::vector<Feeder>(ports.size());
  for (auto feeder = feeders_.begin(); const PortId port : ports) {
    *feeder++ = {port, history.mark_of_spacer(port), history.background(port), history.first_spec(port),
                 history.events(port, decisions)};
  }
  for (const auto& [way, rates] : inflows) {
    Stream& stream = streams_.emplace_back(Stream{&rates});
    for (const PortId port : way) {
      if (ports.contains(port)) {
        stream.way.insert(stream.way.begin(), &*std::ranges::lower_bound(feeders_, port, {}, &Feeder::port));
      }
    }
  }
  for (const Stream& one : streams_) {
    for (const Stream& other : streams_) {
      if (std::ranges::find_first_of(one.way, other.way) != one.way.end() && one.way.back() != other.way.back()) {
        one.way.back()->siblings.insert(other.way.back());
      }
    }
  }
}

uint32_t Background::Stream::slowest_hop() const {
  return std::ranges::max_element(way, {}, &Feeder::spacing) - way.begin();
}

void Background::draw_until(Instant until, const std::optional<Newcomer>& newcomer, const Instant& busy_until,
                            const scenario::LinkSpec& link, const Join& join) {
  while (drawn_until_ < until) {
    begin_stretch(until, newcomer);
    skip_the_forgotten(std::max(drawn_until_, busy_until), link);
    draw_stretch(join);
    if (newcomer && drawn_until_ == until) {
      if (const auto last = std::ranges::find(feeders_, newcomer->came_from, &Feeder::port); last != feeders_.end()) {
        put_ahead_of(*newcomer, *last);
      }
    }
    for (const Arrival& arrival : arrivals_) {
      join(arrival.at);
    }
    arrivals_.clear();
  }
  for (Feeder& feeder : feeders_) {
    if (newcomer && feeder.has_carried(*newcomer)) {
      if (feeder.events) {
        feeder.events->hear(until);
        feeder.events->pass(until, feeder.link);
      }
      feeder.free_at = until + link_time(feeder.link.bandwidth, mtu_);
    }
  }
}

void Background::begin_stretch(Instant latest, const std::optional<Newcomer>& newcomer) {
  stretch_end_ = latest;
  rate_ = 0;
  for (uint32_t index = 0; index < streams_.size(); ++index) {
    Stream& stream = streams_[index];
    const auto later = stream.rates->upper_bound(drawn_until_);
    stretch_end_ = std::min(stretch_end_, later == stream.rates->end() ? kNever : later->first);
    rate_ += stream.rate = rate_at(*stream.rates, drawn_until_);
    // The rates say when the last of it gets here, as when a link on its way goes down.
    for (Feeder* feeder : std::span(stream.way).first(stream.rate == 0 ? stream.way.size() : 0)) {
      std::erase_if(feeder->waiting, [&](const Packet& packet) { return packet.stream == index; });
    }
  }
  for (Feeder& feeder : feeders_) {
    if (feeder.events) {
      feeder.events->hear(latest);
      feeder.events->pass(drawn_until_, feeder.link);
      stretch_end_ = std::min(stretch_end_, feeder.events->next_at());
    }
    feeder.spacing = link_time(feeder.link.bandwidth, mtu_);
    feeder.most_waiting = static_cast<size_t>(most_waiting_for(feeder.link, mtu_));
    feeder.free_at = std::min(feeder.free_at, drawn_until_ + feeder.spacing);  // The link may have become faster.
    feeder.taken_from =
        newcomer && feeder.has_carried(*newcomer) ? latest - link_time(feeder.link.bandwidth, newcomer->size) : kNever;
  }
}

void Background::skip_the_forgotten(Instant emptied, const scenario::LinkSpec& link) {
  const Duration packet_time = link_time(link.bandwidth, mtu_);
  const auto memory = memory_of_queue(link, rate_, mtu_);
  if (rate_ > 0 && stretch_end_ - emptied - packet_time > memory) {
    // A link that is never idle keeps the beat of its first packet, which must not be tied to the guest's.
    const Instant from =
        stretch_end_ - std::chrono::floor<Duration>(memory) - Duration{random_.below(packet_time.count())};
    for (Feeder& feeder : feeders_) {
      feeder.free_at += from - drawn_until_;
    }
    drawn_until_ = from;
  }
}

// The wait for the next has no memory, so a draw that goes past the end of a stretch is thrown away.
Instant Background::draw_start(Instant after) {
  if (rate_ == 0) {
    return kNever;
  }
  const auto bit_nanoseconds = static_cast<double>(link_time({1}, mtu_).count());
  const double gap = draw_exponential(random_) * bit_nanoseconds / static_cast<double>(rate_);
  return gap < static_cast<double>((stretch_end_ - after).count()) ? after + Duration{std::llround(gap)} : kNever;
}

uint32_t Background::draw_stream(int64_t rate, const Feeder* last) {
  auto left = static_cast<int64_t>(streams_.size() > 1 ? random_.below(rate) : 0);
  const auto drawn = std::ranges::find_if(streams_, [&](const Stream& stream) {
    return (last == nullptr || stream.comes_by(*last)) && (left -= stream.rate) < 0;
  });
  ensure(drawn != streams_.end(), "the rates of background traffic do not add up");
  return drawn - streams_.begin();
}

void Background::draw_stretch(const Join& join) {
  joined_until_ = drawn_until_;
  for (Feeder& feeder : feeders_) {
    feeder.first_free_at = feeder.free_at;
  }
  for (Instant start = draw_start(drawn_until_);;) {
    Feeder* first = nullptr;
    Instant now = start;
    for (Feeder& feeder : feeders_) {
      if (const Instant at = std::max(feeder.free_at, drawn_until_);
          !feeder.waiting.empty() && at <= std::min({now, stretch_end_, feeder.taken_from})) {
        first = &feeder;
        now = at;
      }
    }
    if (now == kNever) {
      break;
    }
    drawn_until_ = now;
    if (first == nullptr) {
      advance({draw_stream(rate_)}, now, join);
      start = draw_start(now);
    } else {
      const Packet packet = first->waiting.front();
      first->waiting.pop_front();
      first->free_at = now + first->spacing;
      advance({packet.stream, packet.hop + 1}, now, join);
    }
  }
  drawn_until_ = stretch_end_;
}

void Background::advance(Packet packet, Instant now, const Join& join) {
  const std::vector<Feeder*>& way = streams_[packet.stream].way;
  for (; packet.hop < way.size(); ++packet.hop) {
    Feeder& feeder = *way[packet.hop];
    if (!feeder.waiting.empty() || now < feeder.free_at || now > feeder.taken_from) {
      if (feeder.waiting.size() < feeder.most_waiting) {
        feeder.waiting.push_back(packet);
      }
      return;
    }
    feeder.free_at = now + feeder.spacing;
  }
  if (!way.empty() && std::exchange(way.back()->has_lent, false)) {
    return;
  }
  arrivals_.push_back({now, packet.stream});
  if (arrivals_.size() == 2 * kMovableArrivals) {
    for (const Arrival& arrival : std::span(arrivals_).first(kMovableArrivals)) {
      join(joined_until_ = arrival.at);
    }
    arrivals_.erase(arrivals_.begin(), arrivals_.begin() + kMovableArrivals);
    for (Feeder& feeder : feeders_) {
      feeder.first_free_at = joined_until_ + feeder.spacing;
    }
  }
}

// A small packet gains on the full one ahead at each hop, and stays behind it once it has caught up. So what was drawn
// is moved to agree with what the newcomer has seen. At most one packet is lent or held back, so no rate changes.
void Background::put_ahead_of(const Newcomer& newcomer, Feeder& last) {
  int64_t own_rate = 0, whole_rate = 0;
  for (const Stream& stream : streams_) {
    own_rate += stream.comes_by(last) ? stream.rate : 0;
  }
  if (own_rate == 0 || last.load == nullptr) {
    return;
  }
  for (const auto& [way, rates] : *last.load) {
    whole_rate += rate_at(rates, drawn_until_);
  }
  whole_rate = std::min<int64_t>(whole_rate, static_cast<int64_t>(last.link.bandwidth.bits_per_second));
  const bool came_here = newcomer.trail.lead != Trail::kLongestLead &&
                         (own_rate >= whole_rate || static_cast<int64_t>(random_.below(whole_rate)) < own_rate);
  const Instant seen_at = drawn_until_ - Duration{newcomer.trail.lead};
  const Instant latest = came_here ? seen_at : seen_at - last.spacing;

  if (!last.siblings.empty()) {
    return came_here ? move_with_siblings(last, seen_at) : void();
  }
  const auto comes_by_last = [&](const Arrival& arrival) { return streams_[arrival.stream].comes_by(last); };
  const auto newest = std::find_if(arrivals_.rbegin(), arrivals_.rend(), comes_by_last);
  if (newest == arrivals_.rend()) {
    if (came_here && seen_at > joined_until_ && !std::exchange(last.has_lent, true)) {
      arrivals_.push_back({seen_at, draw_stream(own_rate, &last)});
    }
  } else if (!move_arrivals(last, latest, came_here)) {
    const Packet held{newest->stream, streams_[newest->stream].slowest_hop()};
    if (std::deque<Packet>& waiting = streams_[held.stream].way[held.hop]->waiting; waiting.empty()) {
      waiting.push_back(held);
      arrivals_.erase(std::next(newest).base());
      move_arrivals(last, latest, came_here);
    }
  }
  std::ranges::sort(arrivals_, {}, &Arrival::at);
}

// What one link has spaced must stay so, by whichever way it comes. Any of those packets may be the one that was seen.
void Background::move_with_siblings(const Feeder& last, Instant seen_at) {
  std::vector<Instant*> family;
  for (Arrival& arrival : arrivals_) {
    const std::vector<Feeder*>& way = streams_[arrival.stream].way;
    if (!way.empty() && (way.back() == &last || last.siblings.contains(way.back()))) {
      family.push_back(&arrival.at);
    }
  }
  if (family.empty() || seen_at <= joined_until_) {
    return;
  }
  const Duration shift = seen_at - **std::ranges::min_element(
                                       family, {}, [&](const Instant* at) { return std::chrono::abs(*at - seen_at); });
  for (Instant* at : family) {
    *at = std::clamp(*at + shift, joined_until_, drawn_until_);
  }
  std::ranges::sort(arrivals_, {}, &Arrival::at);
}

// Moves all that come by that link alike, so that the newest comes at `latest`, or else no later. Where there is no
// room for that, they close up as far as their links allow. Returns false, and moves none, if even that is not enough.
bool Background::move_arrivals(const Feeder& last, Instant latest, bool is_exact) {
  std::vector<std::pair<Arrival*, Instant>> moves;
  for (Arrival& arrival : arrivals_) {
    if (streams_[arrival.stream].comes_by(last)) {
      moves.emplace_back(&arrival, arrival.at);
    }
  }
  if (moves.empty() || (!is_exact && moves.back().second <= latest)) {
    return true;
  }
  const Duration shift = latest - moves.back().second;
  std::optional<Instant> before;
  for (auto& [arrival, at] : moves) {
    const Stream& stream = streams_[arrival->stream];
    const Feeder& slowest = *stream.way[stream.slowest_hop()];
    const Instant earliest = before ? *before + slowest.spacing : std::max(joined_until_, slowest.first_free_at);
    before = at = std::max(at + shift, std::min(at, earliest));
  }
  if (moves.back().second > latest) {
    return false;
  }
  for (const auto& [arrival, at] : moves) {
    arrival->at = at;
  }
  return true;
}

Background::State Background::save() const {
  State state{drawn_until_, std::bit_cast<decltype(State::random)>(random_)};
  for (const Feeder& feeder : feeders_) {
    state.feeders.push_back({feeder.free_at, {feeder.waiting.begin(), feeder.waiting.end()}, feeder.has_lent});
  }
  return state;
}

void Background::restore(const State& state) {
  ensure(state.feeders.size() == feeders_.size(), "background traffic was saved with other ways");
  drawn_until_ = state.drawn_until;
  random_ = std::bit_cast<Random>(state.random);
  for (size_t index = 0; index < feeders_.size(); ++index) {
    const FeederState& saved = state.feeders[index];
    feeders_[index].free_at = saved.free_at;
    feeders_[index].waiting.assign(saved.waiting.begin(), saved.waiting.end());
    feeders_[index].has_lent = saved.has_lent;
  }
}

}  // namespace simclock::network
