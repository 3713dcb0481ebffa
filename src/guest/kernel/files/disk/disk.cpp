#include "guest/kernel/files/disk/disk.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "guest/devices/ext4_shape.h"
#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/machine/machine.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

// How much of the disk's time one piece of work takes before the next has a turn.
constexpr Duration kTurn = 1ms;
// Linux's vm.dirty_expire_centisecs. Pages written back cost a later sync nothing, but a power loss still takes them.
constexpr Duration kWriteBackAge = 30s;
// Linux's usual nr_requests.
constexpr uint64_t kQueuedRequests = 128;
// Another disk may keep the cache over its limits. As on Linux, this one may still have so many dirty pages, or else a
// page of a mapping would be clean again before the store that it was made dirty for.
constexpr uint64_t kFewDirtyPages = 8;
// Besides those that are on their way. One instruction may need several at once.
constexpr size_t kPagesKeptForFaults = 16;
constexpr Pages kAllPages{0, ~uint64_t{0}};

void fail(DiskWork& work) {
  work = {.failed = true, .answered = work.answered, .retimings_seen = work.retimings_seen, .disk = work.disk};
}

// A sweep goes over all files and starts again, so that pages have time to be joined by their neighbours.
Pages next_in_sweep(const PageSet& pages, Pages disk, uint64_t& cursor) {
  const Pages ahead = pages.first_in(disk.within({cursor, disk.end}));
  const Pages run = ahead.empty() ? pages.first_in(disk) : ahead;
  if (run.empty()) {
    return {};
  }
  cursor = run.in_first_group().end;
  return run.in_first_group();
}

void take_runs_to_write(DiskWork& work, const PageSet& from, Pages pages) {
  from.for_each_in(pages, [&](Pages run) { work.runs_to_write.push_back(run); });
  std::ranges::reverse(work.runs_to_write);
}

}  // namespace

void Disk::InFlight::add(Instant now, Pages pages, Instant answered) {
  while (!requests_.empty() && requests_.front().second <= now) {
    requests_.pop_front();
  }
  requests_.emplace_back(pages, answered);
}

void Disk::InFlight::forget_answered(Instant now) {
  requests_.remove_if([&](const auto& request) { return request.second <= now; });
}

void Disk::InFlight::follow(const devices::Retiming& retiming) {
  for (auto& [pages, answered] : requests_) {
    retiming.apply_to(answered);
  }
}

Instant Disk::InFlight::last_answer_for(Pages pages) const {
  Instant last = Instant::min();
  for (const auto& [requested, answered] : requests_) {
    last = pages.within(requested).empty() ? last : std::max(last, answered);
  }
  return last;
}

Disk::Disk(Kernel& kernel, uint8_t number, FileMemory& shared_memory, devices::DiskFaultWatch& faults)
    : Timer(kernel.timers(), time_of_disk(number)),
      memory(shared_memory),
      cache(shared_memory.add_disk(*this)),
      kernel_(kernel),
      number_(number),
      faults_(faults),
      queue_(kernel.spec().disk_numbered(number), Random(guest::world().scenario().seed, "disk " + label()),
             guest::FaultDice("disk " + label())) {}

// An event that changes the size stands for a neighbour's files or for a resize. Neither takes inodes away.
uint64_t Disk::inodes() const {
  return std::max(devices::inodes_of_ext4(kernel_.spec().disk_numbered(number_).size),
                  devices::inodes_of_ext4(queue_.settings().size));
}

std::string Disk::label() const {
  return kernel_.spec().name + (number_ == 0 ? "" : " " + kernel_.spec().disks[number_ - 1].name);
}

void Disk::on_loss(Pages pages) {
  if (failed.count() > 0 && !failed.first_in(pages).empty()) [[unlikely]] {
    on_loss_of_failed(pages);
  }
  if (!memory.mapped.first_in(pages).empty()) {
    kernel_.machine().watch_loads_again(machine::Range{pages.first, pages.end});
  }
}

void Disk::on_clean(Pages pages) {
  if (!open_to_stores.first_in(pages).empty()) {
    open_to_stores.remove(pages);
    kernel_.machine().watch_stores_again();
  }
}

