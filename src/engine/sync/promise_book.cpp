#include "engine/sync/promise_book.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

namespace simclock::engine {
namespace {

// Packets that follow each other closely share a booking. In the gaps, other hosts take its worker to be busy at its
// own clock, which it does not move until its next packet is within its horizon. So a gap must be well short of the
// lookahead into that worker's host, or two such workers would wait for each other.
constexpr int kGapsInALookahead = 4;

std::map<uint32_t, Duration> least_lookaheads_into_hosts(const Plan& plan, const Lookaheads& lookaheads) {
  std::map<uint32_t, Duration> least;
  for (const WorkerSummary& worker : plan.workers) {
    least[worker.host] = lookaheads.of_news.least();
  }
  for (WorkerId from = 0; from < plan.workers.size(); ++from) {
    for (const auto& [to, lookahead] : lookaheads.from[from]) {
      if (const uint32_t host = plan.workers[to].host; host != plan.workers[from].host) {
        least[host] = std::min(least[host], lookahead.least());
      }
    }
  }
  return least;
}

}  // namespace

PromiseBook::PromiseBook(Exchange& exchange, const Plan& plan, const Lookaheads& lookaheads)
    : exchange_(exchange),
      entries_(exchange.worker_count()),
      to_other_hosts_(exchange.local_workers().size(), lookaheads.of_news.least()),
      stamps_seen_(to_other_hosts_.size()) {
  for (bool has_shortened = true; std::exchange(has_shortened, false);) {
    for (LocalIndex local = 0; local < to_other_hosts_.size(); ++local) {
      for (const auto& [to, lookahead] : lookaheads.from[exchange.local_workers()[local]]) {
        const Duration chain = lookahead.least() + (is_own(to) ? to_other_hosts_[exchange.local_index_of(to)] : 0ns);
        has_shortened |= chain < to_other_hosts_[local];
        to_other_hosts_[local] = std::min(to_other_hosts_[local], chain);
      }
    }
  }
  const Duration outwards = std::ranges::min(to_other_hosts_);
  const std::map<uint32_t, Duration> inwards = least_lookaheads_into_hosts(plan, lookaheads);
  for (WorkerId worker = 0; worker < entries_.size(); ++worker) {
    entries_[worker].longest_gap = std::min(outwards, inwards.at(plan.workers[worker].host)) / kGapsInALookahead;
  }
}

// As in QuietHorizon::look, every stamp is read after all the boards.
void PromiseBook::read_promises(std::span<WorkerState> own) {
  collected_ = exchange_.desk(exchange_.relay()).stamp.load();
  has_changed_ |= collected_ != shown_with_;
  for (LocalIndex local = 0; local < own.size(); ++local) {
    const ClockBoard& board = exchange_.board(exchange_.local_workers()[local]);
    stamps_seen_[local] = board.stamp_seen.load();
    own[local].earliest = std::max(own[local].clock, board.quiet_until.load());
  }
  for (LocalIndex local = 0; local < own.size(); ++local) {
    if (exchange_.desk(local).stamp.load() != stamps_seen_[local]) {
      own[local].earliest = own[local].clock;
    }
  }
}

// A stand-in books what it repeats too, since not every host may know that the receiver has passed it.
void PromiseBook::note_sent(WorkerId to, Instant due) {
  Entry& entry = entries_[to];
  std::vector<Booking>& untold = entry.untold;
  if (due < entry.told.clock) {
    entry.has_untold_repeats = true;
  } else if (!untold.empty() && due >= untold.back().first - entry.longest_gap &&
             due <= untold.back().last + entry.longest_gap) {
    untold.back() = {std::min(untold.back().first, due), std::max(untold.back().last, due), to};
  } else {
    untold.push_back({due, due, to});
  }
  has_changed_ = true;
}

Booking PromiseBook::all_passed_by(WorkerId worker) const {
  return {kNotStarted, entries_[worker].told.clock - 1ns, worker};
}

void PromiseBook::hear(const Booking& booking) {
  if (booking.worker >= entries_.size()) {
    throw std::runtime_error("another host booked packets for a worker that there is not");
  }
  if (Entry& entry = entries_[booking.worker]; booking.last >= entry.told.clock) {
    entry.bookings.emplace(booking.first, booking.last);
    has_changed_ = true;
  }
}

void PromiseBook::hear(std::span<const WorkerId> workers, std::span<const WorkerState> states) {
  for (size_t at = 0; at < workers.size(); ++at) {
    take(workers[at], states[at]);
  }
  has_changed_ = true;
}

void PromiseBook::take(WorkerId worker, const WorkerState& state) {
  Entry& entry = entries_[worker];
  entry.told = state;
  while (!entry.bookings.empty() && entry.bookings.begin()->second < state.clock) {
    entry.bookings.erase(entry.bookings.begin());
  }
}

Instant PromiseBook::earliest_given(const WorkerState& state, WorkerId worker) const {
  const Entry& entry = entries_[worker];
  const auto next = std::ranges::find_if(entry.bookings, [&](const auto& each) { return each.second >= state.clock; });
  Instant earliest = next == entry.bookings.end() ? state.earliest : std::min(state.earliest, next->first);
  for (const Booking& booking : entry.untold) {
    earliest = booking.last >= state.clock ? std::min(earliest, booking.first) : earliest;
  }
  return std::max(earliest, state.clock);
}

// The promises of other hosts' workers go by the relay's stamp, so a packet that is not yet booked voids them all. The
// relay voids them too before it takes one back, or a worker might see that as it was, and its cause's as it is now.
void PromiseBook::show() {
  if (!std::exchange(has_changed_, false)) {
    return;
  }
  bool takes_back = false;
  for (WorkerId worker = 0; worker < entries_.size(); ++worker) {
    Entry& entry = entries_[worker];
    entry.to_show = is_own(worker) ? kNotStarted : earliest_of(worker);
    takes_back |= entry.to_show < entry.shown;
  }
  if (takes_back) {
    collected_ = exchange_.restamp_relay(collected_);
  }
  const bool is_restamped = std::exchange(shown_with_, collected_) != collected_;
  for (WorkerId worker = 0; worker < entries_.size(); ++worker) {
    if (is_own(worker)) {
      continue;
    }
    Entry& entry = entries_[worker];
    if (entry.told.clock > exchange_.board(worker).clock.load(std::memory_order_relaxed)) {
      exchange_.publish_clock(worker, entry.told.clock);
    }
    if (std::exchange(entry.shown, entry.to_show) != entry.to_show || is_restamped) {
      exchange_.publish_quiet(worker, entry.to_show, collected_);
    }
  }
}

PromiseBook::Gain PromiseBook::gain_from_telling(std::span<const WorkerState> own) const {
  Instant believed = kNever;
  Instant promised = kNever;
  for (LocalIndex local = 0; local < own.size(); ++local) {
    const WorkerId worker = exchange_.local_workers()[local];
    believed = std::min(believed, earliest_of(worker) + to_other_hosts_[local]);
    promised = std::min(promised, earliest_given(own[local], worker) + to_other_hosts_[local]);
  }
  bool is_awaited = false;
  for (WorkerId worker = 0; worker < entries_.size() && !is_awaited; ++worker) {
    is_awaited = !is_own(worker) && entries_[worker].shown < promised;
  }
  return {promised - believed, is_awaited};
}

std::vector<Booking> PromiseBook::tell(std::span<const WorkerState> own) {
  for (LocalIndex local = 0; local < own.size(); ++local) {
    take(exchange_.local_workers()[local], own[local]);
  }
  std::vector<Booking> bookings;
  for (WorkerId worker = 0; worker < entries_.size(); ++worker) {
    Entry& entry = entries_[worker];
    if (std::exchange(entry.has_untold_repeats, false)) {
      bookings.push_back(all_passed_by(worker));
    }
    bookings.insert(bookings.end(), entry.untold.begin(), entry.untold.end());
    entry.untold.clear();
  }
  std::ranges::for_each(bookings, [this](const Booking& booking) { hear(booking); });
  return bookings;
}

std::vector<Booking> PromiseBook::all_bookings() const {
  std::vector<Booking> all;
  for (WorkerId worker = 0; worker < entries_.size(); ++worker) {
    all.push_back(all_passed_by(worker));
    for (const auto& [first, last] : entries_[worker].bookings) {
      all.push_back({first, last, worker});
    }
  }
  return all;
}

}  // namespace simclock::engine
