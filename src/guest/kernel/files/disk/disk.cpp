#include "guest/kernel/files/disk/disk.h"

#include <utility>

#include "guest/kernel/core/kernel.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

// How much of the disk's time one piece of work takes before the next has a turn.
constexpr Duration kTurn = 1ms;
// Linux's vm.dirty_expire_centisecs. Pages written back cost a later sync nothing, but a power loss still takes them.
constexpr Duration kWriteBackAge = 30s;
constexpr Pages kAllPages{0, ~uint64_t{0}};

// How often the cache makes way for what the processes hold.
constexpr Duration kBetweenLooksAtMemory = 10ms;

// An eighth of the memory is always left to the kernel and the programs, and the cache always has a little.
uint64_t cache_capacity(uint64_t memory, uint64_t held_by_processes) {
  return std::max(memory - std::max(held_by_processes, memory / 8), memory / 32) / Pages::kBytesEach;
}

void fail(DiskWork& work) { work = {.failed = true, .answered = work.answered}; }

}  // namespace

Disk::Disk(Kernel& kernel)
    : Timer(kernel.timers()),
      cache(cache_capacity(total_memory(kernel), 0)),
      kernel_(kernel),
      queue_(kernel.spec().disk, Random(guest::world().scenario().seed, "disk " + kernel.spec().name)) {}

void Disk::make_way_for_processes() {
  if (kernel_.now() >= next_look_at_memory_) {
    next_look_at_memory_ = has_memory_limit(kernel_) ? kernel_.now() + kBetweenLooksAtMemory : kNever;
    cache.resize(cache_capacity(total_memory(kernel_), has_memory_limit(kernel_) ? used_memory(kernel_) : 0));
  }
}

Instant Disk::advance(DiskWork& work) {
  make_way_for_processes();
  const Instant turn_ends = std::max(kernel_.now(), queue_.drained_at()) + kTurn;
  while (work.has_transfers()) {
    if (queue_.drained_at() >= turn_ends) {
      return queue_.drained_at();
    }
    submit_one(work);
  }
  if (std::exchange(work.flush, false)) {
    work.answered = std::max(work.answered, queue_.flush(kernel_.now()));
    work.failed = queue_.fails();
  }
  return work.answered;
}

void Disk::submit_one(DiskWork& work) {
  if (!work.to_write.empty()) {
    const Pages run = cache.dirty().first_in(work.to_write);
    work.to_write.first = run.empty() ? work.to_write.end : run.in_first_group().end;
    if (!write(work, run.in_first_group())) {
      fail(work);
    }
  } else if (work.backlog_pages > 0) {
    write_backlog(work);
  } else if (work.direct_bytes > 0) {
    const uint64_t bytes = std::min(work.direct_bytes, Pages::kPerGroup * Pages::kBytesEach);
    work.direct_bytes -= bytes;
    if (!transfer(work, bytes)) {
      fail(work);
    }
  } else {
    read(work);
  }
}

bool Disk::transfer(DiskWork& work, uint64_t bytes) {
  work.answered = std::max(work.answered, queue_.transfer(kernel_.now(), bytes));
  return !queue_.fails();
}

// Pages that fail stay dirty, so a later sync that succeeds has really written them.
bool Disk::write(DiskWork& work, Pages run) {
  const bool written = run.empty() || transfer(work, run.count() * Pages::kBytesEach);
  cache.mark_clean(written ? run : Pages{});
  return written;
}

// It sweeps over all files and starts again, so that pages have time to be joined by their neighbours.
void Disk::write_backlog(DiskWork& work) {
  const Pages ahead = cache.dirty().first_in({backlog_cursor_, kAllPages.end});
  const Pages run = ahead.empty() ? cache.dirty().first_in(kAllPages) : ahead;
  if (run.empty()) {
    work.backlog_pages = 0;
    return;
  }
  backlog_cursor_ = run.in_first_group().end;
  work.backlog_pages -= std::min(work.backlog_pages, run.in_first_group().count());
  // A writer that is only being held back has not asked for these pages.
  if (!write(work, run.in_first_group()) && work.flush) {
    fail(work);
  }
}

void Disk::read(DiskWork& work) {
  while (!arrivals_.empty() && arrivals_.front().at <= kernel_.now()) {
    arrivals_.pop_front();
  }
  const Pages data = with_data.first_in(work.to_read);
  const Pages absent = cache.use_until_absent(data);
  const Pages passed{work.to_read.first, data.empty() ? work.to_read.end : absent.empty() ? data.end : absent.end};
  work.to_read.first = passed.end;
  for (const Arrival& arrival : arrivals_) {
    work.answered = passed.within(arrival.pages).empty() ? work.answered : std::max(work.answered, arrival.at);
  }
  if (absent.empty()) {
    return;
  }
  if (!transfer(work, absent.count() * Pages::kBytesEach)) {
    return fail(work);
  }
  arrivals_.push_back({absent, work.answered});
  cache.add(absent);
}

void Disk::do_in_background(DiskWork work) {
  advance(work);
  if (work.has_transfers()) {
    background_.push_back(work);
    start_background();
  }
}

uint64_t Disk::add_dirty(Pages pages) {
  if (cache.dirty().count() == 0) {
    dirty_since_ = kernel_.now();
  }
  const uint64_t dirtied = cache.add_dirty(pages);
  const uint64_t dirty = cache.dirty().count();
  if (dirty > background_limit()) {
    start_background();
  } else if (deadline() == kNever) {
    set(dirty_since_ + kWriteBackAge);
  }
  return std::min(dirtied, dirty - std::min(dirty, dirty_limit()));
}

void Disk::start_background() {
  if (!std::exchange(background_runs_, true)) {
    set(std::max(kernel_.now(), queue_.drained_at()));
  }
}

void Disk::on_expiry() {
  const uint64_t dirty = cache.dirty().count();
  if (background_.empty() && dirty > 0 && kernel_.now() >= dirty_since_ + kWriteBackAge) {
    dirty_since_ = kernel_.now();
    background_.push_back({.backlog_pages = dirty});
  } else if (background_.empty() && dirty > background_limit()) {
    background_.push_back({.backlog_pages = dirty - background_limit()});
  }
  background_runs_ = !background_.empty();
  if (!background_runs_) {
    set(dirty > 0 ? dirty_since_ + kWriteBackAge : kNever);
    return;
  }
  advance(background_.front());
  if (!background_.front().has_transfers()) {
    background_.pop_front();
  }
  set(std::max(kernel_.now(), queue_.drained_at()));
}

void Disk::lose_power() {
  cancel();
  cache.drop(kAllPages);
  queue_.lose_power();
  arrivals_.clear();
  background_.clear();
  background_runs_ = false;
  ++power_losses_;
}

}  // namespace simclock::kernel
