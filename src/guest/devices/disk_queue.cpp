#include "guest/devices/disk_queue.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/exponential.h"
#include "guest/world.h"

namespace simclock::devices {

Retiming DiskQueue::change(Instant now, const scenario::Disk& settings) {
  const scenario::Disk before = std::exchange(settings_, settings);
  if (before.bandwidth == settings.bandwidth && before.iops == settings.iops) {
    return {};
  }
  const std::list<Transfer> as_given = transfers_;
  reschedule_transfers(now, before);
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
  reschedule_flushes(now, of_bytes, retiming);
  add_to(retiming, &Transfer::answered);
  add_to(retiming, &Transfer::drained);
  return retiming;
}

void DiskQueue::reschedule_transfers(Instant now, const scenario::Disk& before) {
  const auto scaled = [&](Instant end, uint64_t old_rate, uint64_t new_rate) {
    return now + Duration{static_cast<int64_t>((__int128{(end - now).count()} * old_rate + new_rate - 1) / new_rate)};
  };
  const auto unstarted = std::ranges::find_if(transfers_, [&](const Transfer& each) { return each.starts > now; });
  if (const Instant next = unstarted == transfers_.end() ? next_start_ : unstarted->starts; next > now) {
    next_start_ = scaled(next, before.iops, settings_.iops);
  }
  drained_at_ = std::min(drained_at_, now);
  for (Transfer& transfer : transfers_) {
    if (transfer.moves > now) {
      schedule(transfer, now);
    } else if (transfer.drained > now) {
      drained_at_ = transfer.drained =
          scaled(transfer.drained, before.bandwidth.bits_per_second, settings_.bandwidth.bits_per_second);
    }
  }
}

void DiskQueue::reschedule_flushes(Instant now, const Retiming& of_bytes, Retiming& of_answers) {
  for (const Flush& given : std::exchange(flushes_, {})) {
    const Instant ready = of_bytes(given.ready);
    if (given.starts <= now) {
      flushes_.push_back(given);
    } else if (!share_last_flush(std::max(ready, now))) {
      add_flush(std::max(ready, now), given.ends - given.starts);
    }
    if (given.ends > now) {
      of_answers.add(given.ends, flushes_.back().ends);
    }
  }
}

bool DiskQueue::fails() { return dice_.strikes(settings_.errors, guest::world().scenario().fault_seed); }

void DiskQueue::lose_power() {
  next_start_ = drained_at_ = Instant::min();
  transfers_.clear();
  flushes_.clear();
}

void DiskQueue::schedule(Transfer& transfer, Instant now) {
  if (transfer.starts > now) {
    transfer.starts = std::max(now, next_start_);
    next_start_ = transfer.starts + Duration{1s} / settings_.iops;
  }
  transfer.moves = std::max(transfer.starts, drained_at_);
  drained_at_ = transfer.drained = transfer.moves + settings_.bandwidth.time_for(transfer.bytes);
}

Instant DiskQueue::transfer(Instant now, uint64_t bytes) {
  while (!transfers_.empty() && transfers_.front().answered() <= now) {
    transfers_.pop_front();
  }
  transfers_.push_back({.bytes = bytes, .starts = kNever, .latency = settings_.latency});
  schedule(transfers_.back(), now);
  return transfers_.back().answered();
}

Instant DiskQueue::flush(Instant now) {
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
  flushes_.push_back({ready, starts, starts + length});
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
