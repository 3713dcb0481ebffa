#include "engine/sync/exchange.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "base/error.h"
#include "engine/plan/cost_model.h"
#include "engine/sync/tree_shape.h"

namespace simclock::engine {

namespace {

// About a microsecond.
constexpr uint32_t kSpinsLeftToTheLastCore = 30;
constexpr Duration kBetweenLeavesOfLoneGivers = 8ms;

bool is_local(const Plan& plan, const WorkerSummary& worker, uint32_t host) {
  return plan.shares_memory || worker.host == host;
}

}  // namespace

size_t Exchange::memory_size(size_t workers, size_t local_count) {
  return sizeof(Header) + workers * sizeof(ClockBoard) + sizeof(CoreScheduler::Cores) +
         local_count * (sizeof(Desk) + sizeof(CoreScheduler::Place) + sizeof(CallRing)) +
         local_count * local_count * (sizeof(Ring::Positions) + Ring::kBytes);
}

Exchange::Descriptors Exchange::create(const Plan& plan, uint32_t host, std::span<const int> cpus) {
  Descriptors descriptors{FileDescriptor(memfd_create("simclock-exchange", MFD_CLOEXEC)),
                          FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))};
  const size_t local_count =
      std::ranges::count_if(plan.workers, [&](const auto& worker) { return is_local(plan, worker, host); }) + 1;
  if (!descriptors.memory || !descriptors.relay_bell ||
      ftruncate(descriptors.memory.get(), memory_size(plan.workers.size(), local_count)) != 0) {
    throw_errno("cannot make the workers' shared memory");
  }
  const Exchange view(plan, host, descriptors);
  std::uninitialized_default_construct_n(view.header_, 1);
  std::uninitialized_default_construct_n(view.boards_, plan.workers.size());
  std::uninitialized_default_construct_n(view.desks_, local_count);
  std::construct_at(view.cores_, cpus, cost::is_tight(plan.lookahead_between_workers));
  std::uninitialized_default_construct_n(view.places_, local_count);
  return descriptors;
}

Exchange::Descriptors Exchange::open(const MemoryAddress& address) {
  const std::string path = fmt::format("/proc/{}/fd/{}", address.process, address.descriptor);
  Descriptors descriptors{FileDescriptor::open(path, O_RDWR), FileDescriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK))};
  if (struct stat status{}; fstat(descriptors.memory.get(), &status) != 0 || status.st_ino != address.inode) {
    throw std::runtime_error("the workers' shared memory is gone");
  }
  return descriptors;
}

Exchange::Exchange(const Plan& plan, uint32_t host, const Descriptors& descriptors)
    : watched_workers_(workers_watched_by(plan, host)),
      relay_bell_(descriptors.relay_bell.get()),
      hears_all_directly_(plan.shares_memory || !TreeShape(plan, host).is_needed()) {
  for (WorkerId worker = 0; worker < plan.workers.size(); ++worker) {
    if (is_local(plan, plan.workers[worker], host)) {
      local_workers_.push_back(worker);
      has_guests_.push_back(!plan.workers[worker].guests.empty());
      relay_has_core_ = local_workers_.size() < plan.workers[worker].host_cores;
    }
  }
  local_index_by_worker_.assign(plan.workers.size(), relay());
  for (LocalIndex local_index = 0; local_index < relay(); ++local_index) {
    local_index_by_worker_[local_workers_[local_index]] = local_index;
    senders_.push_back(local_index);
  }
  senders_.push_back(relay());
  const size_t size = memory_size(worker_count(), relay() + 1);
  void* memory = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, descriptors.memory.get(), 0);
  if (memory == MAP_FAILED || madvise(memory, size, MADV_DONTFORK) != 0) {
    throw_errno("cannot map the workers' shared memory");
  }
  header_ = static_cast<Header*>(memory);
  boards_ = reinterpret_cast<ClockBoard*>(header_ + 1);
  desks_ = reinterpret_cast<Desk*>(boards_ + worker_count());
  const size_t local_count = relay() + 1;
  cores_ = reinterpret_cast<CoreScheduler::Cores*>(desks_ + local_count);
  places_ = reinterpret_cast<CoreScheduler::Place*>(cores_ + 1);
  call_rings_ = reinterpret_cast<CallRing*>(places_ + local_count);
  ring_positions_ = reinterpret_cast<Ring::Positions*>(call_rings_ + local_count);
  ring_bytes_ = reinterpret_cast<uint8_t*>(ring_positions_ + local_count * local_count);
}

