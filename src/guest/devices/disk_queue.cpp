#include "guest/devices/disk_queue.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/exponential.h"
#include "guest/world.h"

namespace simclock::devices {

void DiskQueue::begin_with(Instant now, const scenario::Disk& settings) {
  settings_ = settings;
  draw_stalls(now);
}

void DiskQueue::draw_stalls(Instant now) {
  const uint64_t seed = settings_.are_stalls_a_fault ? guest::world().scenario().fault_seed : 0;
  stalls_ = {settings_.stalls, now, Random(seed, as_text(bytes_of(key_of_stalls_ + to_ns(now))))};
}

Retiming DiskQueue::change(Instant now, const scenario::Disk& settings) {
  const scenario::Disk before = std::exchange(settings_, settings);
  if (before.bandwidth == settings.bandwidth && before.iops == settings.iops && before.stalls == settings.stalls) {
    return {};
  }
  stalls_.pass(now);
  const StallTimes stalls_before = stalls_;
  if (before.stalls != settings.stalls) {
    draw_stalls(now);
  }
  const std::list<Transfer> as_given = transfers_;
  reschedule_transfers(now, before, stalls_before);
  const auto add_to = [&](Retiming& retiming, auto instant_of) {
    for (auto moved = transfers_.begin(); const Transfer& given : as_given) {
      if (std::invoke(instant_of, given) > now) {
        retiming.add(std::invoke(instant_of, given), std::invoke(instant_of, *moved));
      }
      ++moved;
    }
  };
  Retiming of_bytes;
  add_to(of_bytes, &Transfer::drained);
  // Where instants coincide, a sync must not end before its flush, and one that only paces a writer matters least.
  Retiming retiming;
  reschedule_flushes(now, stalls_before, of_bytes, retiming);
  add_to(retiming, &Transfer::answered);
  add_to(retiming, &Transfer::drained);
  return retiming;
}

void DiskQueue::reschedule_transfers(Instant now, const scenario::Disk& before, const StallTimes& stalls_before) {
  const auto scaled = [](Duration rest, uint64_t old_rate, uint64_t new_rate) {
    return Duration{static_cast<int64_t>((__int128{rest.count()} * old_rate + new_rate - 1) / new_rate)};
  };
  const auto unstarted = std::ranges::find_if(transfers_, [&](const Transfer& each) { return each.starts > now; });
  if (const Instant next = unstarted == transfers_.end() ? next_start_ : unstarted->starts; next > now) {
    next_start_ = now + scaled(next - now, before.iops, settings_.iops);
  }
  drained_at_ = std::min(drained_at_, now);
  for (Transfer& transfer : transfers_) {
    if (transfer.has_turn > now) {
      schedule(transfer, now);
    } else if (transfer.drained > now) {
      const Duration rest = scaled(stalls_before.work_between(std::max(now, transfer.moves), transfer.drained),
                                   before.bandwidth.bits_per_second, settings_.bandwidth.bits_per_second);
      transfer.moves = stalls_.end_of(now, stalls_before.work_between(now, transfer.moves));
      drained_at_ = transfer.drained = stalls_.end_of(transfer.moves, rest);
    }
  }
}

void DiskQueue::reschedule_flushes(Instant now, const StallTimes& stalls_before, const Retiming& of_bytes,
                                   Retiming& of_answers) {
  for (const Flush& given : std::exchange(flushes_, {})) {
    const Instant ready = of_bytes(given.ready);
    if (given.starts <= now) {
      flushes_.push_back(given);
      if (given.ends > now) {
        flushes_.back().ends = stalls_.end_of(now, stalls_before.work_between(now, given.ends));
      }
    } else if (!share_last_flush(std::max(ready, now))) {
      add_flush(std::max(ready, now), given.length);
    }
    if (given.ends > now) {
      of_answers.add(given.ends, flushes_.back().ends);
    }
  }
}

bool DiskQueue::fails() { return dice_.strikes(settings_.errors, guest::world().scenario().fault_seed); }

void DiskQueue::lose_power() {
  next_start_ = drained_at_ = Instant::min();
  head_.reset();
  transfers_.clear();
  flushes_.clear();
}

void DiskQueue::schedule(Transfer& transfer, Instant now) {
  if (transfer.starts > now) {
    transfer.starts = std::max(now, next_start_);
    next_start_ = transfer.starts + Duration{1s} / settings_.iops;
  }
  transfer.has_turn = std::max(transfer.starts, drained_at_);
  transfer.moves = stalls_.end_of(transfer.has_turn, transfer.seek);
  drained_at_ = transfer.drained = stalls_.end_of(transfer.moves, settings_.bandwidth.time_for(transfer.bytes));
}

Instant DiskQueue::transfer(Instant now, uint64_t bytes, std::optional<Place> place) {
  stalls_.pass(now);
  while (!transfers_.empty() && transfers_.front().answered() <= now) {
    transfers_.pop_front();
  }
  const bool is_in_sequence = place && head_ && place->sector == head_->sector;
  const bool merges = is_in_sequence && place->is_written == head_->is_written && bytes <= room_to_merge_;
  room_to_merge_ = (merges ? room_to_merge_ : std::max(bytes, kLargestMerged)) - bytes;
  if ((head_ = place)) {
    head_->sector += bytes / kSectorBytes;
  }
  transfers_.push_back({.bytes = bytes,
                        .starts = merges ? now : kNever,
                        .latency = settings_.latency,
                        .seek = is_in_sequence ? 0ns : settings_.seek});
  schedule(transfers_.back(), now);
  return transfers_.back().answered();
}

Instant DiskQueue::flush(Instant now) {
  stalls_.pass(now);
  room_to_merge_ = 0;
  while (!flushes_.empty() && flushes_.front().ends < now) {
    flushes_.pop_front();
  }
  if (const Instant ready = std::max(now, drained_at_); !share_last_flush(ready)) {
    add_flush(ready, draw_flush_time());
  }
  return flushes_.back().ends;
}

bool DiskQueue::share_last_flush(Instant ready) {
  if (flushes_.empty() || ready > flushes_.back().starts) {
    return false;
  }
  flushes_.back().ready = ready;
  return true;
}

void DiskQueue::add_flush(Instant ready, Duration length) {
  const Instant starts = flushes_.empty() ? ready : std::max(ready, flushes_.back().ends);
  flushes_.push_back({ready, starts, stalls_.end_of(starts, length), length});
}

Duration DiskQueue::draw_flush_time() {
  Random of_fault = settings_.is_spread_a_fault
                        ? Random(guest::world().scenario().fault_seed, as_text(bytes_of(random_.next())))
                        : Random();
  const double change = static_cast<double>(settings_.fsync.count()) * settings_.spread *
                        (draw_exponential(settings_.is_spread_a_fault ? of_fault : random_) - 1);
  return settings_.fsync + Duration{static_cast<int64_t>(change)};
}

}  // namespace simclock::devices
