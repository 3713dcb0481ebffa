// HostProcesses' part that decides which process holds each space.

#include "guest/machine/processes/host_processes.h"

#include <algorithm>
#include <utility>

#include "base/buffer.h"
#include "base/buffer_page.h"
#include "base/error.h"
#include "guest/machine/address_space.h"
#include "guest/machine/arena.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/memory/own_pages.h"
#include "guest/machine/memory/snapshot.h"
#include "guest/machine/processes/rejoining.h"
#include "guest/machine/processes/spawning.h"
#include "guest/machine/translation/space_code.h"

namespace simclock::machine {
namespace {

// A guest that forks this often in a row, each within so many grants of the last, moves out of the worker:
// from a process of its own a fork is cheap.
constexpr uint32_t kQuickForksBeforeMoving = 3;
constexpr uint32_t kGrantsBetweenQuickForks = 200;

// For each guest in the worker, a fork of it takes about as long as copying this much.
constexpr uint64_t kCopyPerGuest = 256 * kKiB;
// A guest moves out only once, and a copy of the worker would slow each fork that it makes from then on.
constexpr uint64_t kMostCopiedToMoveOut = 256 * kMiB;

// A guest that keeps starting processes keeps those that fall idle for the next, since they have their page tables.
// They take memory, and keep it from borrowing buffers, so they go once it has long started none.
constexpr uint32_t kStartsBeforeKeepingIdle = 3;
constexpr uint32_t kGrantsToKeepIdle = 10'000;

size_t guests_in_worker = 0;
// The host limits a process's mappings. Past this many, a guest that maps more moves out and leaves room for others.
size_t most_mappings_in_worker = 0;
size_t mappings_in_worker = 0;
// The host does not join all the mappings that our tables do, so now and then it is asked how many more it has.
size_t unjoined_mappings = 0;
size_t changes_since_asking = 0;
// For a host process, which has the host's whole limit to itself.
size_t most_mappings = 0;
size_t changes_until_asking = 0;

size_t share_of_idle() {
  constexpr size_t kForAWorker = 128, kFewest = 2, kMost = 16;
  return std::clamp(kForAWorker / guests_in_worker, kFewest, kMost);
}

bool is_crowded_with(size_t more) { return mappings_in_worker + unjoined_mappings + more > most_mappings_in_worker; }

size_t count_host_mappings() {
  changes_since_asking = 0;
  return host_memory::count_mappings();
}

// A change adds at most two, so those since the last time take no more than a part of the room that is kept spare.
void ask_host_if_due() {
  if (changes_since_asking > most_mappings_in_worker / 32 && is_crowded_with(2 * changes_since_asking)) {
    const size_t count = count_host_mappings();
    unjoined_mappings = count - std::min(count, mappings_in_worker);
  }
}

// Calls `act` for each range outside the slot that the calling process's space may use.
void for_each_outlying_range(Slot slot, void (*act)(Range)) {
  act(kLowMemory);
  act(slot.yard());
  for (const Range side : slot.surroundings()) {
    if (host_memory::is_alone && !side.empty()) {
      act(side);
    }
  }
}

}  // namespace

void HostProcesses::prepare(bool move_early) {
  free_moves_ = move_early ? 8 : 0;
  most_mappings = host_memory::mapping_limit();
  most_mappings_in_worker = most_mappings / 8 * 7;
  changes_until_asking = most_mappings_in_worker / 32;
  BufferPool::prepare();
  spawning::prepare();
  OwnPages::prepare();
  prepare_courier();
}

HostProcesses::HostProcesses(Slot slot, bool isolate, bool is_translated)
    : slot_(slot), isolate_(isolate), is_translated_(is_translated) {
  join_worker();
}

void HostProcesses::join_worker() {
  worker_.pid = spawning::worker_pid();
  ++guests_in_worker;
  share_of_idle_ = share_of_idle();
  counted_mappings_ = 0;
  residence_ = {};
  needs_housekeeping_ = true;
}

void HostProcesses::house(AddressSpace& space) {
  if (worker_.space == nullptr && suits_worker(space)) {
    bind(space, worker_);
  } else if (HostProcess* idle = children_.idle_and_empty()) {
    note_start();
    bind(space, *idle);
  } else if (holder_ != &worker_ && holder_->space == nullptr) {
    holder_->remnant.reset();
    holder_->has_leftovers = true;
    tidy();
    bind(space, *holder_);
  } else {
    note_start();
    bind(space, start_empty_process());
  }
  space.host_->has_leftovers = !space.has_turn();
  note_reach();
}

void HostProcesses::house_fork(AddressSpace& child) {
  if (holder_ == &worker_) {
    quick_forks_ = std::exchange(grants_since_fork_, 0) < kGrantsBetweenQuickForks ? quick_forks_ + 1 : 1;
    needs_housekeeping_ = true;
  }
  note_start();
  const bool suits_remnants = Remnant::suits(child);
  if (HostProcess* idle = suits_remnants ? children_.idle_and_like(child) : nullptr) {
    copy_over_remnant(child, *idle);
    child.omitted_.clear();
    bind(child, *idle);
  } else {
    house_copy(child, most_bytes_copied_for_a_fork());
    child.host_->newly_forked = true;
  }
  child.host_->remnant = suits_remnants && most_idle() > 0 ? std::make_unique<Remnant>(child) : nullptr;
}

void HostProcesses::note_start() {
  starts_ = std::min(starts_ + 1, kStartsBeforeKeepingIdle);
  grants_since_start_ = 0;
}

size_t HostProcesses::most_idle() const {
  return starts_ == kStartsBeforeKeepingIdle && grants_since_start_ < kGrantsToKeepIdle ? share_of_idle_ : 0;
}

void HostProcesses::vacate(AddressSpace& space) {
  HostProcess& host = *space.host_;
  host.space = nullptr;
  host.newly_forked = false;
  if (host.remnant && &host == holder_ && Remnant::suits(space)) {
    host.remnant->record(space);
  } else {
    host.remnant.reset();
  }
  host.has_leftovers = !host.remnant;
  if (&host != &worker_) {
    children_.note_idle(host);
  }
  if (&host == holder_) {
    tidy();
  }
  needs_housekeeping_ = true;
}

void HostProcesses::note_more_mappings() {
  needs_housekeeping_ = true;
  ++changes_since_asking;
}

void HostProcesses::watch_stores_again() {
  ++store_watch_round_;
  catch_up_store_watch();
}

void HostProcesses::watch_loads_again(std::optional<Range> pages) {
  pages ? lost_pages_.add(*pages) : lost_pages_.add_any();
  watch_stores_again();
}

void HostProcesses::forget_changed_code(uint64_t inode_number, Range part) const {
  for (const AddressSpace* space : spaces()) {
    for (const Region& region : space->regions().all()) {
      if (region.file && region.file->inode_number() == inode_number) {
        translation::SpaceCode::forget(*space, region.shared ? region.addresses_of(part) : region.range);
      }
    }
  }
}

void HostProcesses::end_all() {
  --guests_in_worker;
  for (const AddressSpace* space : spaces()) {
    translation::SpaceCode::forget(*space);
  }
  recall_buffers();
  children_.end_all();
  worker_.space = nullptr;
  worker_.has_leftovers = true;
  tidy();
  count_mappings();
}

bool HostProcesses::suits_worker(const AddressSpace& space) const {
  // Only translated code has a Fence.
  return !isolate_ && is_translated_ && space.reach() != Reach::kAnywhere && !is_crowded_with(space.regions().size());
}

std::vector<AddressSpace*> HostProcesses::spaces() const {
  std::vector<AddressSpace*> all{worker_.space};
  for (const HostProcess& child : children_.entries()) {
    all.push_back(child.space);
  }
  std::erase(all, nullptr);
  return all;
}

void HostProcesses::bind(AddressSpace& space, HostProcess& host) {
  translation::SpaceCode::forget(space);
  children_.note_busy(host);
  is_leaving_worker_ &= &host != &worker_;
  &host == &worker_ ? residence_.forget_worker() : residence_.forget(host);
  host.space = &space;
  host.has_low_memory = space.has_low_memory();
  space.host_ = &host;
  space.faults_at_last_count_ = AddressSpace::kUnknownFaults;
}

void HostProcesses::house_copy(AddressSpace& copy, uint64_t most_bytes_to_copy) {
  const AddressSpace& original = *holder_->space;
  if (can_use_nursery() && !has_more_own_bytes_than(original, most_bytes_to_copy)) {
    bind(copy, start_empty_process());
    copy_workers_space(*copy.host_);
  } else {
    bind(copy, fork_holder(true));
  }
}

uint64_t HostProcesses::most_bytes_copied_for_a_fork() { return guests_in_worker * kCopyPerGuest + kMiB; }

bool HostProcesses::can_use_nursery() const { return holder_ == &worker_ && spawning::has_nursery(); }

HostProcess& HostProcesses::start_empty_process() {
  if (!can_use_nursery()) {
    return fork_holder(false);
  }
  HostProcess& child = add_child();
  const auto main = [](void* hosts, void* self) {
    const Slot slot = Slot::holding(reinterpret_cast<uint64_t>(hosts));
    host_memory::map_arena(slot);
    Arena::current = &arena_of(slot);
    serve(hosts, self);
  };
  child.pid = spawning::fork_nursery({main, this, &child});
  return child;
}

HostProcess& HostProcesses::fork_holder(bool with_space) {
  HostProcess& child = add_child();
  if (with_space && holder_->space->has_low_memory()) {
    put_low_memory_in_place();
  }
  host_memory::exclude_guests_from_fork();
  host_memory::include_in_fork(with_space ? slot_.whole() : slot_.arena());
  if (with_space) {
    for_each_outlying_range(slot_, host_memory::include_in_fork);
  }
  child.pid = spawning::fork_self({serve, this, &child});
  clear_low_addresses();
  return child;
}

void HostProcesses::recall_buffers() const { BufferPool::recall(is_in_arena_of(slot_)); }

HostProcess& HostProcesses::add_child() {
  if (!std::exchange(has_children_, true)) {
    BufferPool::stop_lending();
    recall_buffers();
    PagePool::recall(is_in_arena_of(slot_));
  }
  end_idle_children();
  needs_housekeeping_ = true;
  return children_.add();
}

void HostProcesses::end_idle_children() { children_.end_idle(*holder_, most_idle()); }

void HostProcesses::keep_house() {
  if ((residence_.may_call_for_a_move() || free_moves_ > 0) && is_translated_) [[unlikely]] {
    review_residence();
  }
  if (has_children_ && ++grants_since_start_ == kGrantsToKeepIdle) {
    needs_housekeeping_ = true;
  }
  if (!needs_housekeeping_) [[likely]] {
    return;
  }
  share_of_idle_ = share_of_idle();
  count_mappings();
  if (worker_.space != nullptr && (quick_forks_ >= kQuickForksBeforeMoving || is_crowded_with(0))) {
    move_out_of_worker(*worker_.space);
    count_mappings();
  }
  end_idle_children();
  children_.reap();
  has_children_ = children_.size() != 0;
  needs_housekeeping_ = false;
}

size_t HostProcesses::expected_mappings(const AddressSpace& space) {
  return space.regions().size() + space.store_watch_.host_mappings() + space.probes.host_mappings() +
         translation::SpaceCode::host_mappings(space);
}

void HostProcesses::count_mappings() {
  const size_t count = worker_.space != nullptr ? expected_mappings(*worker_.space) : 0;
  mappings_in_worker += count - std::exchange(counted_mappings_, count);
  ask_host_if_due();
}

void HostProcesses::move_out_if_crowded(AddressSpace& space) {
  if (&space == worker_.space) {
    count_mappings();
    if (is_crowded_with(0)) {
      move_out_of_worker(space);
    }
  } else if (space.has_turn() && changes_since_asking > changes_until_asking) {
    rejoin_if_crowded(space);
  }
}

// What the host has failed to join may take half of the room that the space leaves.
void HostProcesses::rejoin_if_crowded(const AddressSpace& space) {
  // More than a host process has of its own.
  constexpr size_t kFewestWorthJoining = 256;
  const size_t expected = expected_mappings(space);
  size_t count = count_host_mappings();
  if (count > std::max((expected + most_mappings) / 2, expected + kFewestWorthJoining)) {
    rejoin_mappings(space);
    count = count_host_mappings();
  }
  changes_until_asking = std::max((most_mappings - std::min(count, most_mappings)) / 8, kFewestWorthJoining / 8);
}

void HostProcesses::move_out_of_worker(AddressSpace& space) {
  if (&space != worker_.space) {
    return;
  }
  house_copy(space, kMostCopiedToMoveOut);
  worker_.space = nullptr;
  worker_.has_leftovers = true;
  tidy();
  quick_forks_ = 0;
}

void HostProcesses::tidy() {
  HostProcess& self = *holder_;
  if (std::exchange(self.has_leftovers, false)) {
    host_memory::unmap(slot_.process());
    for_each_outlying_range(slot_, host_memory::unmap);
  }
  note_reach();
  if (std::exchange(self.newly_forked, false)) {
    self.space->finish_fork();
  }
}

// A space that lacks the turn stores nothing, so it can wait until it is about to run.
void HostProcesses::catch_up_store_watch() const {
  if (AddressSpace* space = holder_->space; space != nullptr && store_watch_round_ > 0) {
    space->store_watch_.catch_up(space->regions(), store_watch_round_, lost_pages_);
  }
}

void HostProcesses::note_reach() const {
  const bool is_anywhere = holder_->space != nullptr && holder_->space->reach() == Reach::kAnywhere;
  ensure(!is_anywhere || holder_ != &worker_, "the worker holds a space that roams beyond its yard");
  host_memory::is_alone = is_anywhere;
}

}  // namespace simclock::machine