Exchange::~Exchange() { munmap(header_, memory_size(worker_count(), relay() + 1)); }

void Exchange::listen_as(WorkerId worker, const Lookaheads& lookaheads) {
  std::erase_if(senders_, [&](LocalIndex from) {
    return from != relay() && !lookaheads.carries_packets(local_workers_[from], worker);
  });
}

void Exchange::publish_clock(WorkerId worker, Instant clock) {
  boards_[worker].clock.store(clock);
  wake_after_showing(worker);
}

void Exchange::publish_quiet(WorkerId worker, Instant until, Stamp seen) {
  boards_[worker].quiet_until.store(until, std::memory_order_release);
  boards_[worker].stamp_seen.store(seen);
  wake_after_showing(worker);
}

// Receivers are not woken as each packet is sent, since that must follow a fence.
void Exchange::wake_after_showing(WorkerId worker) {
  const bool may_have_stirred =
      std::exchange(packets_announced_, packets_stamped_) != packets_stamped_ && header_->resting_sleepers.load() != 0;
  if (!may_have_stirred && boards_[worker].sleepers.load() == 0) {
    return;
  }
  for (LocalIndex local = 0; local < relay(); ++local) {
    if ((desks_[local].asleep_on.load() == worker && has_waited_enough(local)) ||
        (may_have_stirred && is_stirred_in_sleep(local))) {
      // The last helper looks at the flag after it has withdrawn, so one of the two sees the other.
      ask_for_help(local);
      if (header_->helpers.load() == 0) {
        help_to_wake();
      }
      return;
    }
  }
}

void Exchange::ask_for_help(LocalIndex sleeper) {
  header_->wanted_seat.store(places_[sleeper].last_seat.load(), std::memory_order_relaxed);
  header_->wants_help.store(true);
}

// The sleeper's last core may still hold its cache, so the other givers let that one be first.
void Exchange::give_way(LocalIndex giver) {
  if (!header_->wants_help.load()) {
    spins_while_wanted_ = 0;
  } else if ((header_->wanted_seat.load() == places_[giver].seat.load() ||
              ++spins_while_wanted_ > kSpinsLeftToTheLastCore) &&
             header_->wants_help.exchange(false)) {
    spins_while_wanted_ = 0;
    wake_one(giver);
  }
}

// Each leave is later paid for by waking a halted core. So these come about as seldom, and the cores that are awake
// settle at a number that is seldom too few. Beside strangers none comes: they would move to that core.
bool Exchange::take_leave(WallTime now) {
  const int64_t givers = header_->givers.load();
  WallTime last = header_->last_leave.load();
  return now - last > kBetweenLeavesOfLoneGivers / (givers * givers) && !core_scheduler().has_met_strangers(now) &&
         relay() > header_->resting_sleepers.load() + kFewestAwake &&
         header_->last_leave.compare_exchange_strong(last, now);
}

bool Exchange::has_waited_enough(LocalIndex local) const {
  const Desk& desk = desks_[local];
  const WorkerId awaited = desk.asleep_on.load();
  return awaited != kNoWorker && has_shown({awaited, desk.wake_at.load(), desk.wakes_at_quiet.load()});
}

bool Exchange::is_stirred_in_sleep(LocalIndex local) const {
  return desks_[local].wakes_for_packets.load() && desks_[local].asleep_on.load() != kNoWorker && is_stirred(local);
}

// All may be waiting for the caller, so it makes one system call, and leaves the rest to helpers and to that sleeper.
void Exchange::wake_one(std::optional<LocalIndex> giver) {
  const auto next_due = [&](LocalIndex local) {
    while (local < relay() && !has_waited_enough(local) && !is_stirred_in_sleep(local)) {
      ++local;
    }
    return local;
  };
  for (LocalIndex next = next_due(0); next < relay();) {
    const LocalIndex local = std::exchange(next, next_due(next + 1));
    if (next < relay()) {
      ask_for_help(next);
    }
    if (desks_[local].asleep_on.exchange(kNoWorker) == kNoWorker) {
      continue;
    }
    ++desks_[local].calls;
    if (giver) {
      if (core_scheduler().give_seat(*giver, local)) {
        return;
      }
      continue;
    }
    core_scheduler().wake(local);
    // One that must queue for a core could not pass the word on in time.
    if (core_scheduler().is_seated(local)) {
      return;
    }
  }
}