uint64_t Disk::take_page_numbers(uint64_t count) {
  const Pages own = Pages::of_disk(number_);
  ensure(count <= own.count() - numbered_pages_, "a disk has page numbers left for a new file");
  return own.first + std::exchange(numbered_pages_, numbered_pages_ + count);
}

Instant Disk::end_of_turn() const {
  return std::max(kernel_.now(), queue_.drained_at()) + kTurn + queue_.time_to_stay();
}

Instant Disk::hold_current_thread(Instant until) const {
  if (until > kernel_.now() && !kernel_.scheduler().idle()) {
    kernel_.scheduler().current().call.holding_disk = time_of_disk(number_);
  }
  return until;
}

void Disk::change(const scenario::Disk& settings) {
  devices::Retiming retiming = queue_.change(kernel_.now(), settings);
  if (!retiming.moves_any()) {
    return;
  }
  faults_.meet(number_, devices::DiskFaultWatch::kTransfer);
  reads_.follow(retiming);
  writes_.follow(retiming);
  shared_locks_.follow(retiming);
  sole_locks_.follow(retiming);
  journal_writes_.follow(retiming);
  statistics.follow(kernel_.now(), retiming);
  kernel_.retime(
      [&](Instant deadline, TimeBase base) { return base == time_of_disk(number_) ? retiming(deadline) : deadline; });
  retimings_.push_back(std::move(retiming));
}

void Disk::catch_up(DiskWork& work) const {
  for (size_t next = std::exchange(work.retimings_seen, retimings_.size()); next < retimings_.size(); ++next) {
    retimings_[next].apply_to(work.answered, work.flushed);
  }
}

Instant Disk::advance(DiskWork& work) {
  ensure(work.to_read.empty() || work.to_read.disk() == number_, "a disk reads only its own pages");
  work.disk = number_;
  catch_up(work);
  memory.make_way_for_processes();
  if (work.reader == 0 && !kernel_.scheduler().idle()) {
    work.reader = kernel_.scheduler().current().tid();
  }
  if (!work.to_write.empty()) {
    take_runs_to_write(work, cache.dirty(), std::exchange(work.to_write, {}));
  }
  work.is_behind_others |= queue_.drained_at() > kernel_.now() + std::max(settings().latency, kTurn / 2);
  const Instant turn_ends = end_of_turn();
  while (work.has_transfers()) {
    if (queue_.drained_at() >= turn_ends) {
      return queue_.drained_at();
    }
    submit_one(work);
  }
  if (work.is_doomed) {
    fail(work);
  }
  if (work.flush && work.commits && work.is_behind_others && work.answered > kernel_.now()) {
    return work.answered;
  }
  if (std::exchange(work.flush, false)) {
    // The journal lies apart from the files. Where that costs nothing, the flush's time stands for its write too.
    if (work.has_journal_entries && settings().seek > 0ns) {
      spend_time(work, devices::DiskStatistics::kWrite, take_place_in_journal(), Pages::kBytesEach);
    }
    faults_.meet(number_, devices::DiskFaultWatch::kFlush);
    work.flushed = queue_.flush(kernel_.now());
    statistics.add(devices::DiskStatistics::kFlush, kernel_.now(), work.flushed, 0);
    if (work.commits) {
      journal_writes_.add(kernel_.now(), queue_.drained_at(), settings().latency, work.flushed);
    }
    work.failed = queue_.fails();
  }
  const Instant done = std::max(work.answered, work.flushed);
  // Only at the end, as in ext4, since another's write of the same page may fail during the flush.
  if (done <= kernel_.now() && (work.asks.whole_disk || !work.asks.file.empty())) {
    work.failed |= failures_to_tell.tell(std::exchange(work.asks, {}));
  }
  return done;
}

uint64_t Disk::take_place_in_journal() {
  constexpr uint64_t kFirstPage = (uint64_t{1} << 29) + 1;  // It only has to follow no file's request.
  return sector_of(kFirstPage + journal_entries_++);
}

void Disk::write_journal_unasked() {
  const Instant answered = queue_.transfer(kernel_.now(), Pages::kBytesEach, {{take_place_in_journal(), true}});
  journal_writes_.add(kernel_.now(), queue_.drained_at(), settings().latency, answered);
}