// A packet in flight voids its receiver's promise. As in QuietHorizon::look, the stamps are read after all the boards.
Instant Exchange::apparent_clock(WorkerId worker) const {
  if (const Instant clock = boards_[worker].clock.load(); boards_[worker].quiet_until.load() <= clock) {
    return clock;
  }
  struct Shown {
    Instant clock;
    Stamp seen;
    Instant quiet_until;
  };
  std::vector<Shown> shown(worker_count());
  for (WorkerId each = 0; each < worker_count(); ++each) {
    shown[each] = {boards_[each].clock.load(), boards_[each].stamp_seen.load(), boards_[each].quiet_until.load()};
  }
  Instant apparent = kNever;
  for (WorkerId each = 0; each < worker_count(); ++each) {
    const auto [clock, seen, quiet_until] = shown[each];
    const bool is_quiet = quiet_until > clock && desks_[local_index_of(each)].stamp.load() == seen;
    apparent = std::min(apparent, (is_quiet ? quiet_until : clock) + (each == worker ? 0ns : 1ns));
  }
  return std::max(apparent, shown[worker].clock);
}

void Exchange::publish_news(WorkerId worker, const News& news) {
  ClockBoard& board = boards_[worker];
  const News before = board.news();
  if (news.settled < before.settled || news.failed < before.failed) {
    board.settled.store(std::min(news.settled, before.settled));
    board.failed.store(std::min(news.failed, before.failed));
    ++header_->news_version;
  }
}

void Exchange::raise_idle_until(Instant until) {
  Instant before = idle_until();
  while (before < until && !header_->idle_until.compare_exchange_weak(before, until)) {
  }
  if (before < until) {
    for (LocalIndex local_index = 0; local_index <= relay(); ++local_index) {
      call(local_index);
    }
  }
}

// The outlooks need not be of one moment, and no packets are counted. If every packet that they admit to was due before
// the least of their clocks, each had been handled by the time of its receiver's outlook. So whatever has happened
// since, or ever will, stems from the events that they list.
void Exchange::skip_idle_time(Instant worthwhile) {
  Outlook all{kNever, kNotStarted, kNever};
  for (const WorkerId worker : watched_workers_) {
    all.include(boards_[worker].outlook());
    if (all.next_event <= worthwhile || all.sent_until > all.clock) {
      return;
    }
  }
  raise_idle_until(all.next_event);
}

void Exchange::call(LocalIndex local_index) {
  Desk& desk = desks_[local_index];
  ++desk.calls;
  if (local_index != relay()) {
    core_scheduler().wake(local_index);
  } else if (desk.asleep.load() && desk.asleep.exchange(false)) {
    eventfd_write(relay_bell_, 1);
  }
}

void Exchange::call_urgently(LocalIndex local_index) {
  call(local_index);
  if (local_index != relay()) {
    core_scheduler().rouse(local_index);
  }
}

void Exchange::sleep(LocalIndex local, uint32_t seen, const Awaited& awaited, bool rests) {
  const WorkerId worker = awaited.worker;
  Desk& desk = desks_[local];
  desk.wake_at.store(awaited.clock);
  desk.wakes_at_quiet.store(awaited.or_quiet);
  desk.wakes_for_packets.store(rests);
  desk.asleep_on.store(worker);
  ++boards_[worker].sleepers;
  if (rests) {
    ++header_->resting_sleepers;
  }
  core_scheduler().sleep(
      local, boards_[local_workers_[local]].clock.load(),
      [&] { return has_shown(awaited) || desk.calls.load() != seen || (rests && is_stirred(local)); },
      [&] { desk.beat(); });
  if (rests) {
    --header_->resting_sleepers;
  }
  --boards_[worker].sleepers;
  desk.asleep_on.store(kNoWorker);
  while (header_->helpers.load() == 0 && help_to_wake()) {
  }
}

void Exchange::back_off(uint32_t attempt) {
  if (attempt < 100) {
    sched_yield();
  } else {
    usleep(100);
  }
}

}  // namespace simclock::engine