bool Disk::holds_caller_for_journal(Instant changed_at) const {
  const Instant written = journal_writes_.written_at(kernel_.now(), changed_at);
  if (written <= kernel_.now()) {
    return false;
  }
  faults_.meet(number_, devices::DiskFaultWatch::kTransfer);
  hold_caller(written);
  return true;
}

void Disk::submit_one(DiskWork& work) {
  if (!work.runs_to_write.empty()) {
    Pages& rest = work.runs_to_write.back();
    const Pages dirty = cache.dirty().first_in(rest);
    const Pages run = dirty.empty() ? dirty : dirty.in_first_group();
    rest.first = run.end;
    if (rest.empty()) {
      work.runs_to_write.pop_back();
    }
    if (!write(work, run)) {
      fail(work);
    }
  } else if (work.backlog_pages > 0) {
    write_backlog(work);
  } else if (work.awaits_room) {
    work.awaits_room = !has_room_for_started();
    if (work.awaits_room) {
      write_next_started();
      work.answered = std::max(work.answered, queue_.drained_at());
    }
  } else if (work.direct_bytes > 0) {
    const uint64_t bytes = std::min(work.direct_bytes, Pages::kPerGroup * Pages::kBytesEach);
    work.direct_bytes -= bytes;
    const uint64_t sector = std::exchange(work.direct_sector, work.direct_sector + bytes / kSectorBytes);
    if (!work.direct_bytes_are_read) {
      spend_time(work, devices::DiskStatistics::kWrite, sector, bytes);
    } else if (!transfer(work, devices::DiskStatistics::kRead, sector, bytes)) {
      fail(work);
    }
  } else {
    read(work);
  }
}

bool Disk::will_fail_direct_write(uint64_t bytes) {
  bool fails = false;
  for (uint64_t done = 0; done < bytes && !fails; done += Pages::kPerGroup * Pages::kBytesEach) {
    fails = queue_.fails();
  }
  if (fails) {
    faults_.meet(number_, devices::DiskFaultWatch::kTransfer);  // It is never submitted.
  }
  return fails;
}

Instant Disk::spend_time(DiskWork& work, devices::DiskStatistics::Kind kind, uint64_t sector, uint64_t bytes) {
  faults_.meet(number_, devices::DiskFaultWatch::kTransfer);
  const Instant answered = queue_.transfer(kernel_.now(), bytes, {{sector, kind == devices::DiskStatistics::kWrite}});
  statistics.add(kind, kernel_.now(), answered, bytes);
  work.answered = std::max(work.answered, answered);
  return answered;
}

std::optional<Instant> Disk::transfer(DiskWork& work, devices::DiskStatistics::Kind kind, uint64_t sector,
                                      uint64_t bytes) {
  const Instant answered = spend_time(work, kind, sector, bytes);
  return queue_.fails() ? std::nullopt : std::optional(answered);
}

// Pages that fail stay dirty, so a later sync that succeeds has really written them. Or they become clean, as on Linux.
bool Disk::write(DiskWork& work, Pages run) {
  if (run.empty()) {
    return true;
  }
  started_.remove(run);
  const std::optional<Instant> answered =
      transfer(work, devices::DiskStatistics::kWrite, sector_of(run.first), run.count() * Pages::kBytesEach);
  if (answered) {
    writes_.add(kernel_.now(), run, *answered);
  } else if (settings().failed_sync == scenario::Disk::FailedSync::kClean) {
    failed.add(run);
    failures_to_tell.add(run);
  } else {
    cache.mark_refused(run);
    return false;
  }
  cache.mark_clean(run);
  return true;
}

bool Disk::has_backlog_over(uint64_t limit) const {
  return cache.backlog() > limit && cache.backlog_on(number_) > kFewDirtyPages;
}

Pages Disk::next_of_backlog() {
  while (cache.backlog_on(number_) > 0) {
    const Pages run = next_in_sweep(cache.dirty(), Pages::of_disk(number_), backlog_cursor_);
    const Pages refused = cache.refused().first_in({run.first, Pages::of_disk(number_).end});
    if (refused.first > run.first) {
      backlog_cursor_ = std::min(run.end, refused.first);
      return {run.first, backlog_cursor_};
    }
    backlog_cursor_ = refused.end;
  }
  return {};
}

// Nobody has asked for these pages, so a failure is not told.
void Disk::write_backlog(DiskWork& work) {
  const Pages run =
      work.retries_refused ? next_in_sweep(cache.dirty(), Pages::of_disk(number_), backlog_cursor_) : next_of_backlog();
  work.backlog_pages -= run.empty() ? work.backlog_pages : std::min(work.backlog_pages, run.count());
  write(work, run);
}

void Disk::write_started() {
  const Instant turn_ends = end_of_turn();
  while (started_.count() > 0 && queue_.drained_at() < turn_ends) {
    write_next_started();
  }
}

void Disk::write_next_started() {
  const Pages next = next_in_sweep(started_, Pages::of_disk(number_), started_cursor_);
  const Pages run = cache.dirty().first_in(next);
  started_.remove({next.first, run.end});
  DiskWork unawaited;
  write(unawaited, run);
}

bool Disk::has_room_for_started() const {
  Pages rest = kAllPages;
  for (uint64_t requests = 0; requests <= kQueuedRequests; ++requests) {
    const Pages run = started_.first_in(rest);
    if (run.empty()) {
      return true;
    }
    rest.first = run.in_first_group().end;
  }
  return false;
}

void Disk::read(DiskWork& work) {
  const Pages data = with_data.first_in(work.to_read);
  const Pages absent = cache.first_absent(data);
  const Pages passed{work.to_read.first, data.empty() ? work.to_read.end : absent.empty() ? data.end : absent.end};
  work.to_read.first = passed.end;
  work.answered = std::max(work.answered, reads_.last_answer_for(passed));
  if (!absent.empty()) {
    if (Thread* reader = kernel_.processes().find_thread(work.reader)) {
      count_io(*reader, kBytesFromDisk, absent.count() * Pages::kBytesEach);
    }
    const std::optional<Instant> answered =
        transfer(work, devices::DiskStatistics::kRead, sector_of(absent.first), absent.count() * Pages::kBytesEach);
    if (!answered) {
      fail(work);
      work.failed_page = absent.first;
      return;
    }
    reads_.add(kernel_.now(), absent, *answered);
    cache.add(absent);
  }
  cache.use(passed.within({work.first_used, kAllPages.end}));
}

void Disk::start_writing(Pages pages) {
  cache.dirty().for_each_in(pages, [&](Pages run) { started_.add(run); });
  if (queue_.drained_at() <= kernel_.now() + kTurn) {
    write_started();
  }
  if (started_.count() > 0) {
    start_background();
  }
}

void Disk::start_reading(Pages pages) {
  DiskWork work{.to_read = pages};
  advance(work);
  if (work.has_transfers()) {
    background_.push_back(std::move(work));
    start_background();
  }
}

bool Disk::lacks(Pages pages) const {
  for (Pages data = with_data.first_in(pages); !data.empty(); data = with_data.first_in({data.end, pages.end})) {
    if (!cache.first_absent(data).empty()) {
      return true;
    }
  }
  return false;
}

bool Disk::has_in_memory(Pages pages) const {
  return cache.first_absent(pages).empty() && reads_.last_answer_for(pages) <= kernel_.now();
}

bool Disk::is_at_hand(Pages pages) const { return reads_.last_answer_for(pages) == Instant::min() && !lacks(pages); }

Instant Disk::submit_now(DiskWork work) { return submit_all(work); }

Instant Disk::submit_all(DiskWork& work) {
  while (work.has_transfers()) {
    advance(work);
  }
  return hold_current_thread(work.answered);
}

Disk::Read Disk::read_now(Pages pages) {
  reads_.forget_answered(kernel_.now());
  DiskWork work{.to_read = pages};
  const Instant answered = submit_all(work);
  return {answered, {pages.first, work.failed ? work.failed_page : pages.end}};
}

void Disk::keep_for_fault(uint64_t page) {
  std::erase(faulted_, page);
  const auto has_arrived = [&](uint64_t each) { return reads_.last_answer_for({each, each + 1}) <= kernel_.now(); };
  while (faulted_.size() >= kPagesKeptForFaults && has_arrived(faulted_.front()) &&
         has_arrived(faulted_[kPagesKeptForFaults - 1])) {
    cache.stop_sparing(faulted_.front());
    faulted_.erase(faulted_.begin());
  }
  faulted_.push_back(page);
  cache.spare(page);
}

DiskWork Disk::started_writes(Pages pages) const {
  DiskWork work{.answered = writes_.last_answer_for(pages), .disk = number_};
  take_runs_to_write(work, cache.refused(), pages);
  take_runs_to_write(work, started_, pages);
  return work;
}

void Disk::hold_caller(Instant until) const {
  if (until <= kernel_.now() || kernel_.scheduler().idle()) {
    return;
  }
  if (Thread& caller = kernel_.scheduler().current(); caller.step == Step::kCall || caller.step == Step::kExit) {
    caller.call.held_until = std::max(caller.call.held_until, hold_current_thread(until));
  }
}

bool Disk::is_moving(Pages pages) const {
  return std::max(writes_.last_answer_for(pages), reads_.last_answer_for(pages)) > kernel_.now() ||
         !started_.first_in(pages).empty();
}

void Disk::lock_until(Pages file, Lock lock, Instant until) {
  if (until > kernel_.now()) {
    (lock == Lock::kSole ? sole_locks_ : shared_locks_).add(kernel_.now(), file, until);
  }
}

bool Disk::is_solely_locked(Pages file) const { return sole_locks_.last_answer_for(file) > kernel_.now(); }

void Disk::hold_caller_for_lock(Pages file, Lock wanted) const {
  hold_caller(sole_locks_.last_answer_for(file));
  if (wanted == Lock::kSole) {
    hold_caller(shared_locks_.last_answer_for(file));
  }
}

Instant Disk::hold_caller_for(Pages pages) {
  DiskWork work{.answered = std::max(writes_.last_answer_for(pages), reads_.last_answer_for(pages)), .disk = number_};
  take_runs_to_write(work, started_, pages);
  const Instant answered = submit_now(std::move(work));
  hold_caller(answered);
  return answered;
}

DiskWork Disk::sync_of_all() const {
  return {.to_write = Pages::of_disk(number_), .flush = true, .commits = true, .disk = number_};
}

uint64_t Disk::add_dirty(Pages pages) {
  if (cache.dirty_on(number_) == 0) {
    dirty_since_ = kernel_.now();
  }
  const uint64_t dirtied = cache.add_dirty(pages);
  count_io(kernel_, kBytesToDisk, dirtied * Pages::kBytesEach);
  if (has_backlog_over(background_limit())) {
    start_background();
  } else if (deadline() == kNever) {
    set(dirty_since_ + kWriteBackAge);
  }
  return has_backlog_over(dirty_limit()) ? std::min(dirtied, cache.backlog() - dirty_limit()) : 0;
}

void Disk::start_background() {
  if (!std::exchange(background_runs_, true)) {
    set(std::max(kernel_.now(), queue_.drained_at()));
  }
}

void Disk::on_expiry() {
  if (background_.empty() && started_.count() > 0) {
    write_started();
    return set(std::max(kernel_.now(), queue_.drained_at()));
  }
  const uint64_t dirty = cache.dirty_on(number_);
  if (background_.empty() && dirty > 0 && kernel_.now() >= dirty_since_ + kWriteBackAge) {
    dirty_since_ = kernel_.now();
    background_.push_back({.backlog_pages = dirty, .retries_refused = true});
  } else if (background_.empty() && has_backlog_over(background_limit())) {
    background_.push_back({.backlog_pages = std::min(cache.backlog_on(number_), cache.backlog() - background_limit())});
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
  failed = {};
  failures_to_tell = {};
  cache.drop(Pages::of_disk(number_));
  queue_.lose_power();
  reads_ = writes_ = shared_locks_ = sole_locks_ = {};
  journal_writes_ = {};
  statistics.lose_power(kernel_.now());
  memory.major_faults = 0;
  started_ = {};
  for (const uint64_t page : std::exchange(faulted_, {})) {
    cache.stop_sparing(page);
  }
  background_.clear();
  background_runs_ = false;
  ++power_losses_;
}

}  // namespace simclock::kernel
